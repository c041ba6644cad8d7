package io.tidemark.cli.importer;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a list cell such as {@code 1:3} in a file that has R's vectors. R writes consecutive integers in that form, but also a
 * single string such as a time or a ratio. An instance checks one file.
 */
final class RangeCellCheck {
    private static final Pattern RANGE = Pattern.compile("(?:0|-?[1-9][0-9]*+):(?:0|-?[1-9][0-9]*+)");

    private record RangeCell(String location, String description) {}

    private final List<String> listColumnNames;
    private boolean hasRVector;
    private @Nullable RangeCell firstRange;

    RangeCellCheck(ColumnMapping mapping) {
        listColumnNames = mapping.attributeColumns().stream()
                .filter(column -> column.type() == AttributeColumn.Type.LIST)
                .map(AttributeColumn::name)
                .toList();
    }

    /** @param vectorLookahead returns whether the file is known to have an R vector; called at most once, at the first range */
    void checkRow(Row row, BooleanSupplier vectorLookahead) {
        boolean isRangeImported = firstRange != null;
        recordRow(row);
        RangeCell range = firstRange;
        if (range != null && (hasRVector || (!isRangeImported && vectorLookahead.getAsBoolean()))) {
            throw new ImportException(
                    range.location(),
                    range.description()
                            + (isRangeImported
                                    ? ". It was imported as one string, with the rows before " + row.formatLocation()
                                            + "; delete any checkpoint file, and raise the row's version if it has one"
                                    : ""));
        }
    }

    boolean hasRVector() {
        return hasRVector;
    }

    void recordRow(Row row) {
        if (listColumnNames.isEmpty()) {
            return;
        }
        row.fields().forEach((name, value) -> {
            if (value.isString() && ColumnMapping.containsColumn(listColumnNames, name)) {
                recordCell(row, name, value.stringValue().strip());
            }
        });
    }

    private void recordCell(Row row, String name, String cell) {
        hasRVector |= ListCells.isRVector(cell);
        if (firstRange == null && RANGE.matcher(cell).matches()) {
            firstRange = new RangeCell(
                    row.formatLocation(),
                    "attribute '" + name + "' is " + cell + ", which is either a range of integers or one string in a"
                            + " file with R's vectors; write each element, as in c(1, 2, 3) or c(\"1:3\")");
        }
    }
}
