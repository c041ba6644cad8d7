package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.WriteRecord;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Replay one seed with {@code -Dsimulation.firstSeed=N -Dsimulation.seedCount=1}. */
class ConsumerSimulationTest {
    private static final int FAULTY_SCAN_COUNT = 20;
    private static final int RECOVERY_SCAN_COUNT = 20;

    @Test
    void invariantsHoldUnderRandomFaults() {
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        long seedCount = Long.getLong("simulation.seedCount", 2_000);
        Multiset<String> events = HashMultiset.create();
        for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
            events.addAll(runSimulation(seed));
        }
        if (seedCount >= 100) {
            assertThat(List.of("record", "void record", "failure", "expiry", "restart"))
                    .allMatch(event -> events.count(event) > seedCount / 10, "frequent in " + events);
        }
    }

    @Test
    void seedDeterminesRun() {
        assertThat(runSimulation(7)).isEqualTo(runSimulation(7));
    }

    private static Multiset<String> runSimulation(long seed) {
        try {
            return new Consumer(new Random(seed)).runScenario();
        } catch (AssertionError | RuntimeException | InterruptedException e) {
            throw new AssertionError("Seed " + seed + " failed: " + e.getMessage(), e);
        }
    }

    private static void checkInvariant(String name, boolean holds) {
        if (!holds) {
            throw new AssertionError("Invariant " + name + " is violated");
        }
    }

    /** A subscription to some partitions, or a reader of one collection's changes. */
    private static final class Consumer {
        private final Random random;
        private final SimulatedShards cluster;
        private final RecordFilter filter;
        private final Multiset<String> events = HashMultiset.create();
        private LogScanner scanner;
        private long deliveredTs;
        private boolean isScanEnded;

        Consumer(Random random) {
            this.random = random;
            this.cluster = new SimulatedShards(random);
            this.filter = random.nextInt(3) == 0
                    ? new RecordFilter.ByCollection(random.nextLong(1, SimulatedShards.COLLECTION_COUNT + 1))
                    : new RecordFilter.ByPartitions(
                            BitSet.valueOf(new long[] {random.nextInt(1, 1 << SimulatedShards.PARTITION_COUNT)}));
            openScanner(0);
        }

        Multiset<String> runScenario() throws InterruptedException {
            for (int count = 0; count < FAULTY_SCAN_COUNT; count++) {
                scanCuts();
                if (random.nextInt(10) == 0) {
                    // As after a restart from an older manifest; the position can be inside a cut or a batch.
                    events.add("restart");
                    openScanner(scanner.getPositionTs() - random.nextInt(100));
                }
            }
            cluster.hasFaults = false;
            cluster.runStep();
            long targetTs = cluster.controller.getLatestCut().getTs();
            for (int count = 0; scanner.getPositionTs() < targetTs; count++) {
                checkInvariant("ConsumerCatchesUpAfterFaults", count < RECOVERY_SCAN_COUNT);
                scanCuts();
            }
            events.add("void record", cluster.voidRecordCount);
            return events;
        }

        private void openScanner(long afterTs) {
            scanner = new LogScanner(cluster.controller, cluster.history, cluster, filter, afterTs);
            deliveredTs = afterTs;
            isScanEnded = false;
        }

        private void scanCuts() throws InterruptedException {
            long startTs = scanner.getPositionTs();
            while (cluster.history.getLatestTs() <= startTs) {
                cluster.runStep();
            }
            try {
                if (scanner.scanCuts(this::acceptRecord) != null) {
                    events.add("failure");
                }
            } catch (TidemarkException e) {
                long truncatedTs = cluster.controller.getLogTruncatedTs();
                checkInvariant(
                        "OnlyTruncationEndsAScan",
                        e.getCode() == ErrorCode.SNAPSHOT_EXPIRED && scanner.getPositionTs() < truncatedTs);
                events.add("expiry");
                openScanner(truncatedTs);
                return;
            }
            long positionTs = scanner.getPositionTs();
            checkInvariant("PositionIsMonotonic", positionTs >= Math.max(startTs, deliveredTs));
            checkInvariant("PositionIsSequenced", positionTs <= cluster.history.getLatestTs());
            checkNothingSkipped(cluster.commits.subMap(deliveredTs, false, positionTs, true));
            if (isScanEnded) {
                openScanner(positionTs);
            }
        }

        private boolean acceptRecord(long commitTs, WriteRecord record) {
            if (filter instanceof RecordFilter.ByPartitions && record.getOperationsCount() == 0) {
                // An empty write passes with an entry that needs no filtering, and gives a subscription no mutation.
                return true;
            }
            checkInvariant("RecordsArriveOnceAndInOrder", commitTs > deliveredTs);
            checkNothingSkipped(cluster.commits.subMap(deliveredTs, false, commitTs, false));
            WriteRecord committed = cluster.commits.get(commitTs);
            checkInvariant("VoidRecordsAreHidden", committed != null);
            checkInvariant("RecordsEqualTheLog", record.equals(selectRecord(committed)));
            deliveredTs = commitTs;
            events.add("record");
            isScanEnded = cluster.hasFaults && random.nextInt(30) == 0;
            return !isScanEnded;
        }

        private void checkNothingSkipped(NavigableMap<Long, WriteRecord> undelivered) {
            checkInvariant(
                    "NoRecordIsSkipped",
                    undelivered.values().stream().allMatch(record -> selectRecord(record) == null));
        }

        /** Returns the part of {@code record} that the consumer expects, or null. */
        private WriteRecord selectRecord(WriteRecord record) {
            return switch (filter) {
                case RecordFilter.ByCollection(long id) -> record.getCollectionId() == id ? record : null;
                case RecordFilter.ByPartitions(BitSet partitions) -> {
                    List<Operation> operations = record.getOperationsList().stream()
                            .filter(operation -> partitions.get(operation.getPartition()))
                            .toList();
                    yield operations.isEmpty()
                            ? null
                            : record.toBuilder()
                                    .clearOperations()
                                    .addAllOperations(operations)
                                    .build();
                }
            };
        }
    }
}
