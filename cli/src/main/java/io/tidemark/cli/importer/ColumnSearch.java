package io.tidemark.cli.importer;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Looks in rows for the columns that an option names but a JSON row may omit, to find a misspelt name. */
final class ColumnSearch {
    private static final String DELETED_OPTION = "--deleted-column";
    private static final Pattern DELETION_WORD = Pattern.compile(
            "delet|(?<![a-z])del(?![a-z])|remov|tombstone|erase|purge|trash|archiv|dropped|discard|destroy|gone");
    private static final int MAX_TYPO_DISTANCE = 1;

    /** A column that no row so far has. */
    private static final class MissingColumn {
        final String option;
        final String name;
        /** Whether the row would have another effect if this value were in the column. */
        final BiPredicate<Row, JsonNode> acceptsValue;

        final CharacterRunAutomaton typos;

        /** A field that the option could have meant. */
        @Nullable
        String candidateName;

        /** A field with an accepted value, but an unrelated name. */
        @Nullable
        String unrelatedName;

        MissingColumn(String option, String name, BiPredicate<Row, JsonNode> acceptsValue) {
            this.option = option;
            this.name = name;
            this.acceptsValue = acceptsValue;
            typos = new CharacterRunAutomaton(
                    new LevenshteinAutomata(name.toLowerCase(Locale.ROOT), true).toAutomaton(MAX_TYPO_DISTANCE));
        }
    }

    private final List<String> usedColumns;
    private final List<String> ignoredColumns;
    private final List<String> missingIgnoredColumns;
    private final List<MissingColumn> missingColumns = new ArrayList<>();
    private List<String> firstRowColumns = List.of();

    ColumnSearch(ColumnMapping mapping) {
        usedColumns = mapping.listRequiredColumns();
        ignoredColumns = mapping.ignoredColumns();
        missingIgnoredColumns = new ArrayList<>(mapping.ignoredColumns());
        addColumn(DELETED_OPTION, mapping.feedColumns().deletedColumn(), (_, value) -> AttributeColumn.isTrue(value));
        addColumn("--vector-column", mapping.feedColumns().vectorColumn(), (_, value) -> FeedColumns.isVector(value));
        if (mapping.textColumns().size() > 1) {
            // A row without any text column is a delete, or fails by itself.
            BiPredicate<Row, JsonNode> isText = (row, value) -> (value.isString() || value.isArray())
                    && mapping.textColumns().stream()
                            .anyMatch(name ->
                                    ColumnMapping.containsColumn(row.fields().keySet(), name));
            mapping.textColumns().forEach(name -> addColumn("--text-column", name, isText));
        }
    }

    private void addColumn(String option, @Nullable String name, BiPredicate<Row, JsonNode> acceptsValue) {
        if (name != null) {
            missingColumns.add(new MissingColumn(option, name, acceptsValue));
        }
    }

    boolean isComplete() {
        return missingIgnoredColumns.isEmpty() && missingColumns.isEmpty();
    }

    /** @param rowSource passes rows to its argument, which cancels it once every column is found */
    void searchRows(Consumer<Consumer<Row>> rowSource) {
        try {
            rowSource.accept(this::searchRow);
        } catch (CancellationException _) {
            // The remaining rows cannot change the result.
        }
    }

    /** Returns why the rows so far must not be imported, or null. A feed may well have no delete and no vector. */
    @Nullable
    ImportException findRefusal() {
        if (!missingIgnoredColumns.isEmpty() && !firstRowColumns.isEmpty()) {
            return new ImportException(
                    "--ignore-column",
                    "no row has " + missingIgnoredColumns + ", so nothing was imported; the first row has "
                            + firstRowColumns);
        }
        for (MissingColumn column : missingColumns) {
            if (column.candidateName != null) {
                return new ImportException(
                        column.option,
                        "no row has '" + column.name + "', and the field '" + column.candidateName
                                + "' could be meant, so nothing was imported; correct the name, or add \""
                                + column.name + "\": null to a row");
            }
        }
        return null;
    }

    /** Returns what the user should know about rows that {@link #findRefusal} accepts. */
    List<String> listWarnings() {
        return missingColumns.stream()
                .filter(column -> column.unrelatedName != null)
                .map(column -> column.option + ": no row has '" + column.name + "', so no row is a delete; the field '"
                        + column.unrelatedName + "' is an attribute")
                .toList();
    }

    private void searchRow(Row row) {
        List<Map.Entry<String, JsonNode>> fields = ColumnMapping.listFields(row);
        List<String> names = fields.stream().map(Map.Entry::getKey).toList();
        if (firstRowColumns.isEmpty()) {
            firstRowColumns = names;
        }
        missingIgnoredColumns.removeIf(column -> ColumnMapping.containsColumn(names, column));
        missingColumns.removeIf(column -> ColumnMapping.containsColumn(names, column.name));
        if (isComplete()) {
            throw new CancellationException();
        }
        for (MissingColumn column : missingColumns) {
            for (Map.Entry<String, JsonNode> field : fields) {
                if (column.candidateName == null && !ColumnMapping.containsColumn(usedColumns, field.getKey())) {
                    classifyField(column, row, field.getKey(), field.getValue());
                }
            }
        }
    }

    private void classifyField(MissingColumn column, Row row, String name, JsonNode value) {
        String fieldName = name.toLowerCase(Locale.ROOT);
        String columnName = column.name.toLowerCase(Locale.ROOT);
        if (fieldName.contains(columnName)) {
            column.candidateName = name;
        } else if (!ColumnMapping.containsColumn(ignoredColumns, name) && column.acceptsValue.test(row, value)) {
            // Most feeds have some field that is true or 1, also on a day without a delete.
            if (!column.option.equals(DELETED_OPTION)
                    || columnName.contains(fieldName)
                    || column.typos.run(fieldName)
                    || DELETION_WORD
                            .matcher(name.replaceAll("(?<=[a-z])(?=[A-Z])", "_").toLowerCase(Locale.ROOT))
                            .find()) {
                column.candidateName = name;
            } else {
                column.unrelatedName = name;
            }
        }
    }
}
