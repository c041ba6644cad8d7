package io.tidemark.cli.importer;

import io.tidemark.client.CollectionSettings;
import io.tidemark.client.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The settings of a collection that a load replaces. Its writers and readers rely on them. */
public record ReplacedSettings(CollectionSettings replaced) {
    /**
     * Returns {@code settingsIfNew}, with the replaced collection's value for each setting that {@code options} do not name. An
     * export's header names all but {@code version_unit}, because another unit would silently void the writers' versions.
     */
    public CollectionSettings inheritSettings(
            CollectionSettings settingsIfNew, CollectionImport.Options options, boolean isExport) {
        CollectionSettings named = options.settings();
        CollectionSettings settings =
                named.versionUnit() == null ? settingsIfNew.withVersionUnit(replaced.versionUnit()) : settingsIfNew;
        if (isExport) {
            return settings;
        }
        if (named.partitions() == null) {
            settings = settings.withPartitions(replaced.partitions());
        }
        if (named.analyzer() == null) {
            settings = settings.withAnalyzer(replaced.analyzer(), replaced.analyzerRevision());
        }
        if (named.vectorDimensions() == null && replaced.vectorDimensions() != null) {
            settings = settings.withVectorDimensions(replaced.vectorDimensions());
        }
        Map<String, Integer> weights = new LinkedHashMap<>(Objects.requireNonNullElse(replaced.textFields(), Map.of()));
        for (TextFieldColumn column : options.textFields()) {
            for (String name : weights.keySet()) {
                if (name.equalsIgnoreCase(column.name()) && !weights.containsKey(column.name())) {
                    throw new ImportException(
                            options.collection(),
                            "--text-field " + column.name()
                                    + " would add a second field beside the existing one; pass --text-field " + name
                                    + ", which also matches the column");
                }
            }
            weights.put(
                    column.name(), Objects.requireNonNullElse(column.weight(), weights.getOrDefault(column.name(), 1)));
        }
        return settings.withTextFields(weights.isEmpty() ? null : weights);
    }

    /** Returns one line for each setting that differs in {@code settings}. */
    public List<String> describeChanges(CollectionSettings settings) {
        JsonNode before = Json.MAPPER.valueToTree(replaced);
        JsonNode after = Json.MAPPER.valueToTree(settings);
        return Stream.concat(before.propertyNames().stream(), after.propertyNames().stream())
                .distinct()
                .filter(name -> !before.path(name).equals(after.path(name)))
                .map(name -> "The load changes " + name + " from " + formatSetting(before, name) + " to "
                        + formatSetting(after, name))
                .toList();
    }

    private static String formatSetting(JsonNode settings, String name) {
        return settings.has(name) ? settings.get(name).toString() : "the default";
    }
}
