package io.tidemark.index.stored;

import java.util.List;
import java.util.function.IntToLongFunction;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * The values of a new segment's rows.
 *
 * @param origins for each row, the result of {@link #encodeOrigin}
 */
public record MergedValues(int rowCount, List<ValueReader> inputs, IntToLongFunction origins) implements ValueReader {
    public static long encodeOrigin(int input, int inputRow) {
        return ((long) input << Integer.SIZE) | inputRow;
    }

    int getInput(int row) {
        return (int) (origins.applyAsLong(row) >>> Integer.SIZE);
    }

    int getInputRow(int row) {
        return (int) origins.applyAsLong(row);
    }

    @Override
    public void copyValue(int row, BytesRefBuilder destination) {
        inputs.get(getInput(row)).copyValue(getInputRow(row), destination);
    }
}
