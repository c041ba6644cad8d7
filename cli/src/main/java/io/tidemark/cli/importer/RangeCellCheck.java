package io.tidemark.cli.importer;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a list cell such as {@code 1:3} in a file that has R's vectors. R writes consecutive integers in that form, but also a
 * single string such as a time or a ratio. An instance checks one file.
 */
final class RangeCellCheck {
    private static final Pattern RANGE = Pattern.compile("(?:0|-?[1-9][0-9]*+):(?:0|-?[1-9][0-9]*+)");

    private final List<String> listColumnNames;
    private boolean hasRVector;
    private @Nullable ImportException firstRangeRefusal;

    RangeCellCheck(ColumnMapping mapping) {
        listColumnNames = mapping.attributeColumns().stream()
                .filter(column -> column.type() == AttributeColumn.Type.LIST)
                .map(AttributeColumn::name)
                .toList();
    }

    void checkRow(Row row) {
        if (listColumnNames.isEmpty()) {
            return;
        }
        row.fields().forEach((name, value) -> {
            if (value.isString() && ColumnMapping.containsColumn(listColumnNames, name)) {
                recordCell(row, name, value.stringValue().strip());
            }
        });
        if (hasRVector && firstRangeRefusal != null) {
            throw firstRangeRefusal;
        }
    }

    private void recordCell(Row row, String name, String cell) {
        hasRVector |= ListCells.isRVector(cell);
        if (firstRangeRefusal == null && RANGE.matcher(cell).matches()) {
            firstRangeRefusal = new ImportException(
                    row.formatLocation(),
                    "attribute '" + name + "' is " + cell + ", which is either a range of integers or one string in a"
                            + " file with R's vectors; write each element, as in c(1, 2, 3) or c(\"1:3\")");
        }
    }
}
