package io.tidemark.index.keyword.term;

import java.util.Arrays;

/** Array growth by doubling. Lucene's {@code ArrayUtil} grows by an eighth, which copies each element nine times. */
public final class Buffers {
    private Buffers() {}

    public static int[] ensureCapacity(int[] array, int capacity) {
        return capacity <= array.length ? array : Arrays.copyOf(array, Math.max(capacity, 2 * array.length));
    }

    public static long[] ensureCapacity(long[] array, int capacity) {
        return capacity <= array.length ? array : Arrays.copyOf(array, Math.max(capacity, 2 * array.length));
    }
}
