package io.tidemark.cli.importer;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;

/** Looks for the columns of {@code --ignore-column} in rows. */
final class IgnoredColumnSearch {
    private final List<String> missingColumns;
    private List<String> firstRowColumns = List.of();

    IgnoredColumnSearch(List<String> ignoredColumns) {
        missingColumns = new ArrayList<>(ignoredColumns);
    }

    boolean isComplete() {
        return missingColumns.isEmpty();
    }

    /** @param rowSource passes rows to its argument, which cancels it once every column is found */
    void searchRows(Consumer<Consumer<Row>> rowSource) {
        try {
            rowSource.accept(this::searchRow);
        } catch (CancellationException _) {
            // The remaining rows cannot change the result.
        }
    }

    /** An input without rows passes, because it imports nothing. */
    void checkResult() {
        if (!isComplete() && !firstRowColumns.isEmpty()) {
            throw new ImportException(
                    "--ignore-column",
                    "no row has " + missingColumns + ", so nothing was imported; the first row has " + firstRowColumns);
        }
    }

    private void searchRow(Row row) {
        List<String> columns = new ArrayList<>(row.fields().keySet());
        row.fields().forEach((name, value) -> {
            if (ColumnMapping.isAttributeObject(name, value)) {
                columns.addAll(value.propertyNames());
            }
        });
        if (firstRowColumns.isEmpty()) {
            firstRowColumns = columns;
        }
        missingColumns.removeIf(column -> ColumnMapping.containsColumn(columns, column));
        if (isComplete()) {
            throw new CancellationException();
        }
    }
}
