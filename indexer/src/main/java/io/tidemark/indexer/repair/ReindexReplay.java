package io.tidemark.indexer.repair;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.math.IntMath;
import io.tidemark.api.CopiedRows;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.PartialRepairs;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.index.migration.LegacySegments;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.indexer.flush.LogRangeReader;
import io.tidemark.indexer.store.SegmentCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the rows that a reindex loaded again. The log lacks them, but they are the snapshot of the reindex's source at the
 * copy's {@code created_ts}, which a checkpoint and the log can have. Not thread-safe.
 */
final class ReindexReplay {
    private static final Logger LOG = LoggerFactory.getLogger(ReindexReplay.class);
    private static final int PAGE_DOCUMENT_COUNT = 1000;
    private static final int PAGE_BYTES = 1 << 20;

    private final PartitionRepairer context;
    private final RepairWorkspace workspace;
    private final RepairCheckpoints checkpoints;
    private final ClusterView view;
    private final Collection copy;
    private final Collection source;
    private final int partition;

    /** @param copy has {@code reindex_sources}, and spans {@code partition} */
    ReindexReplay(
            PartitionRepairer context,
            RepairWorkspace workspace,
            RepairCheckpoints checkpoints,
            Collection copy,
            int partition) {
        this.context = context;
        this.workspace = workspace;
        this.checkpoints = checkpoints;
        this.view = context.controller().getView();
        this.copy = copy;
        this.source = copy.getReindexSources(0).toBuilder()
                .addAllReindexSources(copy.getReindexSourcesList().subList(1, copy.getReindexSourcesCount()))
                .build();
        this.partition = partition;
    }

    /** Returns local segments with distinct keys and an empty range at {@code boundTs}, or null if a source is gone. */
    @Nullable
    List<SegmentInfo> rebuildLoad(long boundTs) throws IOException {
        List<SegmentInfo> segments = new ArrayList<>();
        // Both offsets of an id are remainders of one hash.
        int step = IntMath.gcd(copy.getPartitionCount(), source.getPartitionCount());
        for (int offset = Partitioning.getOffset(copy, partition, view.getPartitionCount()) % step;
                offset < source.getPartitionCount();
                offset += step) {
            List<SegmentInfo> copied =
                    copyPartition(Partitioning.getPartitionAt(source, offset, view.getPartitionCount()));
            if (copied == null) {
                return null;
            }
            copied.forEach(segment -> segments.add(segment.toBuilder()
                    .setAfterTs(boundTs)
                    .setThroughTs(boundTs)
                    .build()));
        }
        return segments;
    }

    private @Nullable List<SegmentInfo> copyPartition(int sourcePartition) throws IOException {
        List<SegmentInfo> copied =
                checkpoints.tryCheckpoints(view.getLatestCut().getTs() + 1, (_, checkpoint) -> {
                    // A checkpoint from after the drop may lack any of the source's rows.
                    if (checkpoint.getCollectionsList().stream()
                                    .noneMatch(collection -> collection.getId() == source.getId())
                            || Checkpoints.getOldestSnapshotTs(checkpoint, sourcePartition) > copy.getCreatedTs()) {
                        return null;
                    }
                    return tryBase(
                            PartialRepairs.selectManifest(checkpoint.getManifests(sourcePartition), source.getId(), 0));
                });
        return copied != null
                ? copied
                : tryBase(PartitionManifest.newBuilder()
                        .setPartition(sourcePartition)
                        .build());
    }

    /** Returns null if an object or a record is known to be gone. */
    private @Nullable List<SegmentInfo> tryBase(PartitionManifest base) throws IOException {
        List<SegmentInfo> storedSegments = base.getSegmentsList().stream()
                .filter(segment ->
                        !SegmentCollections.hasIds(segment) || SegmentCollections.containsId(segment, source.getId()))
                .filter(segment -> segment.getAfterTs() < copy.getCreatedTs())
                .filter(segment -> !MergePolicy.isExpired(segment, copy.getCreatedTs()))
                .toList();
        long afterTs = Math.max(base.getFlushedTs(), source.getCreatedTs());
        long logTruncatedTs = Math.min(view.getLogTruncatedTs(), copy.getCreatedTs());
        if (storedSegments.stream().anyMatch(LegacySegments::isLegacy)
                || !context.isContinuedByLog(base.getPartition(), afterTs, logTruncatedTs)) {
            return null;
        }
        List<SegmentInfo> loadedSegments = SegmentRepair.lacksLoad(base, source) ? rebuildSourceLoad(base) : List.of();
        if (loadedSegments == null) {
            return null;
        }
        List<SegmentInfo> segments = new ArrayList<>(loadedSegments);
        segments.addAll(storedSegments);
        try {
            for (SegmentInfo segment : storedSegments) {
                workspace.fetchRowsAndText(base.getPartition(), segment);
            }
            replayLog(base.getPartition(), Math.max(afterTs, logTruncatedTs), segments);
            List<SegmentInfo> copied = copySnapshot(segments);
            for (SegmentInfo segment : segments) {
                // A bit that flipped meanwhile would be in the output, under a valid checksum.
                SegmentFiles.verifyFiles(workspace.getDirectory(), segment, SegmentCache.TEXT_COMPONENTS);
                workspace.deleteIfForeign(base.getPartition(), segment);
            }
            return copied;
        } catch (IOException e) {
            LOG.info(
                    "Cannot read partition {} of the source of collection {} from manifest {}: {}",
                    base.getPartition(),
                    copy.getName(),
                    base.getVersion(),
                    SegmentRepair.describeMissingSource(e));
            return null;
        }
    }

