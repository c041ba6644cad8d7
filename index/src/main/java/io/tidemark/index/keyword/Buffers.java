package io.tidemark.index.keyword;

import java.util.Arrays;

/** Array growth by doubling. Lucene's {@code ArrayUtil} grows by an eighth, which copies each element nine times. */
final class Buffers {
    private Buffers() {}

    static int[] ensureCapacity(int[] array, int capacity) {
        return capacity <= array.length ? array : Arrays.copyOf(array, Math.max(capacity, 2 * array.length));
    }

    static long[] ensureCapacity(long[] array, int capacity) {
        return capacity <= array.length ? array : Arrays.copyOf(array, Math.max(capacity, 2 * array.length));
    }
}
