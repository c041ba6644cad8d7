package io.tidemark.benchmarks.rounds;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.benchmarks.partition.PartitionBuilder;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.merge.ResultMerger;
import io.tidemark.reader.CallExecutor;
import io.tidemark.reader.ReaderLane;
import io.tidemark.reader.rpc.Call;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Runs batches on every reader in turn, on the calling thread, and adds up the readers' CPU time. Not thread-safe. */
final class RoundExecutor {
    private static final int TIMEOUT_MS = 600_000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final PartitionedCorpus corpus;
    private final int partitionsPerReader;
    private final ReaderLane lane;
    private final CallExecutor executor;
    private long cpuNanos;

    RoundExecutor(PartitionedCorpus corpus, int partitionsPerReader, Role role) {
        this.corpus = corpus;
        this.partitionsPerReader = partitionsPerReader;
        lane = ReaderLane.fromRoles(Set.of(role));
        executor = new CallExecutor(lane, corpus::getIndex, _ -> false, (_, _) -> {});
    }

    int getPartitionCount() {
        return corpus.getCollection().getPartitionCount();
    }

    long getCpuNanos() {
        return cpuNanos;
    }

    List<ReaderResponse> executeProbes(List<ReaderRequest> probes, int partition) {
        return executeBatch(probes, partition, partition + 1, corpus.getLatestTs());
    }

    /** Returns each query's result, merged over all partitions. */
    List<ReaderResponse> executeRound(List<ReaderRequest> queries) {
        return executeRoundAt(queries, corpus.getLatestTs());
    }

    /** Returns the results from before the edits, as a cache without misses would: at no cost. */
    List<ReaderResponse> readCachedResults(List<ReaderRequest> queries) {
        long previousCpuNanos = cpuNanos;
        List<ReaderResponse> results = executeRoundAt(queries, corpus.getLoadedTs());
        cpuNanos = previousCpuNanos;
        return results;
    }

    private List<ReaderResponse> executeRoundAt(List<ReaderRequest> queries, long snapshotTs) {
        List<List<ReaderResponse>> resultsByReader = new ArrayList<>();
        for (int start = 0; start < getPartitionCount() && !queries.isEmpty(); start += partitionsPerReader) {
            resultsByReader.add(executeBatch(
                    queries, start, Math.min(getPartitionCount(), start + partitionsPerReader), snapshotTs));
        }
        return IntStream.range(0, queries.size())
                .mapToObj(query ->
                        ResultMerger.mergeResults(Lists.transform(resultsByReader, results -> results.get(query))))
                .toList();
    }

    private List<ReaderResponse> executeBatch(
            List<ReaderRequest> queries, int firstPartition, int endPartition, long snapshotTs) {
        BitSet partitions = new BitSet();
        partitions.set(firstPartition, endPartition);
        BatchScope scope = new BatchScope(lane.lane(), PartitionBuilder.COLLECTION_ID, snapshotTs, partitions);
        ReaderResponse[] results = new ReaderResponse[queries.size()];
        List<Call> calls = IntStream.range(0, results.length)
                .mapToObj(query -> new Call(
                        scope, queries.get(query), Deadline.startNow(TIMEOUT_MS), result -> results[query] = result))
                .toList();
        long startNanos = THREADS.getCurrentThreadCpuTime();
        executor.executeCalls(calls);
        cpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
        for (ReaderResponse result : results) {
            Preconditions.checkState(!result.hasFailure(), "a call failed: %s", result.getFailure());
        }
        return List.of(results);
    }
}
