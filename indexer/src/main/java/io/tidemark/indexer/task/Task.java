package io.tidemark.indexer.task;

import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.indexer.store.ObjectKeys;
import java.util.List;

/** One flush, merge, repair or migration, from its start until the outcome of its edit is known. Confined to the coordinator thread. */
public final class Task {
    /** Each kind has its own threads, so that a long merge delays neither flushes nor small merges. */
    public enum Kind {
        FLUSH(2, 2, 192),
        SMALL_MERGE(1, 4, 256),
        LARGE_MERGE(1, 4, 512),
        /** A large merge with the partition's oldest segment, which takes many flush intervals. */
        FULL_MERGE(1, 2, 512),
        REPAIR(2, 4, 768),
        MIGRATION(1, 1, 768);

        private final int minThreadCount;
        private final int processorDivisor;
        /** The process needs this much heap for each thread, of which the thread's task takes a share. */
        private final long heapMibPerThread;

        Kind(int minThreadCount, int processorDivisor, long heapMibPerThread) {
            this.minThreadCount = minThreadCount;
            this.processorDivisor = processorDivisor;
            this.heapMibPerThread = heapMibPerThread;
        }

        public int getThreadCount() {
            return computeThreadCount(
                    Runtime.getRuntime().availableProcessors(),
                    Runtime.getRuntime().maxMemory());
        }

        int computeThreadCount(int processorCount, long heapBytes) {
            return (int) Math.max(
                    minThreadCount, Math.min(processorCount / processorDivisor, (heapBytes >> 20) / heapMibPerThread));
        }
    }

    private final Kind kind;
    private final String segmentName;
    private final ManifestEdit.Builder edit;
    private final List<SegmentInfo> readSegments;
    private final Runnable commitListener;

    public Task(
            Kind kind,
            String segmentName,
            ManifestEdit.Builder edit,
            List<SegmentInfo> readSegments,
            Runnable commitListener) {
        this.readSegments = readSegments;
        this.kind = kind;
        this.segmentName = segmentName;
        this.edit = edit;
        this.commitListener = commitListener;
    }

    public Kind getKind() {
        return kind;
    }

    public ManifestEdit.Builder getEdit() {
        return edit;
    }

    public int getPartition() {
        return edit.getPartition();
    }

    public List<String> getInputNames() {
        return edit.getRemovedSegmentsList();
    }

    public boolean hasFiles() {
        return kind == Kind.REPAIR
                || edit.getAddedSegmentsCount() > 0
                || !readSegments.isEmpty()
                || !getInputNames().isEmpty();
    }

    /** Returns true if the task reads or writes the local file with this name. A repair chooses its inputs as it runs. */
    public boolean usesFile(String key) {
        return kind == Kind.REPAIR
                || ObjectKeys.isOutputOf(key, segmentName)
                || getInputNames().contains(ObjectKeys.getSegmentName(key))
                || readSegments.stream().map(SegmentInfo::getName).anyMatch(ObjectKeys.getSegmentName(key)::equals);
    }

    public void handleCommit() {
        commitListener.run();
    }
}
