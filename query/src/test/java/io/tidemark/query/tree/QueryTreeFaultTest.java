package io.tidemark.query.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.proto.Lane;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link SimulatedBroker} checks the invariants of each query. {@code -Dtidemark.seed=N} selects other schedules. */
class QueryTreeFaultTest {
    private static final long SEED = Long.getLong("tidemark.seed", 1);
    private static final int READS_PER_SECOND = 400;

    @Test
    void aFaultOfOneMergerFailsNoReadOfAnotherRoot() {
        SimulatedCluster cluster = new SimulatedCluster(SEED);
        for (SimulatedFault fault : SimulatedFault.listBrokerFaults()) {
            checkFaultIsMasked(cluster, fault, cluster.chooseElement(cluster.listBrokers()));
        }
        cluster.drainAndCheckIdle();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rootsBypassAMergerThatIsCutOffFromItsReaders(boolean isOnePartition) {
        SimulatedCluster cluster = new SimulatedCluster(SEED);
        List<SimulatedBroker> roots = new ArrayList<>(cluster.listBrokers());
        SimulatedBroker merger = roots.remove(2);
        var _ = cluster.network.cutMessages((from, to) -> to.equals(merger)
                && from instanceof SimulatedReader reader
                && (!isOnePartition || reader.assignment.getPartitionsList().contains(50)));
        cluster.clock.advanceTime(500);

        cluster.runLoad(READS_PER_SECOND, 600);

        for (SimulatedBroker root : roots) {
            assertThat(root.failures).isEmpty();
            assertThat(root.latenciesMs).isNotEmpty().allMatch(latencyMs -> latencyMs < 150);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"CUT_FROM_BROKERS", "CUT_TO_READERS"})
    void rootsBypassAMergerWithAOneWayCut(SimulatedFault fault) {
        SimulatedCluster cluster = new SimulatedCluster(SEED);
        List<SimulatedBroker> roots = new ArrayList<>(cluster.listBrokers());
        var _ = fault.injectFault(cluster, roots.remove(2));
        cluster.runLoad(READS_PER_SECOND, 2_000);
        roots.forEach(root -> root.latenciesMs.clear());

        cluster.runLoad(READS_PER_SECOND, 2_000);

        for (SimulatedBroker root : roots) {
            assertThat(root.failures).isEmpty();
            assertThat(root.latenciesMs).isNotEmpty().allMatch(latencyMs -> latencyMs < 150);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {10, READS_PER_SECOND})
    void aLongRoundTripToTheReadersFailsNoRead(int readsPerSecond) {
        SimulatedCluster cluster = new SimulatedCluster(SEED);
        cluster.network.readerRoundTripNanos = SimulatedClock.toNanos(150);
        cluster.runLoad(readsPerSecond, 1_500);
        cluster.drainAndCheckIdle();

        assertThat(cluster.listBrokers()).flatMap(root -> root.failures).isEmpty();
        // A read has two or three rounds.
        assertThat(cluster.listBrokers())
                .flatMap(root -> root.latenciesMs)
                .isNotEmpty()
                .allMatch(latencyMs -> latencyMs > 300 && latencyMs < 600);
    }

    @Test
    void aRefusalOfBothReplicasReachesEveryRootUnchanged() {
        SimulatedCluster cluster = new SimulatedCluster(SEED);
        for (SimulatedReader reader : cluster.listReaders().subList(249, 251)) {
            reader.refusalCode = ErrorCode.OVERLOADED;
            reader.refusalPercent = 100;
        }

        cluster.listBrokers().forEach(root -> root.startRead(Lane.VECTOR));
        cluster.clock.advanceTime(100);

        for (SimulatedBroker root : cluster.listBrokers()) {
            assertThat(root.failures)
                    .singleElement()
                    .asString()
                    .matches(
                            "WIDE: Cannot read partition [^:]*: reader vector-reader-(49|50) reported: Injected refusal");
        }
    }

    @Test
    void namesThePartitionThatMissesTheDeadline() {
        SimulatedCluster cluster = new SimulatedCluster(SEED);
        // These hold the vector lane's partition 50. They still report their progress.
        cluster.listReaders()
                .subList(249, 251)
                .forEach(reader -> reader.extraDelayNanos = SimulatedClock.toNanos(60_000));
        cluster.listBrokers().forEach(root -> root.startRead(Lane.VECTOR));
        cluster.drainAndCheckIdle();

        for (SimulatedBroker root : cluster.listBrokers()) {
            assertThat(root.failureCodes).containsExactly("deadline_exceeded");
            assertThat(root.failures)
                    .singleElement()
                    .asString()
                    .contains("partition 50 (vector lane)", "timeout_ms 1000");
        }
    }

    /** A hedge splits its attempt's partitions between two readers, so their answers overlap only in part. */
    @Test
    void answersThatRaceWithTheirHedgesCountOnce() {
        SimulatedCluster cluster = new SimulatedCluster(SEED);
        for (int step = 0; step < 10; step++) {
            for (SimulatedReader reader : cluster.listReaders()) {
                reader.extraDelayNanos = SimulatedClock.toNanos(
                        cluster.clock.random.nextInt(8) == 0 ? cluster.clock.random.nextInt(250) : 0);
            }
            cluster.runLoad(READS_PER_SECOND, 50);
        }

        cluster.drainAndCheckIdle();
        assertThat(cluster.listBrokers()).flatMap(root -> root.failures).isEmpty();
    }

    @Test
    void noBatchStaysPendingForAProcessThatNeverAnswers() {
        SimulatedCluster cluster = new SimulatedCluster(SEED);
        cluster.chooseElement(cluster.listBrokers()).setPaused(true);
        cluster.chooseElement(cluster.listReaders()).setPaused(true);

        cluster.runLoad(READS_PER_SECOND, 200);

        cluster.drainAndCheckIdle();
    }

    @Test
    void aFaultOfOneReplicaFailsNoRead() {
        SimulatedCluster cluster = new SimulatedCluster(SEED);
        // Keyword readers also get the probes and fetches, which bypass their merger.
        List<SimulatedReader> targets =
                new ArrayList<>(cluster.listReaders().subList(0, SimulatedCluster.PARTITION_COUNT));
        Collections.shuffle(targets, cluster.clock.random);
        for (SimulatedFault fault : SimulatedFault.listReaderFaults()) {
            checkFaultIsMasked(cluster, fault, targets.removeLast());
        }
        cluster.drainAndCheckIdle();
    }

    /** The fault lasts longer than a read's timeout. */
    private static void checkFaultIsMasked(SimulatedCluster cluster, SimulatedFault fault, SimulatedProcess target) {
        cluster.runLoad(25 * READS_PER_SECOND, 10);
        Runnable repair = fault.injectFault(cluster, target);
        cluster.runLoad(25 * READS_PER_SECOND, 20);
        cluster.runLoad(READS_PER_SECOND, 1_200);
        repair.run();
        cluster.clock.advanceTime(500);

        for (SimulatedBroker root : cluster.listBrokers()) {
            if (!root.name.equals(target.name)) {
                String description = "seed %s, %s of %s, root %s".formatted(SEED, fault, target.name, root.name);
                assertThat(root.failures).as(description).isEmpty();
                assertThat(root.latenciesMs).as(description).isNotEmpty();
            }
            root.failures.clear();
            root.latenciesMs.clear();
        }
    }

    @Test
    void overlappingFaultsCauseOnlyTimelyRefusalsAndLeaveNothingBehind() {
        SimulatedCluster cluster = runOverlappingFaults(120);
        assertThat(cluster.listBrokers()).anyMatch(root -> !root.failures.isEmpty());
        cluster.listBrokers().forEach(root -> root.failures.clear());

        cluster.runLoad(READS_PER_SECOND, 500);

        cluster.drainAndCheckIdle();
        assertThat(cluster.listBrokers()).flatMap(root -> root.failures).isEmpty();
    }

    @Test
    void aSeedDeterminesTheRun() {
        assertThat(Lists.transform(runOverlappingFaults(10).listBrokers(), root -> root.latenciesMs))
                .isEqualTo(Lists.transform(runOverlappingFaults(10).listBrokers(), root -> root.latenciesMs));
    }

    private static SimulatedCluster runOverlappingFaults(int faultCount) {
        SimulatedCluster cluster = new SimulatedCluster(SEED);
        RandomGenerator random = cluster.clock.random;
        Map<String, Runnable> repairsByName = new LinkedHashMap<>();
        for (int i = 0; i < faultCount; i++) {
            // The readers are neighbours across two mergers' ranges, so partitions lose both replicas.
            boolean isBroker = random.nextInt(3) == 0;
            SimulatedProcess target = isBroker
                    ? cluster.chooseElement(cluster.listBrokers().subList(0, 4))
                    : cluster.chooseElement(cluster.listReaders().stream()
                            .filter(reader -> Math.abs(reader.assignment.getPartitions(0) - 19) <= 1
                                    && cluster.assignments.contains(reader.assignment))
                            .toList());
            Runnable repair = repairsByName.remove(target.name);
            if (repair != null) {
                repair.run();
            } else {
                Set<SimulatedFault> faults =
                        isBroker ? SimulatedFault.listBrokerFaults() : SimulatedFault.listReaderFaults();
                repairsByName.put(
                        target.name, cluster.chooseElement(List.copyOf(faults)).injectFault(cluster, target));
            }
            cluster.runLoad(READS_PER_SECOND / 4, random.nextInt(200));
            cluster.runLoad(25 * READS_PER_SECOND, 4);
        }
        repairsByName.values().forEach(Runnable::run);
        cluster.drainAndCheckIdle();
        return cluster;
    }
}
