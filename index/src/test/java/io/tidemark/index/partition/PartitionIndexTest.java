package io.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.filter.RowFilter;
import io.tidemark.index.segment.CorruptSegmentException;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.stored.StoredText;
import io.tidemark.index.stored.StoredTextComponent;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionIndexTest {
    private static final Filter MATCH_ALL = Filter.getDefaultInstance();

    private final Random random = new Random(1);
    private PartitionFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new PartitionFixture(directory);
    }

    @Test
    void aSnapshotCannotBeClosedUnderASearch() throws IOException {
        appendLog(5, timestamp -> createUpsert(timestamp, "t" + timestamp));
        try (PartitionIndex index = openIndex(2)) {
            index.applyMutations(fixture.log, 5);
            PartitionSnapshot snapshot = index.acquireSnapshot(5);
            var sources = snapshot.getSources(PartitionFixture.COMPONENTS.getFirst());
            for (Runnable access : List.<Runnable>of(snapshot::close, sources::sources)) {
                assertThatThrownBy(CompletableFuture.runAsync(access, Thread::startVirtualThread)::join)
                        .hasCauseInstanceOf(WrongThreadException.class);
            }
            assertThat(sources.sources()).isNotEmpty();
            snapshot.close();
            assertThatThrownBy(sources::sources).hasMessage("Snapshot 5 is closed");
        }
    }

    @Test
    void rewritesSegmentsOfDroppedCollectionsWithoutFurtherWrites(@TempDir Path root) throws IOException {
        PartitionFixture partition = new PartitionFixture(root);
        Random seeded = new Random(1);
        for (int row = 1; row <= 1000; row++) {
            long collectionId = row <= 10 ? 1 : row <= 300 ? 2 : 3;
            partition.log.add(RandomData.createUpsert(seeded, row, collectionId, "id" + row));
        }
        partition.flushThrough(1000);
        long[] expectedRowCounts = {1000, 700, 0};
        for (int dropped = 0; dropped < expectedRowCounts.length; dropped++) {
            partition.droppedCollections.add(dropped + 1L);
            partition.mergeByPolicy();
            PartitionManifest manifest = partition.getManifest();
            assertThat(manifest.getSegmentsList().stream()
                            .mapToLong(SegmentInfo::getRowCount)
                            .sum())
                    .isEqualTo(expectedRowCounts[dropped]);
            partition.mergeByPolicy();
            assertThat(partition.getManifest()).isEqualTo(manifest);
        }
    }

    @Test
    void refusesDamagedFilesAndKeepsServing() throws IOException {
        appendLog(50, timestamp -> createUpsert(timestamp, "t" + timestamp % 48));
        fixture.flushThrough(50);
        SegmentInfo segment = fixture.getManifest().getSegments(0);
        try (PartitionIndex index = openIndex(16)) {
            index.applyMutations(fixture.log, 50);
            for (SegmentFile file : segment.getFilesList()) {
                Path path = fixture.segmentDirectory.resolve(SegmentFiles.getFileName(segment, file));
                byte[] original = Files.readAllBytes(path);
                for (int position : new int[] {0, 64, original.length / 2, original.length - 9, original.length - 1}) {
                    byte[] damaged = original.clone();
                    damaged[position] ^= 1;
                    Files.write(path, damaged);
                    assertRefusesFile(index, path);
                    Files.write(path, Arrays.copyOf(original, position));
                    assertRefusesFile(index, path);
                }
                Files.delete(path);
                assertRefusesFile(index, path);
                Files.write(path, original);
            }
            verifySnapshot(index, 50);
            index.installManifest(fixture.getManifest());
            verifySnapshot(index, 50);
        }
    }

    @Test
    void refusesSnapshotsOutsideTheServedRange() throws IOException {
        PartitionIndex index = openIndex(16);
        index.applyMutations(List.of(), 20);
        fixture.gcHorizonTs = 10;
        assertRefusesSnapshot(index, 9, ErrorCode.SNAPSHOT_EXPIRED);
        assertRefusesSnapshot(index, 21, ErrorCode.UNAVAILABLE);
        index.close();
        assertRefusesSnapshot(index, 15, ErrorCode.UNAVAILABLE);
        assertThat(fixture.runDirectory).doesNotExist();
    }

    @Test
    void unmapsSegmentsAfterTheLastSnapshot() throws IOException {
        appendLog(5, timestamp -> createUpsert(timestamp, "t" + timestamp));
        fixture.flushThrough(5);
        PartitionIndex index = openIndex(16);
        index.installManifest(fixture.getManifest());
        PartitionSnapshot snapshot = index.acquireSnapshot(5);
        Rows rows = listSources(snapshot).getFirst().rows();
        index.close();
        SegmentFiles.deleteFiles(fixture.segmentDirectory, fixture.getManifest().getSegments(0));
        assertThat(rows.getId(0).toStringUtf8()).isEqualTo("t1");
        snapshot.close();
        assertThatThrownBy(() -> rows.getId(0)).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void unmapsSegmentsOnlyOnTheUnmapExecutor() throws IOException {
        appendLog(5, timestamp -> createUpsert(timestamp, "t" + timestamp));
        fixture.flushThrough(5);
        List<Runnable> unmapTasks = new ArrayList<>();
        fixture.unmapExecutor = unmapTasks::add;
        Rows rows;
        try (PartitionIndex index = openIndex(16)) {
            index.installManifest(fixture.getManifest());
            try (PartitionSnapshot snapshot = index.acquireSnapshot(5)) {
                rows = listSources(snapshot).getFirst().rows();
            }
        }
        assertThat(rows.getId(0).toStringUtf8()).isEqualTo("t1");
        unmapTasks.forEach(Runnable::run);
        assertThatThrownBy(() -> rows.getId(0)).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void stalledUnmapExecutorRetainsNoSealedHead() throws IOException {
        appendLog(200, timestamp -> createUpsert(timestamp, "t" + timestamp));
        List<Runnable> unmapTasks = new ArrayList<>();
        fixture.unmapExecutor = unmapTasks::add;
        try (PartitionIndex index = openIndex(16)) {
            index.applyMutations(fixture.listMutations(0, 5), 5);
            WeakReference<Rows> head = createWeakReferenceToRows(index, 5);
            index.applyMutations(fixture.log, 200);

            System.gc();
            assertThat(head.get()).as("the sealed head").isNull();
            assertThat(unmapTasks).isNotEmpty();
        }
        unmapTasks.forEach(Runnable::run);
    }

    private static WeakReference<Rows> createWeakReferenceToRows(PartitionIndex index, long snapshotTs) {
        try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
            return new WeakReference<>(listSources(snapshot).getFirst().rows());
        }
    }

    @Test
    void sealsOnTheWriterIfTheExecutorStalls() throws IOException {
        appendLog(3000, timestamp -> createUpsert(timestamp, "t" + timestamp));
        try (PartitionIndex index = fixture.openIndex(_ -> {}, Runnable::run, 32)) {
            index.applyMutations(fixture.log, 3000);
            try (PartitionSnapshot snapshot = index.acquireSnapshot(3000)) {
                assertThat(listSources(snapshot)).hasSizeLessThan(14);
            }
            verifySnapshot(index, 3000);
        }
    }

    @Test
    void keepsOldVersionsOfAHotDocumentOutOfFreshSnapshots() throws IOException {
        appendLog(5000, timestamp -> createUpsert(timestamp, "hot"));
        try (PartitionIndex index = openIndex(32)) {
            index.applyMutations(fixture.log, 5000);
            try (PartitionSnapshot snapshot = index.acquireSnapshot(5000)) {
                assertThat(listSources(snapshot)).hasSize(1);
            }
            verifySnapshot(index, 1234);
        }
    }

    @Test
    void filtersCollectionsThatSpanAttributeBlocks() throws IOException {
        // The second collection starts inside a block and a bitmap word, and is large enough to be cached.
        appendLog(
                70_000,
                timestamp -> RandomData.createUpsert(
                        random, timestamp, timestamp <= 1001 ? 1 : timestamp <= 69_990 ? 2 : 3, "t" + timestamp));
        fixture.flushThrough(70_000);
        List<Attributes> attributes = fixture.log.stream()
                .map(mutation ->
                        PartitionModel.parseAttributes(mutation.operation().getAttributes()))
                .toList();
        try (PartitionIndex index = openIndex(16)) {
            index.installManifest(fixture.getManifest());
            try (PartitionSnapshot snapshot = index.acquireSnapshot(70_000)) {
                Rows rows = listSources(snapshot).getFirst().rows();
                for (int iteration = 0; iteration < 40; iteration++) {
                    Filter filter = RandomData.createFilter(random, iteration % 3);
                    for (long collectionId : new long[] {1, 2, 2, 3, 4}) {
                        RowRange range = rows.getRange(collectionId);
                        FixedBitSet expected = new FixedBitSet(range.getRowCount());
                        for (int row = range.startRow(); row < range.endRow(); row++) {
                            if (PartitionModel.matchesFilter(filter, attributes.get((int) rows.getCommitTs(row) - 1))) {
                                expected.set(row - range.startRow());
                            }
                        }
                        RowFilter actual = rows.compileFilter(collectionId, filter);
                        assertThat(actual.getBits()).as("%s", filter).isEqualTo(expected);
                        assertThat(actual.estimateRowCount()).isEqualTo(expected.cardinality());
                    }
                }
            }
        }
    }

    @Test
    void servesSnapshotsDuringWritesSealsAndInstalls() throws Exception {
        int lastTs = 4000;
        appendLog(
                lastTs,
                timestamp -> random.nextInt(5) == 0
                        ? RandomData.createDelete(timestamp, 1, "t" + random.nextInt(400))
                        : createUpsert(timestamp, "t" + random.nextInt(400)));
        try (ExecutorService executor = Executors.newCachedThreadPool();
                PartitionIndex index = fixture.openIndex(executor, executor, 8)) {
            Future<?> writer = executor.submit(() -> {
                for (int timestamp = 1; timestamp <= lastTs; timestamp++) {
                    index.applyMutations(List.of(fixture.log.get(timestamp - 1)), timestamp);
                }
                return null;
            });
            List<Future<?>> tasks = new ArrayList<>(List.of(writer));
            tasks.add(executor.submit(() -> {
                for (long flushedTs = 0; !writer.isDone(); ) {
                    flushedTs = Math.clamp(index.getAppliedTs() + random.nextInt(-300, 10), flushedTs, lastTs);
                    fixture.flushThrough(flushedTs);
                    fixture.mergeByPolicy();
                    index.installManifest(fixture.getManifest());
                }
                return null;
            }));
            for (int lag : new int[] {0, 150}) {
                tasks.add(executor.submit(() -> {
                    do {
                        verifySnapshot(index, Math.max(0, index.getAppliedTs() - lag));
                    } while (!writer.isDone());
                }));
            }
            for (Future<?> task : tasks) {
                task.get(5, TimeUnit.MINUTES);
            }
            verifySnapshot(index, lastTs);
        }
    }

    private PartitionIndex openIndex(int headOperationLimit) throws IOException {
        return fixture.openIndex(Runnable::run, Runnable::run, headOperationLimit);
    }

    private Mutation createUpsert(long commitTs, String id) {
        return RandomData.createUpsert(random, commitTs, 1, id);
    }

    private void appendLog(int lastTs, IntFunction<Mutation> factory) {
        fixture.log.addAll(IntStream.rangeClosed(1, lastTs).mapToObj(factory).toList());
    }

    private static List<PartitionSources.Source<StoredText>> listSources(PartitionSnapshot snapshot) {
        return snapshot.getSources(StoredTextComponent.INSTANCE).sources();
    }

    private void verifySnapshot(PartitionIndex index, long snapshotTs) {
        try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
            PartitionModel.verifySnapshot(snapshot, fixture.log, 1, snapshotTs, MATCH_ALL);
        }
    }

    private void assertRefusesFile(PartitionIndex index, Path path) {
        assertThatThrownBy(() -> index.installManifest(fixture.getManifest()))
                .isInstanceOfSatisfying(
                        CorruptSegmentException.class,
                        exception -> assertThat(exception.getFile()).isEqualTo(path));
        assertThat(index.getFlushedTs()).isZero();
    }

    private static void assertRefusesSnapshot(PartitionIndex index, long snapshotTs, ErrorCode code) {
        assertThatThrownBy(() -> index.acquireSnapshot(snapshotTs))
                .isInstanceOfSatisfying(
                        TidemarkException.class,
                        exception -> assertThat(exception.getCode()).isEqualTo(code));
    }
}
