package io.tidemark.benchmarks.partition;

import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.goodput.LatencyDistribution;
import io.tidemark.benchmarks.goodput.LatencySummary;
import io.tidemark.benchmarks.replay.Replayer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Sends a Poisson stream of partition searches open-loop, in the batches of a merger's window. */
final class MergerTraffic {
    /** The window of a merger with the default of 16 readers. */
    private static final long WINDOW_NANOS = 4_000_000;

    private static final double MAX_P99_MS = 60;
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

    /** One query's search of one partition, and the probe and fetch that it sends there, if any. */
    record PartitionCalls(int partition, List<ReaderRequest> calls) {}

    /**
     * @param lookups probes and fetches
     * @param responseBytes of the answered searches
     */
    record Report(LatencySummary searches, LatencySummary lookups, long responseBytes, Duration cpuTime) {
        boolean hasPassed() {
            return searches.count() > 0 && searches.p99Ms() <= MAX_P99_MS && lookups.p99Ms() <= MAX_P99_MS;
        }
    }

    private record BatchKey(int partition, boolean isLookup) {}

    private final ReaderProcess reader;
    private final List<PartitionCalls> queries;
    private final SplittableRandom random = new SplittableRandom(1);
    private int nextQueryIndex;

    /** @param queries are repeated when they end */
    MergerTraffic(ReaderProcess reader, List<PartitionCalls> queries) {
        this.reader = reader;
        this.queries = queries;
    }

    /** Returns when every call has a response. Latency starts at the scheduled send time of a call's batch. */
    Report runTrial(double rate, Duration duration) {
        Trial trial = new Trial();
        Duration startCpuTime = reader.readCpuTime();
        long startNanos = System.nanoTime();
        double arrivalOffset = random.nextExponential() * 1e9 / rate;
        for (long offset = WINDOW_NANOS; offset <= duration.toNanos(); offset += WINDOW_NANOS) {
            Map<BatchKey, List<ReaderRequest>> batches = new LinkedHashMap<>();
            for (; arrivalOffset < offset; arrivalOffset += random.nextExponential() * 1e9 / rate) {
                addNextQuery(batches);
            }
            long scheduledNanos = startNanos + offset;
            Replayer.waitUntil(scheduledNanos);
            batches.forEach((key, calls) -> {
                trial.pendingCount.addAndGet(calls.size());
                reader.queueBatch(
                        key.partition(), calls, response -> trial.recordResponse(key, response, scheduledNanos));
            });
            reader.flushBatches();
        }
        ManagedCluster.waitUntil("the reader's last response", DRAIN_TIMEOUT, () -> trial.pendingCount.get() == 0);
        return new Report(
                trial.searches.summarizeLatencies(),
                trial.lookups.summarizeLatencies(),
                trial.responseBytes.sum(),
                reader.readCpuTime().minus(startCpuTime));
    }

    private void addNextQuery(Map<BatchKey, List<ReaderRequest>> batches) {
        PartitionCalls query = queries.get(nextQueryIndex);
        nextQueryIndex = (nextQueryIndex + 1) % queries.size();
        for (ReaderRequest call : query.calls()) {
            batches.computeIfAbsent(
                            new BatchKey(query.partition(), call.getIsProbe() || call.hasFetch()),
                            _ -> new ArrayList<>())
                    .add(call);
        }
    }

    private static final class Trial {
        final LatencyDistribution searches = new LatencyDistribution();
        final LatencyDistribution lookups = new LatencyDistribution();
        final LongAdder responseBytes = new LongAdder();
        final AtomicLong pendingCount = new AtomicLong();

        void recordResponse(BatchKey key, ReaderResponse response, long scheduledNanos) {
            LatencyDistribution latencies = key.isLookup() ? lookups : searches;
            if (response.hasFailure()) {
                latencies.recordRefusal(response.getFailure().getCode());
            } else {
                latencies.recordNanos(System.nanoTime() - scheduledNanos);
                responseBytes.add(key.isLookup() ? 0 : response.getSerializedSize());
            }
            pendingCount.decrementAndGet();
        }
    }
}
