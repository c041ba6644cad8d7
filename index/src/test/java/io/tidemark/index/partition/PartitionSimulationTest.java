package io.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.SegmentFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Interleaves everything that changes a partition. {@code -Dtidemark.seedCount=N} runs more seeds. */
class PartitionSimulationTest {
    private static final int COLLECTION_COUNT = 4;

    private final Queue<Runnable> sealTasks = new ArrayDeque<>();
    private final Queue<Runnable> mergeTasks = new ArrayDeque<>();
    private final Queue<Runnable> backlogTasks = new ArrayDeque<>();
    private final List<OpenSnapshot> openSnapshots = new ArrayList<>();
    private Random random;
    private PartitionFixture fixture;
    private PartitionIndex index;
    private long latestTs;
    private boolean defersRequests;

    private record OpenSnapshot(PartitionSnapshot snapshot, long snapshotTs, List<Long> collectionIds) {}

    static LongStream listSeeds() {
        // In seed 235, a manifest overtakes a backlog that has a later client version than a straddling run.
        return LongStream.concat(LongStream.range(0, Long.getLong("tidemark.seedCount", 48)), LongStream.of(235));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everySnapshotEqualsTheModel(long seed, @TempDir Path directory) throws IOException {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        fixture = new PartitionFixture(directory);
        fixture.backlogExecutor = backlogTasks::add;
        defersRequests = seed % 8 >= 2;
        int idCount = 1 << random.nextInt(1, 8);
        int flushPeriod = seed % 3 == 0 ? 12 : 1;
        openIndex();
        for (int step = 0; step < 600; step++) {
            switch (random.nextInt(24)) {
                case 0, 1, 2, 3, 4 -> appendWrites(idCount, /* isConditional= */ seed % 2 == 1);
                case 5, 6, 7 -> applyLog();
                case 8, 9 -> runTask(sealTasks);
                case 10 -> runInterleavedTask(mergeTasks);
                case 11, 12 -> {
                    if (random.nextInt(flushPeriod) == 0) {
                        fixture.flushThrough(pickBetween(fixture.getManifest().getFlushedTs(), latestTs));
                    }
                }
                case 13 -> mergeSegments();
                case 14, 15 -> index.installManifest(fixture.getManifest());
                case 16 -> runRareEvent();
                case 17, 18, 19, 20 -> runInterleavedTask(backlogTasks);
                default -> acquireAndVerify();
            }
        }
        index.close();
        openSnapshots.forEach(this::verifyAndClose);
        if (Files.exists(fixture.runDirectory)) {
            try (Stream<Path> files = Files.list(fixture.runDirectory)) {
                assertThat(files).isEmpty();
            }
        }
    }

    private void openIndex() throws IOException {
        index = fixture.openIndex(sealTasks::add, mergeTasks::add, 1 << random.nextInt(5));
    }

    private long pickBetween(long minimum, long maximum) {
        return random.nextInt(3) == 0 ? maximum : random.nextLong(minimum, maximum + 1);
    }

    private void appendWrites(int idCount, boolean isConditional) {
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            latestTs += random.nextInt(1, 3);
            long collectionId = 1L + random.nextInt(random.nextInt(1, COLLECTION_COUNT + 1));
            Set<String> ids = new LinkedHashSet<>();
            random.ints(random.nextInt(1, 4), 0, idCount).forEach(id -> ids.add(createId(id)));
            for (String id : ids) {
                if (isConditional) {
                    fixture.log.add(RandomData.createConditionalMutation(random, latestTs, collectionId, id));
                    continue;
                }
                fixture.log.add(
                        random.nextInt(4) == 0
                                ? RandomData.createDelete(latestTs, collectionId, id)
                                : RandomData.createUpsert(random, latestTs, collectionId, id));
            }
            String otherId = isConditional ? createId(random.nextInt(idCount)) : "";
            if (isConditional && !ids.contains(otherId)) {
                fixture.log.add(
                        RandomData.createIfCommitTsMutation(random, fixture.log, latestTs, collectionId, otherId));
            }
        }
    }

    /** The lengths are on both sides of the 16 bytes that a row header holds. */
    private static String createId(int number) {
        return (number % 3 == 0 ? "é" : "t") + "-".repeat(number % 2 == 0 ? 0 : 12 + number % 7) + number;
    }

    private void applyLog() throws IOException {
        long throughTs = pickBetween(index.getAppliedTs(), latestTs);
        // A subscription that an install has overtaken repeats mutations.
        index.applyMutations(
                fixture.listMutations(index.getAppliedTs() - random.nextInt(5), throughTs),
                throughTs,
                defersRequests && random.nextBoolean() ? Set.of(1L + random.nextInt(COLLECTION_COUNT)) : Set.of());
        assertThat(index.getAppliedTs()).isEqualTo(throughTs);
        if (fixture.droppedCollections.isEmpty() && index.getBacklogs().isEmpty()) {
            assertThat(index.countDeltaOperations())
                    .isEqualTo(PartitionModel.countEffectiveMutations(fixture.log, index.getFlushedTs(), throughTs));
        }
    }

