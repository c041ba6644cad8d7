package io.tidemark.benchmarks.workload;

import java.util.List;

/** An endless stream of queries and one of writes. One thread may read each. */
public interface RequestSource extends AutoCloseable {
    List<Workload.CollectionLine> listCollections();

    Workload.QueryLine readQuery();

    Workload.WriteLine readWrite();

    /** Returns the write requests that accompany one query. */
    double getWritesPerQuery();

    /** Returns the share of the queries that has been read; above 1, requests have repeated. */
    double getPassCount();

    @Override
    void close();
}
