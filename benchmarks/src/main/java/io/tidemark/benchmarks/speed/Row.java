package io.tidemark.benchmarks.speed;

import io.tidemark.benchmarks.replay.TidemarkEngine;

/** A workload and the number of partitions of the cluster that holds it. */
enum Row {
    WHOLE_CORPUS("whole-corpus", 8, 500),
    REAL_TEXT("real-text", 8, 300),
    TENANTS("tenants", 8, 1000),
    MANY_PARTITIONS("200-partitions", 200, 50);

    private static final int MEAN_DOCUMENTS_PER_TENANT = 200;

    private final String label;
    final int partitionCount;
    /** Queries a second of a quick run and of a search's first trial. */
    final int defaultRate;

    Row(String label, int partitionCount, int defaultRate) {
        this.label = label;
        this.partitionCount = partitionCount;
        this.defaultRate = defaultRate;
    }

    int computeCollectionCount(int documentCount) {
        return this == TENANTS ? Math.ceilDiv(documentCount, MEAN_DOCUMENTS_PER_TENANT) : 1;
    }

    /** Returns the sizing rule. A collection for which it asks too many partitions gets all of the cluster's. */
    int getDocumentsPerPartition() {
        return this == MANY_PARTITIONS ? 1 : TidemarkEngine.DEFAULT_DOCUMENTS_PER_PARTITION;
    }

    @Override
    public String toString() {
        return label;
    }
}
