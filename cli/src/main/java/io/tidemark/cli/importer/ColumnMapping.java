package io.tidemark.cli.importer;

import com.google.common.base.Utf8;
import io.tidemark.api.Limits;
import io.tidemark.client.Document;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Maps rows to documents. Column names match in any letter case. Every column that is neither the id, text nor ignored
 * becomes an attribute, as does each member of a JSON object named {@code attributes}.
 *
 * @param textColumns joined with a blank line
 * @param attributeColumns fixes the names and types of some attributes
 */
public record ColumnMapping(
        String idColumn,
        List<String> textColumns,
        List<AttributeColumn> attributeColumns,
        List<String> ignoredColumns) {
    public static final ColumnMapping DEFAULT = new ColumnMapping("id", List.of("text"), List.of(), List.of());

    /** Returns the columns that a CSV header must have. */
    List<String> listRequiredColumns() {
        return Stream.of(
                        List.of(idColumn),
                        textColumns,
                        attributeColumns.stream().map(AttributeColumn::name).toList())
                .flatMap(List::stream)
                .toList();
    }

    static boolean containsColumn(Collection<String> names, String name) {
        return names.stream().anyMatch(name::equalsIgnoreCase);
    }

    /** Throws {@link ImportException} if {@code row} is not a valid document. */
    public Document mapRow(Row row) {
        try {
            Map<String, JsonNode> fields = new LinkedHashMap<>(row.fields());
            JsonNode id = getField(row, idColumn, "--id-column", fields);
            if (!(id.isString() || id.isIntegralNumber()) || id.asString().isEmpty()) {
                throw new IllegalArgumentException("'" + idColumn + "' must be a non-empty string or an integer");
            }
            List<String> texts = new ArrayList<>();
            for (String column : textColumns) {
                JsonNode text = getField(row, column, "--text-column", fields);
                if (text.isContainer()) {
                    throw new IllegalArgumentException("'" + column + "' must be a string");
                }
                if (!text.isNull()) {
                    texts.add(text.asString());
                }
            }
            Document document = new Document(id.asString(), String.join("\n\n", texts), mapAttributes(fields));
            checkLimit("the id's size in bytes", Utf8.encodedLength(document.id()), Limits.MAX_ID_BYTES);
            checkLimit("the text's size in bytes", Utf8.encodedLength(document.text()), Limits.MAX_TEXT_BYTES);
            checkLimit("the attribute count", document.attributes().size(), Limits.MAX_ATTRIBUTE_COUNT);
            return document;
        } catch (IllegalArgumentException exception) {
            throw new ImportException(row.formatLocation(), String.valueOf(exception.getMessage()));
        }
    }

    /** Removes the field from {@code unusedFields}. An exact match takes precedence over another letter case. */
    private static JsonNode getField(Row row, String column, String option, Map<String, JsonNode> unusedFields) {
        String name = row.fields().containsKey(column)
                ? column
                : row.fields().keySet().stream()
                        .filter(column::equalsIgnoreCase)
                        .findFirst()
                        .orElse(column);
        JsonNode value = row.fields().get(name);
        if (value == null) {
            throw new IllegalArgumentException(
                    "there is no field '" + column + "' among " + row.fields().keySet() + "; name one with " + option);
        }
        unusedFields.remove(name);
        return value;
    }

    private Map<String, Object> mapAttributes(Map<String, JsonNode> fields) {
        Map<String, Object> attributes = new LinkedHashMap<>();
        fields.forEach((name, value) -> {
            if (name.equalsIgnoreCase("attributes") && value.isObject() && !containsColumn(ignoredColumns, name)) {
                value.forEachEntry((memberName, member) -> addAttribute(attributes, memberName, member));
            } else {
                addAttribute(attributes, name, value);
            }
        });
        return attributes;
    }

    private void addAttribute(Map<String, Object> attributes, String name, JsonNode value) {
        if (value.isNull() || containsColumn(ignoredColumns, name)) {
            return;
        }
        AttributeColumn column = attributeColumns.stream()
                .filter(candidate -> candidate.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseGet(() -> new AttributeColumn(name, null));
        if (attributes.put(column.name(), column.convertValue(value)) != null) {
            throw new IllegalArgumentException("attribute '" + column.name() + "' appears twice");
        }
    }

    private static void checkLimit(String description, int value, int limit) {
        if (value > limit) {
            throw new IllegalArgumentException(description + " is " + value + ", above the limit of " + limit);
        }
    }
}
