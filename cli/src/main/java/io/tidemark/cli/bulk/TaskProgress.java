package io.tidemark.cli.bulk;

import java.util.concurrent.atomic.LongAdder;

/** The input rows that one task has processed so far. */
record TaskProgress(LongAdder rowCount, LongAdder sizeBytes) {
    TaskProgress() {
        this(new LongAdder(), new LongAdder());
    }
}
