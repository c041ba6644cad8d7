package io.tidemark.indexer;

import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.SegmentInfo;
import java.util.List;

/** One flush, merge, repair or migration, from its start until the outcome of its edit is known. Confined to the coordinator thread. */
final class Task {
    /** Each kind has its own threads, so that a long merge delays neither flushes nor small merges. */
    enum Kind {
        FLUSH(2, 2),
        SMALL_MERGE(1, 4),
        LARGE_MERGE(1, 2),
        REPAIR(2, 4),
        MIGRATION(1, 1);

        /** Unlike merges, the migrations of all the largest segments are due at once. */
        private static final long HEAP_BYTES_PER_MIGRATION = 768 << 20;

        private final int minThreadCount;
        private final int processorDivisor;

        Kind(int minThreadCount, int processorDivisor) {
            this.minThreadCount = minThreadCount;
            this.processorDivisor = processorDivisor;
        }

        int getThreadCount() {
            Runtime runtime = Runtime.getRuntime();
            int threadCount = runtime.availableProcessors() / processorDivisor;
            if (this == MIGRATION) {
                threadCount = (int) Math.min(threadCount, runtime.maxMemory() / HEAP_BYTES_PER_MIGRATION);
            }
            return Math.max(minThreadCount, threadCount);
        }
    }

    private final Kind kind;
    private final String segmentName;
    private final ManifestEdit.Builder edit;
    private final List<SegmentInfo> readSegments;
    private final Runnable commitListener;

    Task(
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

    Kind getKind() {
        return kind;
    }

    ManifestEdit.Builder getEdit() {
        return edit;
    }

    int getPartition() {
        return edit.getPartition();
    }

    List<String> getInputNames() {
        return edit.getRemovedSegmentsList();
    }

    boolean hasFiles() {
        return kind == Kind.REPAIR
                || edit.getAddedSegmentsCount() > 0
                || !readSegments.isEmpty()
                || !getInputNames().isEmpty();
    }

    /** Returns true if the task reads or writes the local file with this name. A repair chooses its inputs as it runs. */
    boolean usesFile(String key) {
        return kind == Kind.REPAIR
                || ObjectKeys.isOutputOf(key, segmentName)
                || getInputNames().contains(ObjectKeys.getSegmentName(key))
                || readSegments.stream().map(SegmentInfo::getName).anyMatch(ObjectKeys.getSegmentName(key)::equals);
    }

    void handleCommit() {
        commitListener.run();
    }
}
