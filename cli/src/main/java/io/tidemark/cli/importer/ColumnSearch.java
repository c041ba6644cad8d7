package io.tidemark.cli.importer;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Looks in rows for the columns that an option names but a JSON row may omit. A name that no row has is refused if a
 * misspelling would change the result, which is when another field has a value for that role.
 */
final class ColumnSearch {
    /** A column that no row so far has. */
    private static final class MissingColumn {
        final String option;
        final String name;
        /** Whether the row would have another effect if this value were in the column. */
        final BiPredicate<Row, JsonNode> acceptsValue;

        /** A field that the option could have meant. */
        @Nullable
        String candidateName;

        MissingColumn(String option, String name, BiPredicate<Row, JsonNode> acceptsValue) {
            this.option = option;
            this.name = name;
            this.acceptsValue = acceptsValue;
        }
    }

    private final boolean isStream;
    private final List<String> usedColumns;
    private final List<String> ignoredColumns;
    private final List<String> missingIgnoredColumns;
    private final List<MissingColumn> missingColumns = new ArrayList<>();
    private List<String> firstRowColumns = List.of();

    ColumnSearch(ColumnMapping mapping, List<String> optionalColumns, boolean isStream) {
        this.isStream = isStream;
        usedColumns = mapping.listRequiredColumns();
        ignoredColumns = mapping.ignoredColumns();
        missingIgnoredColumns = new ArrayList<>(mapping.ignoredColumns());
        addColumn(
                "--deleted-column", mapping.feedColumns().deletedColumn(), (_, value) -> AttributeColumn.isTrue(value));
        addColumn("--vector-column", mapping.feedColumns().vectorColumn(), (_, value) -> FeedColumns.isVector(value));
        if (mapping.textColumns().size() > 1) {
            // A row without any text column is a delete, or fails by itself.
            BiPredicate<Row, JsonNode> isText = (row, value) -> (value.isString() || value.isArray())
                    && mapping.textColumns().stream()
                            .anyMatch(name ->
                                    ColumnMapping.containsColumn(row.fields().keySet(), name));
            mapping.textColumns().forEach(name -> addColumn(mapping.getTextOption(), name, isText));
        }
        removeColumns(optionalColumns);
    }

    private void removeColumns(List<String> names) {
        missingIgnoredColumns.removeIf(column -> ColumnMapping.containsColumn(names, column));
        missingColumns.removeIf(column -> ColumnMapping.containsColumn(names, column.name));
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
        if (isStream && !isComplete() && !firstRowColumns.isEmpty()) {
            List<String> names = new ArrayList<>(missingIgnoredColumns);
            missingColumns.forEach(column -> names.add(column.name));
            return new ImportException(
                    "--stream",
                    "the first row lacks " + names + ", so nothing was imported; it has " + firstRowColumns
                            + ". Correct each name, or pass it to --optional-column too");
        }
        if (!missingIgnoredColumns.isEmpty() && !firstRowColumns.isEmpty()) {
            return new ImportException(
                    "--ignore-column",
                    "no row has " + missingIgnoredColumns + ", so nothing was imported; the first row has "
                            + firstRowColumns + ". Correct the name, or pass it to --optional-column too");
        }
        for (MissingColumn column : missingColumns) {
            if (column.candidateName != null) {
                return new ImportException(
                        column.option,
                        "no row has '" + column.name + "', and the field '" + column.candidateName
                                + "' could be meant, so nothing was imported; correct the name, or pass --optional-column "
                                + column.name);
            }
        }
        return null;
    }

    private void searchRow(Row row) {
        List<Map.Entry<String, JsonNode>> fields = ColumnMapping.listFields(row);
        List<String> names = fields.stream().map(Map.Entry::getKey).toList();
        if (firstRowColumns.isEmpty()) {
            firstRowColumns = names;
        }
        removeColumns(names);
        if (isComplete() || isStream) {
            throw new CancellationException();
        }
        for (MissingColumn column : missingColumns) {
            for (Map.Entry<String, JsonNode> field : fields) {
                if (column.candidateName == null && couldBeMeant(column, row, field.getKey(), field.getValue())) {
                    column.candidateName = field.getKey();
                }
            }
        }
    }

    private boolean couldBeMeant(MissingColumn column, Row row, String name, JsonNode value) {
        return !ColumnMapping.containsColumn(usedColumns, name)
                && (name.toLowerCase(Locale.ROOT).contains(column.name.toLowerCase(Locale.ROOT))
                        || (!ColumnMapping.containsColumn(ignoredColumns, name)
                                && column.acceptsValue.test(row, value)));
    }
}
