package io.tidemark.index.filter;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.Collections;
import java.util.Random;
import java.util.stream.IntStream;

/** A random order of some rows. */
final class ShuffledOrder extends RowOrder {
    final int[] rows;
    private final int[] positions;

    /** Shuffles {@code rows}, in which -1 is a position without a row. */
    ShuffledOrder(int[] rows, int rowCount, Random random) {
        this.rows = rows;
        positions = new int[rowCount];
        Collections.shuffle(Ints.asList(rows), random);
        Arrays.fill(positions, -1);
        IntStream.range(0, rows.length).filter(i -> rows[i] >= 0).forEach(i -> positions[rows[i]] = i);
    }

    @Override
    public int getPositionCount() {
        return rows.length;
    }

    @Override
    public void convertToRows(int[] values, int count) {
        convertValues(rows, values, count);
    }

    @Override
    public void convertToPositions(int[] values, int count) {
        convertValues(positions, values, count);
    }

    private static void convertValues(int[] map, int[] values, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = map[values[i]];
        }
    }
}
