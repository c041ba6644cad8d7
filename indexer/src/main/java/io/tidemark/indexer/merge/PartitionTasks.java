package io.tidemark.indexer.merge;

import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.migration.LegacySegments;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.indexer.flush.LogBuffer;
import io.tidemark.indexer.store.SegmentCache;
import io.tidemark.indexer.task.Task;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The unfinished tasks and retry delays of one partition. Confined to the coordinator thread. */
public final class PartitionTasks {
    private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(8);

    private final List<Task> tasks = new ArrayList<>();
    private final Map<Task.Kind, Backoff> backoffs = new EnumMap<>(Task.Kind.class);
    private List<SegmentDamage> damage = List.of();
    private List<String> replacedNames = List.of();

    private record Backoff(long failureNanos, long delayNanos) {}

    public void addTask(Task task) {
        tasks.add(task);
    }

    public void removeTask(Task task) {
        tasks.remove(task);
    }

    public boolean isFlushing() {
        return tasks.stream().anyMatch(task -> task.getKind() == Task.Kind.FLUSH);
    }

    public boolean isRepairing() {
        return tasks.stream().anyMatch(task -> task.getKind() == Task.Kind.REPAIR);
    }

    public void setDamage(List<SegmentDamage> damage) {
        this.damage = damage;
    }

    /** A merge must not mix the segments that a partial repair has replaced with others. */
    public void setReplacedNames(List<String> replacedNames) {
        this.replacedNames = replacedNames;
    }

    public boolean usesFile(String key) {
        return tasks.stream().anyMatch(task -> task.usesFile(key));
    }

    public void recordFailure(Task.Kind kind, long nowNanos) {
        Backoff previous = backoffs.get(kind);
        long delayNanos = previous == null ? MIN_RETRY_DELAY_NANOS : 2 * previous.delayNanos();
        backoffs.put(kind, new Backoff(nowNanos, Math.min(delayNanos, MAX_RETRY_DELAY_NANOS)));
    }

    public void recordSuccess(Task.Kind kind) {
        backoffs.remove(kind);
    }

    public boolean canStart(Task.Kind kind, long nowNanos) {
        Backoff backoff = backoffs.get(kind);
        return backoff == null || nowNanos - backoff.failureNanos() >= backoff.delayNanos();
    }

    /** Segments that are newer than a running merge or a damaged segment can be merged, so they do not pile up. */
    public Optional<MergePolicy.Merge> selectMerge(List<SegmentInfo> segments, Retention retention, boolean isLazy) {
        // A bulk-loaded segment can have through_ts 0.
        long mergingThroughTs = segments.stream()
                .filter(segment -> segment.getExpiresTs() == 0 && isUnavailable(segment))
                .mapToLong(SegmentInfo::getThroughTs)
                .max()
                .orElse(-1);
        List<SegmentInfo> candidates = segments.stream()
                .filter(segment -> segment.getExpiresTs() == 0
                        ? segment.getThroughTs() > mergingThroughTs
                        : !isUnavailable(segment))
                .toList();
        // Tombstones must be kept if an older segment was hidden from the policy.
        return (isLazy
                        ? MergePolicy.selectLazyMerge(candidates, retention)
                        : MergePolicy.selectMerge(candidates, retention))
                .map(merge -> new MergePolicy.Merge(merge.inputs(), merge.includesOldest() && mergingThroughTs < 0));
    }

    /**
     * Returns the segments that would be merged with the slice's segment as soon as that is committed. The flush merges them
     * itself, which saves writing, uploading and downloading that segment. A retry merges none, so that no input can block it.
     */
    public Optional<MergePolicy.Merge> selectFlushMerge(
            List<SegmentInfo> segments, LogBuffer.Slice slice, Retention retention, boolean isLazy) {
        if (slice.mutations().isEmpty() || backoffs.containsKey(Task.Kind.FLUSH)) {
            return Optional.empty();
        }
        SegmentInfo flushed = SegmentInfo.newBuilder()
                .setThroughTs(slice.throughTs())
                .setKeyCount(slice.mutations().size())
                .build();
        return selectMerge(Stream.concat(segments.stream(), Stream.of(flushed)).toList(), retention, isLazy)
                .filter(merge -> merge.inputs().getLast().equals(flushed))
                .map(merge -> new MergePolicy.Merge(
                        merge.inputs().subList(0, merge.inputs().size() - 1), merge.includesOldest()));
    }

    /** Returns a merge with one input for each legacy segment that can be migrated now. */
    public List<MergePolicy.Merge> selectMigrations(PartitionManifest manifest) {
        if (!LegacySegments.hasLegacySegment(manifest) || isRepairing()) {
            return List.of();
        }
        List<SegmentInfo> unreadable = DamagedSegment.listSegments(manifest).stream()
                .filter(damaged -> SegmentFiles.listRequiredFiles(damaged.info(), SegmentCache.TEXT_COMPONENTS).stream()
                        .anyMatch(file -> damaged.isFileDamaged(file.getExtension())))
                .map(DamagedSegment::info)
                .toList();
        List<SegmentInfo> ordinary = MergePolicy.listOrdinarySegments(manifest.getSegmentsList());
        return manifest.getSegmentsList().stream()
                .filter(segment ->
                        LegacySegments.isLegacy(segment) && !isTaskInput(segment) && !unreadable.contains(segment))
                .map(segment -> new MergePolicy.Merge(List.of(segment), ordinary.indexOf(segment) == 0))
                .toList();
    }

    public boolean isUnavailable(SegmentInfo segment) {
        return isRepairing()
                || LegacySegments.isLegacy(segment)
                || damage.stream().map(SegmentDamage::getSegmentName).anyMatch(segment.getName()::equals)
                || replacedNames.contains(segment.getName())
                || isTaskInput(segment);
    }

    private boolean isTaskInput(SegmentInfo segment) {
        return tasks.stream().anyMatch(task -> task.getInputNames().contains(segment.getName()));
    }
}
