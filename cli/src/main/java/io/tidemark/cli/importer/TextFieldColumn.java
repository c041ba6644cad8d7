package io.tidemark.cli.importer;

import com.google.common.primitives.Ints;
import io.tidemark.api.Limits;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A column that {@code --text-field} names.
 *
 * @param weight null accepts any weight of an existing collection, and gives a new one 1
 */
public record TextFieldColumn(String name, @Nullable Integer weight) {
    /** Parses {@code NAME} or {@code NAME:WEIGHT}. A name with a colon needs the second form. */
    public static TextFieldColumn parseOption(String option) {
        int colonIndex = option.lastIndexOf(':');
        if (colonIndex < 0) {
            return new TextFieldColumn(option, null);
        }
        Integer weight = Ints.tryParse(option.substring(colonIndex + 1).strip());
        if (weight == null || weight < 1 || weight > Limits.MAX_TEXT_FIELD_WEIGHT) {
            throw new ImportException(
                    "--text-field",
                    "the weight in '" + option + "' must be an integer from 1 to " + Limits.MAX_TEXT_FIELD_WEIGHT);
        }
        return new TextFieldColumn(option.substring(0, colonIndex), weight);
    }

    /** Returns the {@code text_fields} of a new collection, or null if there are no {@code columns}. */
    static @Nullable Map<String, Integer> createSettings(List<TextFieldColumn> columns) {
        Map<String, Integer> weights = new LinkedHashMap<>();
        for (TextFieldColumn column : columns) {
            if (weights.put(column.name, Objects.requireNonNullElse(column.weight, 1)) != null) {
                throw new ImportException("--text-field", "'" + column.name + "' appears twice");
            }
        }
        return weights.isEmpty() ? null : weights;
    }

    boolean isAmong(@Nullable Map<String, Integer> textFields) {
        return textFields != null
                && textFields.containsKey(name)
                && (weight == null || weight.equals(textFields.get(name)));
    }
}
