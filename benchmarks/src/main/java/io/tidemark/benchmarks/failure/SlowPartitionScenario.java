package io.tidemark.benchmarks.failure;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.workload.ShortDocuments;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.benchmarks.workload.WorkloadGenerator;
import io.tidemark.client.TidemarkClientException;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** Slows a log shard, slows a replica, floods a partition and freezes all its replicas, in turn. */
@Command(name = "slow-partition", description = "One slow part of 200 partitions must not age the other queries.")
final class SlowPartitionScenario extends Scenario {
    private static final int PARTITION_COUNT = 200;
    private static final int DOCUMENT_COUNT = 300_000;
    private static final int TENANT_COUNT = 1000;
    /** The largest tenant then spans all partitions, and most tenants span one. */
    private static final int DOCUMENTS_PER_PARTITION = 200;
    /** With four keyword readers, two can hold every replica of a partition while the others keep serving. */
    private static final int EXTRA_READER_COUNT = 2;

    private static final int FLOOD_CONNECTION_COUNT = 4;
    private static final int FLOOD_BATCH_SIZE = 1000;
    private static final double MAX_STALENESS_P99_MS = 250;
    private static final Duration PHASE_DURATION = Duration.ofSeconds(30);
    private static final Duration PAUSE_DURATION = Duration.ofMillis(900);
    private static final Duration RUN_DURATION = Duration.ofMillis(100);
    private static final Duration PLACEMENT_TIMEOUT = Duration.ofMinutes(3);
    private static final String FLOOD_COLLECTION = "flood";
    private static final List<String> SECOND_SHARD_NODES = List.of("log-3", "log-4", "log-5");

    @Override
    Setup createSetup() {
        return new Setup(
                List.of("--partitions=" + PARTITION_COUNT, "--log-nodes=6"),
                new WorkloadGenerator(seed, DOCUMENT_COUNT, TENANT_COUNT, 500_000, 2),
                DOCUMENTS_PER_PARTITION);
    }

    @Override
    void runScenario(Testbed testbed, Verdict verdict) throws IOException {
        addKeywordReaders(testbed);
        testbed.client.createCollection(FLOOD_COLLECTION, 1);
        Traffic traffic = new Traffic(
                testbed, verdict, LOAD_SHARE * findGoodput(testbed, verdict, 400), PHASE_DURATION.multipliedBy(6));
        FrozenPartitions frozen = new FrozenPartitions(
                testbed,
                Stream.concat(
                                testbed.workload.readCollections().stream().map(Workload.CollectionLine::collection),
                                Stream.of(FLOOD_COLLECTION))
                        .toList());
        traffic.startReplay(0, List.of(frozen));
        traffic.runPhase("healthy", Gate.REQUEST_GATES, () -> Testbed.waitFor(PHASE_DURATION));
        traffic.runPhase("slow_log_shard", Gate.REQUEST_GATES, () -> slowNodes(testbed.cluster, SECOND_SHARD_NODES));
        traffic.runPhase(
                "slow_replica", Gate.REQUEST_GATES, () -> slowNodes(testbed.cluster, List.of("vector-reader-0")));
        traffic.runPhase("write_flood", Gate.REQUEST_GATES, () -> {
            traffic.markDependentQueries(labels -> frozen.sharePartition(labels.collection(), FLOOD_COLLECTION));
            floodPartition(testbed, verdict);
            traffic.markDependentQueries(_ -> false);
        });
        traffic.runPhase(
                "frozen_partition", Gate.REQUEST_GATES, () -> freezePartition(testbed, verdict, traffic, frozen));
        traffic.runPhase(
                "recovered",
                EnumSet.of(Gate.QUERY_LATENCY, Gate.WRITE_ACKNOWLEDGMENT, Gate.STALENESS, Gate.STEADY_STATE),
                () -> Testbed.waitFor(PHASE_DURATION.multipliedBy(2)));
        traffic.finishReplay();
        traffic.summarizeIndependentStaleness().forEach((phase, staleness) -> {
            verdict.putFigure(phase + "_independent_staleness_p99_ms", staleness.p99Ms());
            verdict.checkGate(phase + ":staleness_p99", staleness.p99Ms() < MAX_STALENESS_P99_MS);
        });
        frozen.checkRefusals(verdict);
    }

    private static void addKeywordReaders(Testbed testbed) {
        for (int count = 0; count < EXTRA_READER_COUNT; count++) {
            testbed.cluster.addNode("keyword-reader");
        }
        int readerCount = testbed.cluster.listNodeNames("keyword-reader").size();
        ManagedCluster.waitUntil("a placement on every keyword reader", PLACEMENT_TIMEOUT, () -> {
            List<List<String>> placement = FrozenPartitions.listKeywordReaders(testbed);
            return placement.stream().allMatch(readers -> readers.size() == 2)
                    && placement.stream().flatMap(List::stream).distinct().count() == readerCount;
        });
    }

    /** Lets the nodes run for a tenth of the time. */
    private static void slowNodes(ManagedCluster cluster, List<String> names) {
        for (long cycle = PHASE_DURATION.dividedBy(PAUSE_DURATION.plus(RUN_DURATION)); cycle > 0; cycle--) {
            cluster.pauseNodes(names);
            Testbed.waitFor(PAUSE_DURATION);
            cluster.resumeNodes(names);
            Testbed.waitFor(RUN_DURATION);
        }
    }

    /** Writes batches back to back. The cluster may refuse them; the flood's own latency is not gated. */
    private void floodPartition(Testbed testbed, Verdict verdict) {
        ShortDocuments documents = new ShortDocuments(seed);
        AtomicLong nextNumber = new AtomicLong();
        LongAdder committedCount = new LongAdder();
        long endNanos = System.nanoTime() + PHASE_DURATION.toNanos();
        try (BoundedExecutor writers = new BoundedExecutor(FLOOD_CONNECTION_COUNT)) {
            while (System.nanoTime() - endNanos < 0) {
                writers.submitTask(() -> {
                    try {
                        testbed.engine.write(
                                FLOOD_COLLECTION,
                                documents.generateBatch(0, nextNumber.getAndAdd(FLOOD_BATCH_SIZE), FLOOD_BATCH_SIZE));
                        committedCount.add(FLOOD_BATCH_SIZE);
                    } catch (TidemarkClientException _) {
                        Testbed.waitFor(RUN_DURATION);
                    }
                });
            }
        }
        verdict.putFigure("flood_documents_per_second", committedCount.sum() / PHASE_DURATION.toSeconds());
        verdict.putFigure("flood_refused_document_count", nextNumber.get() - committedCount.sum());
    }

    /** The frozen readers are never resumed, so only a new replica can serve their partitions. */
    private static void freezePartition(Testbed testbed, Verdict verdict, Traffic traffic, FrozenPartitions frozen) {
        long startNanos = System.nanoTime();
        List<String> readers = frozen.selectReaders();
        traffic.excludeQueries(frozen::isAffected);
        testbed.cluster.pauseNodes(readers);
        ManagedCluster.waitUntil("new replicas of the frozen partitions", PLACEMENT_TIMEOUT, frozen::isReplaced);
        verdict.putFigure("replacement_seconds", Testbed.computeSecondsSince(startNanos));
        Replayer.waitUntil(startNanos + PHASE_DURATION.toNanos());
        traffic.excludeQueries(_ -> false);
    }
}
