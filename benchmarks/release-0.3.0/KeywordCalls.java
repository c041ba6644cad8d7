package io.tidemark.benchmarks.partition;

import io.tidemark.broker.search.SearchRequest;
import java.nio.file.Path;
import java.util.List;

/** Release 0.3.0's statistics round, search and fetches, through that release's own {@code LaneCalls}. */
record KeywordCalls(PartitionWorkload workload) {
    /** That release has no probes. */
    void probeOtherPartition(List<SearchRequest> queries, Path cacheDirectory, Path scratchDirectory) {}

    Runnable prepareCalls(LoopbackReader reader, List<SearchRequest> queries) {
        return () -> new LaneCalls(reader, workload.partitionCount()).searchKeywords(queries);
    }
}
