package io.tidemark.index.filter;

/** Passes rows to a consumer in batches, so that the cache misses of the consumer's lookups overlap. Not thread-safe. */
final class RowBatch {
    static final int CAPACITY = 512;

    final int[] rows = new int[CAPACITY];
    int count;

    private final RowConsumer consumer;

    @FunctionalInterface
    interface RowConsumer {
        /** May overwrite {@code rows}. */
        void acceptRows(int[] rows, int count);
    }

    RowBatch(RowConsumer consumer) {
        this.consumer = consumer;
    }

    /** Adds row {@code firstRow + i} for each bit {@code i} of {@code word}. */
    void addWord(int firstRow, long word) {
        if (count > CAPACITY - Long.SIZE) {
            flush();
        }
        int end = count;
        for (long remaining = word; remaining != 0; remaining &= remaining - 1) {
            rows[end++] = firstRow + Long.numberOfTrailingZeros(remaining);
        }
        count = end;
    }

    void flush() {
        consumer.acceptRows(rows, count);
        count = 0;
    }
}