    private @Nullable List<SegmentInfo> rebuildSourceLoad(PartitionManifest base) throws IOException {
        return source.getReindexSourcesCount() == 0
                ? workspace.fetchLoadCopy(source, base.getPartition(), 0)
                : new ReindexReplay(context, workspace, checkpoints, source, base.getPartition()).rebuildLoad(0);
    }

    /** Appends segments with the source's records from {@code afterTs} through the snapshot, and no index files. */
    private void replayLog(int sourcePartition, long afterTs, List<SegmentInfo> segments) throws IOException {
        if (afterTs >= copy.getCreatedTs()) {
            return;
        }
        Path directory = workspace.getDirectory();
        SegmentWriter writer = new SegmentWriter(directory, SegmentCache.TEXT_COMPONENTS, Integer.MAX_VALUE);
        List<Segment> newestFirst = new ArrayList<>();
        try {
            for (SegmentInfo segment : MergePolicy.listOrdinarySegments(segments)) {
                newestFirst.addFirst(Segment.openSegment(directory, segment, SegmentCache.TEXT_COMPONENTS));
            }
            new LogRangeReader(sourcePartition, afterTs, copy.getCreatedTs(), context.maxPartBytes(), slice -> {
                        List<Mutation> mutations = slice.mutations().stream()
                                .filter(mutation -> mutation.collectionId() == source.getId())
                                .toList();
                        for (SegmentInfo part : writer.flushMutations(
                                workspace.createName(),
                                mutations,
                                slice.afterTs(),
                                slice.throughTs(),
                                Retention.KEEP_ALL,
                                newestFirst)) {
                            segments.add(part);
                            newestFirst.addFirst(Segment.openSegment(directory, part, SegmentCache.TEXT_COMPONENTS));
                        }
                    })
                    .readRange(context.log());
        } finally {
            newestFirst.forEach(Segment::close);
        }
        // The source's records are void once its drop has left the view, which follows this truncation.
        if (view.getLogTruncatedTs() >= copy.getCreatedTs()) {
            throw new IOException("The log was truncated during the replay of partition " + sourcePartition);
        }
    }

    private List<SegmentInfo> copySnapshot(List<SegmentInfo> segments) throws IOException {
        Path directory = workspace.getDirectory();
        PartitionOptions options = new PartitionOptions(
                SegmentCache.TEXT_COMPONENTS, () -> Retention.KEEP_ALL, Runnable::run, Runnable::run, 1);
        // Without mutations, the index never creates its run directory.
        try (PartitionIndex index = new PartitionIndex(directory, directory.resolve(workspace.createName()), options)) {
            index.installManifest(PartitionManifest.newBuilder()
                    .setFlushedTs(view.getLatestCut().getTs())
                    .addAllSegments(segments)
                    .build());
            try (PartitionSnapshot snapshot = index.acquireSnapshot(copy.getCreatedTs())) {
                Iterator<StoredDocument> documents = Iterators.filter(
                        Iterators.concat(iteratePages(snapshot)),
                        document -> Partitioning.getPartition(copy, document.getId(), view.getPartitionCount())
                                == partition);
                SegmentInfo range = SegmentInfo.newBuilder()
                        .setThroughTs(copy.getCreatedTs())
                        .build();
                return new SegmentWriter(directory, SegmentCache.COMPONENTS)
                        .rebuildSegment(
                                workspace.createName(),
                                new MergePolicy.Merge(List.of(range), true),
                                Iterators.transform(documents, this::createMutation),
                                Retention.KEEP_ALL);
            }
        }
    }

    private Iterator<Iterator<StoredDocument>> iteratePages(PartitionSnapshot snapshot) {
        ScanRequest.Builder request = ScanRequest.newBuilder()
                .setMaxDocumentCount(PAGE_DOCUMENT_COUNT)
                .setMaxBytes(PAGE_BYTES);
        return new AbstractIterator<>() {
            @Override
            protected @Nullable Iterator<StoredDocument> computeNext() {
                List<StoredDocument> page =
                        snapshot.scanDocuments(source.getId(), request.build()).getDocumentsList();
                if (page.isEmpty()) {
                    return endOfData();
                }
                request.setAfterId(page.getLast().getId());
                return page.iterator();
            }
        };
    }

    /** Returns the row that {@code tidemark reindex} makes of a scanned document. */
    private Mutation createMutation(StoredDocument document) {
        Operation.Builder operation = Operation.newBuilder()
                .setId(document.getId())
                .setIsDelete(document.getIsDeleted())
                .setText(document.getText())
                .setVector(document.getVector())
                .setAttributes(document.getAttributes())
                .setAnalyzer(copy.getAnalyzer())
                .setVectorDimensionCount(copy.getVectorDimensionCount());
        if (document.hasVersion()) {
            operation.setVersion(document.getVersion());
        }
        long commitTs = document.getIsDeleted() ? copy.getCreatedTs() : CopiedRows.getClientCommitTs(document);
        return new Mutation(commitTs, copy.getId(), operation.build());
    }
}
