package io.tidemark.index.partition;

import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.stored.StoredTextComponent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;

/** One partition's log, indexer and manifest. */
final class PartitionFixture {
    static final List<IndexComponent<?>> COMPONENTS = List.of(StoredTextComponent.INSTANCE);

    final List<Mutation> log = new CopyOnWriteArrayList<>();
    final Set<Long> droppedCollections = ConcurrentHashMap.newKeySet();
    final Path segmentDirectory;
    final Path runDirectory;
    Executor unmapExecutor = Runnable::run;
    Executor backlogExecutor = Runnable::run;

    /** Runs whenever the index or a writer tests for a dropped collection, which it does in the middle of its work. */
    Runnable retentionHook = () -> {};

    volatile long gcHorizonTs;
    volatile List<SegmentInfo> recordedRuns = List.of();

    private final SegmentWriter writer;
    private final List<SegmentInfo> segments = new ArrayList<>();
    private long flushedTs;
    private int segmentCount;

    PartitionFixture(Path directory) {
        segmentDirectory = directory.resolve("segments");
        runDirectory = directory.resolve("runs");
        writer = new SegmentWriter(segmentDirectory, COMPONENTS, 4);
    }

    PartitionIndex openIndex(Executor sealExecutor, Executor mergeExecutor, int headOperationLimit) throws IOException {
        recordedRuns = List.of();
        return new PartitionIndex(
                segmentDirectory,
                runDirectory,
                new PartitionOptions(
                        COMPONENTS,
                        this::getRetention,
                        sealExecutor,
                        mergeExecutor,
                        unmapExecutor,
                        _ -> backlogExecutor,
                        headOperationLimit),
                (_, runs) -> recordedRuns = runs);
    }

    List<Mutation> listMutations(long afterTs, long throughTs) {
        return log.stream()
                .filter(mutation -> mutation.commitTs() > afterTs && mutation.commitTs() <= throughTs)
                .toList();
    }

    void flushThrough(long throughTs) throws IOException {
        List<Segment> olderSources = new ArrayList<>();
        for (SegmentInfo info : MergePolicy.listOrdinarySegments(segments).reversed()) {
            olderSources.add(Segment.openSegment(segmentDirectory, info, COMPONENTS));
        }
        segments.addAll(writer.flushMutations(
                "s" + segmentCount++,
                listMutations(flushedTs, throughTs),
                flushedTs,
                throughTs,
                getRetention(),
                olderSources));
        olderSources.forEach(Segment::close);
        flushedTs = throughTs;
    }

    void mergeByPolicy() throws IOException {
        segments.removeIf(segment -> MergePolicy.isExpired(segment, gcHorizonTs));
        Optional<MergePolicy.Merge> merge = MergePolicy.selectMerge(segments, getRetention());
        if (merge.isPresent()) {
            mergeSegments(merge.get());
        }
    }

    void mergeSegments(MergePolicy.Merge merge) throws IOException {
        segments.addAll(writer.mergeSegments("s" + segmentCount++, merge, getRetention()));
        segments.removeAll(merge.inputs());
    }

    PartitionManifest getManifest() {
        return PartitionManifest.newBuilder()
                .setFlushedTs(flushedTs)
                .addAllSegments(segments)
                .build();
    }

    private Retention getRetention() {
        return new Retention(gcHorizonTs, collectionId -> {
            retentionHook.run();
            return droppedCollections.contains(collectionId);
        });
    }
}
