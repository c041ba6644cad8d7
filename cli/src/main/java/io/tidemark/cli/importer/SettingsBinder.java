package io.tidemark.cli.importer;

import io.tidemark.client.CollectionSettings;
import io.tidemark.client.DenseVector;
import io.tidemark.client.Json;
import io.tidemark.client.VersionUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checks rows against their collection's settings. It opens the collection at the first row, because an export file's header
 * or the first vector may decide those. Not thread-safe.
 */
public final class SettingsBinder {
    private final CollectionImport.Options options;
    private final BooleanSupplier collectionExists;
    private final UnaryOperator<CollectionSettings> opener;
    private @Nullable CollectionSettings settings;

    private final Map<String, VersionUnit> unitsByExportFile = new HashMap<>();

    /** @param opener receives the settings for a new collection, once, and returns the actual ones */
    public SettingsBinder(
            CollectionImport.Options options,
            BooleanSupplier collectionExists,
            UnaryOperator<CollectionSettings> opener) {
        this.options = options;
        this.collectionExists = collectionExists;
        this.opener = opener;
    }

    /** An existing collection may have another partition count and analyzer revision, and other weights of its text fields. */
    public void requireSettings(String fileName, CollectionSettings exported) {
        CollectionSettings named = options.settings();
        CollectionSettings required = new CollectionSettings(
                named.partitions(),
                named.analyzer() == null ? exported.analyzer() : named.analyzer(),
                named.vectorDimensions() == null ? exported.vectorDimensions() : named.vectorDimensions(),
                named.versionUnit() == null
                        ? Objects.requireNonNullElse(exported.versionUnit(), VersionUnit.MILLISECONDS)
                        : named.versionUnit(),
                exported.textFields(),
                // Exports before 0.6.0 have no analyzer_revision.
                named.analyzer() == null ? Objects.requireNonNullElse(exported.analyzerRevision(), 1) : null);
        CollectionSettings actual =
                openCollection(named.partitions() == null ? required.withPartitions(exported.partitions()) : required);
        checkSettings(required.withVersionUnit(null).withTextFields(null), actual);
        if (required.vectorDimensions() == null && actual.vectorDimensions() != null) {
            throw new ImportException(
                    options.collection(), "the collection has vector_dimensions, but the exported one had none");
        }
        unitsByExportFile.put(fileName, Objects.requireNonNullElse(exported.versionUnit(), VersionUnit.MILLISECONDS));
    }

    /** Returns {@code operation} with its version in the collection's unit. */
    public Operation bindOperation(Operation operation) {
        if (settings == null
                && operation.document().texts() != null
                && options.textFields().isEmpty()
                && !collectionExists.getAsBoolean()) {
            throw new ImportException(
                    operation.formatLocation(),
                    "the row has 'texts'; to create the collection, name each field with --text-field NAME:WEIGHT");
        }
        DenseVector vector = operation.document().vector();
        CollectionSettings named = options.settings();
        CollectionSettings opened = openCollection(
                vector != null && named.vectorDimensions() == null
                        ? named.withVectorDimensions(vector.getDimensionCount())
                        : named);
        checkTexts(operation, opened.textFields());
        Integer dimensionCount = opened.vectorDimensions();
        if (vector != null && (dimensionCount == null || dimensionCount != vector.getDimensionCount())) {
            throw new ImportException(
                    operation.formatLocation(),
                    "the vector has " + vector.getDimensionCount() + " components, but the collection "
                            + (dimensionCount == null
                                    ? "was created without --vector-dimensions"
                                    : "has " + dimensionCount));
        }
        VersionUnit versionUnit = Objects.requireNonNull(opened.versionUnit());
        VersionUnit exportedUnit = unitsByExportFile.get(operation.fileName());
        if (exportedUnit != null
                && exportedUnit != versionUnit
                && operation.document().version() != null) {
            throw new ImportException(
                    operation.formatLocation(),
                    "the row has a version, but the export's version_unit is not the collection's, "
                            + versionUnit.getJsonName()
                            + "; load it as a new collection with --version-unit " + exportedUnit.getJsonName());
        }
        return operation.convertDate(versionUnit);
    }

    private static void checkTexts(Operation operation, @Nullable Map<String, Integer> textFields) {
        Map<String, String> texts = operation.document().texts();
        if (texts == null && textFields != null && !operation.isDelete()) {
            throw new ImportException(
                    operation.formatLocation(),
                    "the row has one text, but the collection has " + describeTextFields(textFields)
                            + "; name the columns with --text-field");
        }
        if (texts != null && (textFields == null || !textFields.keySet().containsAll(texts.keySet()))) {
            throw new ImportException(
                    operation.formatLocation(),
                    "the row has the text fields " + texts.keySet() + ", but the collection has "
                            + describeTextFields(textFields));
        }
    }

    private static String describeTextFields(@Nullable Map<String, Integer> textFields) {
        return textFields == null ? "no text_fields" : "text_fields " + Json.MAPPER.writeValueAsString(textFields);
    }

    /** Returns the actual settings. Only the first call opens the collection. */
    public CollectionSettings openCollection(CollectionSettings settingsIfNew) {
        if (settings != null) {
            return settings;
        }
        if (options.hasVectorColumn() && settingsIfNew.vectorDimensions() == null && !collectionExists.getAsBoolean()) {
            throw new ImportException(
                    options.collection(),
                    "the first row has no vector; pass --vector-dimensions to create the collection");
        }
        CollectionSettings withUnit = settingsIfNew.withVersionUnit(
                Objects.requireNonNullElse(settingsIfNew.versionUnit(), VersionUnit.MILLISECONDS));
        CollectionSettings opened = opener.apply(
                options.textFields().isEmpty()
                        ? withUnit
                        : withUnit.withTextFields(TextFieldColumn.createSettings(options.textFields())));
        checkSettings(options.settings(), opened);
        for (TextFieldColumn column : options.textFields()) {
            if (!column.isAmong(opened.textFields())) {
                throw new ImportException(
                        options.collection(),
                        "the collection exists with " + describeTextFields(opened.textFields())
                                + "; correct --text-field " + column.name() + ", or import into a new collection");
            }
        }
        settings = opened;
        return opened;
    }

    private void checkSettings(CollectionSettings required, CollectionSettings actual) {
        checkSetting("partitions", required.partitions(), actual.partitions());
        checkSetting("analyzer", required.analyzer(), actual.analyzer());
        checkSetting("vector_dimensions", required.vectorDimensions(), actual.vectorDimensions());
        checkSetting("version_unit", required.versionUnit(), actual.versionUnit());
    }

    private void checkSetting(String name, @Nullable Object required, @Nullable Object actual) {
        if (required != null && !required.equals(actual)) {
            throw new ImportException(
                    options.collection(),
                    "the collection exists with %s %s, not %s; import into a new collection"
                            .formatted(
                                    name,
                                    Json.MAPPER.writeValueAsString(actual),
                                    Json.MAPPER.writeValueAsString(required)));
        }
    }
}