    private static void runTask(Queue<Runnable> tasks) {
        if (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    /** Changes the partition in the middle of the task, as other threads would while it holds no lock. */
    private void runInterleavedTask(Queue<Runnable> tasks) {
        fixture.retentionHook = () -> {
            if (random.nextInt(4) == 0 && !isSealing()) {
                fixture.retentionHook = () -> {};
                try {
                    switch (random.nextInt(4)) {
                        case 0 -> index.installManifest(fixture.getManifest());
                        case 1 -> runTask(backlogTasks);
                        case 2 -> runTask(sealTasks);
                        default -> applyLog();
                    }
                } catch (IOException exception) {
                    throw new UncheckedIOException(exception);
                }
            }
        };
        runTask(tasks);
        fixture.retentionHook = () -> {};
    }

    private static boolean isSealing() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("compactDelta")));
    }

    private void mergeSegments() throws IOException {
        boolean isHistory = random.nextInt(4) == 0;
        List<SegmentInfo> candidates = fixture.getManifest().getSegmentsList().stream()
                .filter(segment -> (segment.getExpiresTs() != 0) == isHistory)
                .sorted(Comparator.comparingLong(SegmentInfo::getThroughTs))
                .toList();
        if (candidates.isEmpty() || random.nextInt(4) == 0) {
            fixture.mergeByPolicy();
            return;
        }
        int start = random.nextInt(candidates.size());
        int end = random.nextInt(start, candidates.size()) + 1;
        fixture.mergeSegments(new MergePolicy.Merge(candidates.subList(start, end), start == 0 && !isHistory));
    }

    private void runRareEvent() throws IOException {
        switch (random.nextInt(16)) {
            case 0 -> {
                index.close();
                openIndex();
                index.installManifest(fixture.getManifest());
            }
            case 1 -> fixture.droppedCollections.add((long) COLLECTION_COUNT - random.nextInt(2));
            case 2, 3, 4, 5, 6 -> fixture.gcHorizonTs = random.nextLong(fixture.gcHorizonTs, latestTs + 1);
            case 7, 8, 9 -> restartFromRuns();
            case 10 -> index.startBulkLoad();
            case 13 -> index.allowLargeHeads(random.nextInt(64));
            case 11, 12 -> index.endBulkLoad();
            default -> {}
        }
    }

    /** Hard links keep the files as a crash would leave them. */
    private void restartFromRuns() throws IOException {
        List<SegmentInfo> runs = fixture.recordedRuns;
        Path previousDirectory = Files.createTempDirectory(fixture.runDirectory.getParent(), "previous");
        for (SegmentInfo run : runs) {
            for (SegmentFile file : run.getFilesList()) {
                String name = SegmentFiles.getFileName(run, file);
                Files.createLink(previousDirectory.resolve(name), fixture.runDirectory.resolve(name));
            }
        }
        index.close();
        openIndex();
        index.restoreRuns(previousDirectory, runs, fixture.getManifest().getFlushedTs());
        index.installManifest(fixture.getManifest());
        runs.forEach(run -> assertThat(index.getAppliedTs()).isGreaterThanOrEqualTo(run.getThroughTs()));
    }

    private void acquireAndVerify() {
        if (index.getAppliedTs() >= fixture.gcHorizonTs) {
            long snapshotTs = pickBetween(fixture.gcHorizonTs, index.getAppliedTs());
            List<Long> collectionIds = LongStream.rangeClosed(1, COLLECTION_COUNT)
                    .filter(collectionId -> index.getAppliedTs(collectionId) >= snapshotTs)
                    .boxed()
                    .toList();
            openSnapshots.add(new OpenSnapshot(index.acquireSnapshot(snapshotTs), snapshotTs, collectionIds));
        }
        if (openSnapshots.size() > 3) {
            verifyAndClose(openSnapshots.remove(random.nextInt(openSnapshots.size())));
        }
    }

    private void verifyAndClose(OpenSnapshot open) {
        try (PartitionSnapshot snapshot = open.snapshot()) {
            for (long collectionId : open.collectionIds()) {
                if (!fixture.droppedCollections.contains(collectionId)) {
                    PartitionModel.verifySnapshot(
                            snapshot, fixture.log, collectionId, open.snapshotTs(), RandomData.createFilter(random, 2));
                }
            }
        }
    }
}
