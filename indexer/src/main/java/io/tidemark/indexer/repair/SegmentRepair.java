package io.tidemark.indexer.repair;

import com.google.common.base.Throwables;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.ManifestOrder;
import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.log.CompactedLogException;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.indexer.store.SegmentCache;
import io.tidemark.integrity.ControllerCalls;
import io.tidemark.integrity.DamagedObjectException;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to replace a damaged segment. No replacement changes a retained snapshot. Not thread-safe. */
final class SegmentRepair {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentRepair.class);

    private final PartitionRepairer context;
    private final RepairWorkspace workspace;
    private final BackupSource backup;
    private final ClusterView view;
    private final PartitionManifest manifest;
    private final DamagedSegment target;
    private final long logTruncatedTs;
    /** The manifest versions of the checkpoints that have failed as a base. */
    private final Set<Long> triedVersions = new HashSet<>();

    SegmentRepair(
            PartitionRepairer context,
            RepairWorkspace workspace,
            BackupSource backup,
            PartitionManifest manifest,
            DamagedSegment target) {
        this.context = context;
        this.workspace = workspace;
        this.backup = backup;
        this.view = context.controller().getView();
        this.manifest = manifest;
        this.target = target;
        this.logTruncatedTs = view.getLogTruncatedTs();
    }

    /** Tries the sources from the cheapest on. Returns null if none applies. */
    @Nullable
    Replacement buildReplacement() throws IOException {
        if (target.hasOnlyDroppedCollections(view)) {
            return logSource(
                    "nothing, because no snapshot needs it", new Replacement(List.of(target.info()), List.of()));
        }
        if (canRebuildFromIntactFiles()) {
            return logSource("its intact files", rebuildFromIntactFiles());
        }
        PartitionManifest olderSegments = selectOlderSegments();
        Replacement replacement = isContinuedByLog(olderSegments) ? tryReplay("the log", olderSegments) : null;
        if (replacement == null) {
            ObjectStore store = context.store().getObjectStore();
            replacement = tryCheckpoints(Checkpoints.listKeys(store), key -> Checkpoints.readCheckpoint(store, key));
        }
        return replacement != null ? replacement : tryCheckpoints(backup.listCheckpointKeys(), backup::readCheckpoint);
    }

    private boolean hasText() {
        return !target.isFileDamaged(StoredTextComponent.INSTANCE.getFileExtension());
    }

    /** A segment whose live collections have only deletes needs no text. */
    private boolean canRebuildFromIntactFiles() throws IOException {
        if (target.isFileDamaged(SegmentObject.ROWS_EXTENSION)) {
            return false;
        }
        return hasText()
                || workspace.openSegment(target.info(), List.of()).stream().noneMatch(this::hasRowsOfLiveCollections);
    }

    private boolean hasRowsOfLiveCollections(Segment segment) {
        return target.streamCollections(view)
                .anyMatch(collection ->
                        segment.getRows().getRange(collection.getId()).getRowCount() > 0);
    }

    private Replacement rebuildFromIntactFiles() throws IOException {
        List<SegmentInfo> removed = List.of(target.info());
        boolean isOldest = manifest.getSegments(0).equals(target.info());
        List<SegmentInfo> added = workspace.rebuildSegment(
                new MergePolicy.Merge(removed, isOldest), hasText() ? SegmentCache.TEXT_COMPONENTS : List.of());
        return new Replacement(removed, workspace.uploadSegments(added));
    }

    /**
     * Returns the longest part of the manifest before the target that is a manifest in its own right. It ends at a bound
     * of an ordinary segment that no history segment spans.
     */
    private PartitionManifest selectOlderSegments() {
        List<SegmentInfo> segments = manifest.getSegmentsList();
        long flushedTs = MergePolicy.listOrdinarySegments(segments).stream()
                .flatMapToLong(segment -> LongStream.of(segment.getAfterTs(), segment.getThroughTs()))
                .filter(ts -> ts <= target.info().getAfterTs())
                .filter(ts -> segments.stream()
                        .noneMatch(segment -> segment.getAfterTs() < ts && ts < segment.getThroughTs()))
                .max()
                .orElse(0);
        return PartitionManifest.newBuilder()
                .setFlushedTs(flushedTs)
                .addAllSegments(segments.stream()
                        .filter(segment -> segment.getThroughTs() <= flushedTs && !segment.equals(target.info()))
                        .toList())
                .build();
    }

    /** Returns true if the log has every change of the partition after {@code base}. */
    private boolean isContinuedByLog(PartitionManifest base) throws IOException {
        long afterTs = base.getFlushedTs();
        // Earlier releases changed documents at loss_ts, without a log record.
        return afterTs >= manifest.getLossTs()
                && ControllerCalls.awaitResult(
                                context.controller().findPartitionIdleThroughTs(target.partition(), afterTs))
                        >= logTruncatedTs;
    }

    /** @param keys from oldest to newest */
    private @Nullable Replacement tryCheckpoints(List<String> keys, IOFunction<String, @Nullable Checkpoint> reader)
            throws IOException {
        // Every later checkpoint has the damaged segment.
        String endKey = Checkpoints.formatKey(target.damage().getDetectedTs());
        for (String key : keys.reversed()) {
            Checkpoint checkpoint = key.compareTo(endKey) < 0 ? reader.apply(key) : null;
            if (checkpoint == null || !Checkpoints.isInHistory(checkpoint, view)) {
                continue;
            }
            PartitionManifest base = target.partition() < checkpoint.getManifestsCount()
                    ? checkpoint.getManifests(target.partition())
                    : PartitionManifest.newBuilder()
                            .setPartition(target.partition())
                            .build();
            if (ManifestOrder.isNewer(base, manifest)
                    || base.getSegmentsList().contains(target.info())
                    || triedVersions.contains(base.getVersion())) {
                continue;
            }
            if (!isContinuedByLog(base)) {
                return null;
            }
            Replacement replacement = tryReplay(key + " and the log", base);
            if (replacement != null) {
                return replacement;
            }
            triedVersions.add(base.getVersion());
        }
        return null;
    }

    /** Returns null if an object or a record is known to be gone. Any other failure fails the attempt. */
    private @Nullable Replacement tryReplay(String source, PartitionManifest base) throws IOException {
        List<SegmentInfo> loadedSegments = new ArrayList<>();
        for (Collection collection : listMissingLoads(base)) {
            Optional<SegmentInfo> loaded = streamSegments(manifest, collection)
                    .filter(segment -> segment.getLoadTs() != 0 && !segment.equals(target.info()))
                    .findAny();
            if (loaded.isEmpty()) {
                LOG.info(
                        "Cannot repair segment {} from {}, which lacks the bulk load of collection {}",
                        target.info().getName(),
                        source,
                        collection.getName());
                return null;
            }
            loadedSegments.add(loaded.get());
        }
        try {
            return logSource(
                    source, new LogReplay(workspace, base, manifest).writeReplacement(loadedSegments, logTruncatedTs));
        } catch (IOException e) {
            // A read of the log wraps the failures of its consumer.
            Throwable cause = Throwables.getRootCause(e);
            if (!(cause instanceof DamagedObjectException || cause instanceof CompactedLogException)) {
                throw e;
            }
            LOG.info("Cannot repair segment {} from {}: {}", target.info().getName(), source, cause.getMessage());
            return null;
        }
    }

    /** Returns the live collections of which the manifest may have bulk-loaded rows that {@code base} lacks, as the log does. */
    private List<Collection> listMissingLoads(PartitionManifest base) {
        return manifest.getSegmentsList().stream()
                .flatMapToLong(SegmentCollections::streamIds)
                .distinct()
                .mapToObj(view::findCollectionById)
                .filter(collection -> collection != null
                        && collection.getLoadedTs() > Math.max(base.getLoadTs(), base.getFlushedTs())
                        && streamSegments(base, collection).findAny().isEmpty())
                .toList();
    }

    private static Stream<SegmentInfo> streamSegments(PartitionManifest manifest, Collection collection) {
        return manifest.getSegmentsList().stream()
                .filter(segment -> SegmentCollections.containsId(segment, collection.getId()));
    }

    private Replacement logSource(String source, Replacement replacement) {
        LOG.info("Replacing damaged segment {} from {}", target.info().getName(), source);
        return replacement;
    }
}
