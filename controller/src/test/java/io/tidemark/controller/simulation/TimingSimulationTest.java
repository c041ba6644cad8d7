package io.tidemark.controller.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.api.CommitUnknownException;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.TimestampRange;
import io.tidemark.controller.proto.CollectionDrop;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.ViewUpdate;
import io.tidemark.controller.state.ControllerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Commands that outlast their senders' timeouts, and skips of the timestamps. Leases and retentions are compared with the
 * simulation's own time. Replay one seed with {@code -Dsimulation.firstSeed=N -Dsimulation.seedCount=1}.
 */
class TimingSimulationTest {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);
    private static final long LEASE_MICROS = 3 * SECOND_MICROS;
    private static final long SNAPSHOT_RETENTION_MICROS = SECOND_MICROS;
    /** A cut is stamped before it commits. */
    private static final long MAX_EARLY_MICROS = 100_000;
    /** A new leader can lose the time since the last cut. */
    private static final long MAX_LATE_MICROS = 4 * SECOND_MICROS;

    private final Multiset<String> eventCounts = HashMultiset.create();

    @Test
    void lateCommandsAndSkipsBreakNoInvariant() {
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        long seedCount = Long.getLong("simulation.seedCount", 150);
        for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
            try {
                new Scenario(new Scheduler(seed)).runScenario();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("Seed " + seed + " failed: " + e.getMessage(), e);
            }
        }
        if (seedCount >= 100) {
            assertThat(List.of("unavailable", "commit_unknown", "skip", "expired lease"))
                    .allSatisfy(event ->
                            assertThat(eventCounts.count(event)).as(event).isGreaterThan(100));
        }
    }

    /** The creation of one hidden collection, whose name identifies the command. */
    private static final class Creation {
        final SimulatedNode sender;
        final long sentMicros;
        long committedTs;
        long committedMicros;
        long failedMicros = Long.MAX_VALUE;
        /** What the sender was told. */
        long lastPossibleTs = Long.MAX_VALUE;

        Creation(SimulatedNode sender, long sentMicros) {
            this.sender = sender;
            this.sentMicros = sentMicros;
        }
    }

    private final class Scenario {
        private final Scheduler scheduler;
        private final RandomGenerator random;
        private final Invariants invariants;
        private final SimulatedGroup group;
        private final List<SimulatedNode> nodes;
        private final Map<String, Creation> creationsByName = new HashMap<>();
        private final Map<Long, Creation> liveCreationsById = new HashMap<>();
        private final List<Creation> committedCreations = new ArrayList<>();
        private final NavigableMap<Long, Long> cutTsByMicros = new TreeMap<>();
        private long skippedMicros;

        Scenario(Scheduler scheduler) {
            this.scheduler = scheduler;
            random = scheduler.getRandom();
            invariants = new Invariants(scheduler);
            invariants.allowsSkips = true;
            invariants.entryListener = this::checkEntry;
            group = new SimulatedGroup(scheduler, invariants, 23);
            nodes = IntStream.range(0, 3)
                    .mapToObj(index ->
                            new SimulatedNode("node-" + index, List.of("broker"), scheduler, group, invariants))
                    .toList();
        }

        void runScenario() {
            scheduler.runFor(1_200_000);
            long maxSkipIntervalMicros = (random.nextBoolean() ? 2 : 40) * SECOND_MICROS;
            scheduler.repeatAction(() -> random.nextLong(400_000), () -> createCollection(pickNode()));
            scheduler.repeatAction(() -> random.nextLong(maxSkipIntervalMicros), () -> requestSkip(pickNode()));
            scheduler.repeatAction(() -> random.nextLong(2 * SECOND_MICROS), this::injectFault);
            scheduler.runFor(30 * SECOND_MICROS);
            creationsByName
                    .values()
                    .forEach(creation -> Invariants.checkInvariant(
                            "FailedCommandsCommitOnlyAsReported", creation.committedTs <= creation.lastPossibleTs));
        }

        private SimulatedNode pickNode() {
            return nodes.get(random.nextInt(nodes.size()));
        }

        private void injectFault() {
            int index = random.nextInt(3);
            switch (random.nextInt(8)) {
                case 0 -> group.electLeader();
                case 1 -> pickNode().breakConnection(index);
                case 2 -> group.processes.get(index).wallClockOffsetMicros += DAY_MICROS;
                default -> pickNode().stallConnection(index, random.nextLong(9 * SECOND_MICROS));
            }
        }

        private void requestSkip(SimulatedNode node) {
            long beforeTs = invariants.getLatestTs() + random.nextLong(DAY_MICROS);
            TimestampRange range = TimestampRange.newBuilder()
                    .setAfterTs(beforeTs - 1)
                    .setBeforeTs(beforeTs)
                    .build();
            node.submitCommand(
                    Command.newBuilder().setReportAbandonedRange(range).build(), _ -> {});
        }

        private void createCollection(SimulatedNode node) {
            String name = "hidden-" + creationsByName.size();
            Creation creation = new Creation(node, scheduler.getNowMicros());
            creationsByName.put(name, creation);
            node.submitFallibleCommand(
                    Command.newBuilder()
                            .setCreateCollection(
                                    CreateCollection.newBuilder().setName(name).setTtlMs(LEASE_MICROS / 1_000))
                            .build(),
                    failure -> recordFailure(creation, failure));
        }

        private void recordFailure(Creation creation, TidemarkException failure) {
            eventCounts.add(failure.getCode().getWireName());
            creation.failedMicros = scheduler.getNowMicros();
            if (failure instanceof CommitUnknownException unknown) {
                creation.lastPossibleTs = unknown.getCommitDeadlineTs();
            } else if (failure.getCode() != ErrorCode.COMMIT_UNKNOWN) {
                creation.lastPossibleTs = 0;
            }
        }

        private void checkEntry(Entry entry, ControllerState.Transition transition) {
            ViewUpdate changes = transition.changes();
            long nowMicros = scheduler.getNowMicros();
            cutTsByMicros.put(nowMicros, changes.getCut().getTs());
            if (changes.getCut().getSkippedMicros() > skippedMicros) {
                skippedMicros = changes.getCut().getSkippedMicros();
                eventCounts.add("skip");
            }
            changes.getCollectionsList().forEach(collection -> {
                Creation creation = creationsByName.get(collection.getName());
                Invariants.checkInvariant(
                        "AbandonedCommandsPrecedeLaterOnes",
                        committedCreations.stream()
                                .noneMatch(other -> other.sender.equals(creation.sender)
                                        && other.sentMicros > creation.failedMicros));
                creation.committedTs = changes.getCut().getTs();
                creation.committedMicros = nowMicros;
                committedCreations.add(creation);
                liveCreationsById.put(collection.getId(), creation);
            });
            for (CollectionDrop drop : changes.getDropsList()) {
                eventCounts.add("expired lease");
                long ageMicros = nowMicros - liveCreationsById.remove(drop.getCollectionId()).committedMicros;
                Invariants.checkInvariant("LeasesLastTheirTtl", ageMicros >= LEASE_MICROS - MAX_EARLY_MICROS);
            }
            Invariants.checkInvariant(
                    "LeasesEnd",
                    liveCreationsById.values().stream()
                            .allMatch(
                                    creation -> nowMicros - creation.committedMicros < LEASE_MICROS + MAX_LATE_MICROS));
            checkHorizon(changes.getGcHorizonTs(), nowMicros - SNAPSHOT_RETENTION_MICROS);
        }

        private void checkHorizon(long horizonTs, long expiredMicros) {
            Invariants.checkInvariant(
                    "SnapshotsLastTheirRetention",
                    horizonTs
                            <= cutTsByMicros
                                    .ceilingEntry(expiredMicros + MAX_EARLY_MICROS)
                                    .getValue());
            Map.Entry<Long, Long> expiredCut = cutTsByMicros.floorEntry(expiredMicros - MAX_LATE_MICROS);
            Invariants.checkInvariant("RetentionsPass", expiredCut == null || horizonTs >= expiredCut.getValue());
        }
    }
}
