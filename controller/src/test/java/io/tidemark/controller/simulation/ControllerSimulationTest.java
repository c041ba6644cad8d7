package io.tidemark.controller.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.controller.ControllerFixtures;
import io.tidemark.controller.proto.StateSnapshot;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Replay one seed with {@code -Dsimulation.firstSeed=N -Dsimulation.seedCount=1}. */
class ControllerSimulationTest {
    private static final int SNAPSHOT_INTERVAL_ENTRY_COUNT = 23;
    private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

    @Test
    void invariantsHoldUnderRandomFaults() {
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        long seedCount = Long.getLong("simulation.seedCount", 2_000);
        long truncatedRunCount = 0;
        long mergeCount = 0;
        long deletedFileCount = 0;
        for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
            StateSnapshot state = runSimulation(seed);
            truncatedRunCount += Long.signum(state.getView().getLogTruncatedTs());
            mergeCount += state.getMergeCount();
            deletedFileCount += state.getDeletedFileCount();
        }
        if (seedCount >= 100) {
            assertThat(List.of(truncatedRunCount, mergeCount, deletedFileCount))
                    .as("runs with truncation, merges, deletions")
                    .allMatch(count -> count > seedCount / 4);
        }
    }

    @Test
    void publicationsLoseNoWriteUnderRandomFaults() {
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        long seedCount = Long.getLong("simulation.seedCount", 500);
        List<CollectionModel> models = LongStream.range(firstSeed, firstSeed + seedCount)
                .mapToObj(seed -> runSeed(seed, ControllerSimulationTest::runPublications))
                .toList();
        if (seedCount >= 100) {
            assertThat(Stream.<Predicate<CollectionModel>>of(
                                    model -> model.reindexCount > 0,
                                    model -> model.salvageCount > 0,
                                    model -> model.recoveryCount > 0)
                            .map(hasEvent -> models.stream().filter(hasEvent).count()))
                    .as("runs with reindexes, salvages, recoveries")
                    .allMatch(count -> count > seedCount / 4);
        }
    }

    @Test
    void seedDeterminesRun() {
        assertThat(runSimulation(7)).isEqualTo(runSimulation(7));
    }

    private static StateSnapshot runSimulation(long seed) {
        return runSeed(seed, ControllerSimulationTest::runScenario);
    }

    private static <T> T runSeed(long seed, Function<Scheduler, T> scenario) {
        try {
            return scenario.apply(new Scheduler(seed));
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("Seed " + seed + " failed: " + e.getMessage(), e);
        }
    }

    private static StateSnapshot runScenario(Scheduler scheduler) {
        RandomGenerator random = scheduler.getRandom();
        Invariants invariants = new Invariants(scheduler);
        SimulatedGroup group = new SimulatedGroup(scheduler, invariants, SNAPSHOT_INTERVAL_ENTRY_COUNT);
        List<SimulatedNode> nodes = IntStream.range(0, 3)
                .mapToObj(index ->
                        new SimulatedNode("node-" + index, List.of("log", "indexer"), scheduler, group, invariants))
                .toList();
        List<Workload> workloads = nodes.stream()
                .map(node -> new Workload(node, scheduler, invariants))
                .toList();
        scheduler.runFor(1_200_000);

        AtomicBoolean isFaultPhase = new AtomicBoolean(true);
        scheduler.repeatAction(() -> random.nextLong(random.nextBoolean() ? 2_000 : 150_000), () -> {
            if (isFaultPhase.get()) {
                workloads.get(random.nextInt(3)).runRandomOperation();
            }
        });
        scheduler.repeatAction(() -> random.nextLong(600_000), () -> {
            if (isFaultPhase.get()) {
                injectFault(random, group, nodes.get(random.nextInt(3)));
            }
        });
        scheduler.repeatAction(
                () -> random.nextLong(1_000_000),
                () -> workloads.get(random.nextInt(3)).takeInventory());
        // Each new reader takes partitions from the others, so the manifests that they follow change.
        for (int index = 0; index < 4; index++) {
            SimulatedNode reader =
                    new SimulatedNode("reader-" + index, List.of("keyword-reader"), scheduler, group, invariants);
            scheduler.runFor(750_000);
            injectFault(random, group, reader);
            scheduler.runFor(750_000);
        }

        isFaultPhase.set(false);
        group.processes.forEach(process -> process.hasAmbiguousProposals = false);
        workloads.getFirst().reportShard(0);
        workloads.getLast().reportShard(1);
        scheduler.runFor(2_500_000);
        Invariants.checkInvariant("EveryRecordIsSequencedAfterFaults", invariants.isEveryRecordSequenced());
        AtomicInteger replyCount = new AtomicInteger();
        nodes.forEach(node ->
                node.submitCommand(ControllerFixtures.createCollection("final", 0), _ -> replyCount.incrementAndGet()));
        scheduler.runFor(200_000);
        Invariants.checkInvariant("CommandsSucceedAfterFaults", replyCount.get() == nodes.size());
        return invariants.getLatestState();
    }

    private static CollectionModel runPublications(Scheduler scheduler) {
        RandomGenerator random = scheduler.getRandom();
        Invariants invariants = new Invariants(scheduler);
        CollectionModel model = new CollectionModel();
        invariants.entryListener = model::observeEntry;
        SimulatedGroup group = new SimulatedGroup(scheduler, invariants, SNAPSHOT_INTERVAL_ENTRY_COUNT);
        List<SimulatedNode> nodes = IntStream.range(0, 3)
                .mapToObj(index -> new SimulatedNode("node-" + index, List.of("log"), scheduler, group, invariants))
                .toList();
        PublicationWorkload workload = new PublicationWorkload(nodes, scheduler, invariants, model);
        scheduler.runFor(1_200_000);

        scheduler.repeatAction(() -> random.nextLong(random.nextBoolean() ? 50_000 : 800_000), workload::writeDocument);
        scheduler.repeatAction(() -> random.nextLong(800_000), workload::startCommand);
        scheduler.repeatAction(() -> 200_000, workload::reportShard);
        scheduler.repeatAction(
                () -> random.nextLong(1_500_000), () -> injectFault(random, group, nodes.get(random.nextInt(3))));
        scheduler.runFor(8_000_000);
        return model;
    }

    private static void injectFault(RandomGenerator random, SimulatedGroup group, SimulatedNode node) {
        int index = random.nextInt(3);
        switch (random.nextInt(7)) {
            case 0 -> group.electLeader();
            case 1 -> group.restartProcess(index);
            case 2 ->
                group.processes.get(index).wallClockOffsetMicros += random.nextBoolean() ? DAY_MICROS : -DAY_MICROS;
            case 3 -> group.processes.get(index).hasAmbiguousProposals ^= true;
            case 4 -> node.breakConnection(index);
            case 5 -> group.processes.get(index).diskLatencyMicros = random.nextLong(60_000);
            default -> node.stallConnection(index, random.nextLong(1_000_000));
        }
    }
}
