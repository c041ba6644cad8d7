package io.tidemark.indexer;

import io.tidemark.api.proto.ManifestEdit;
import java.util.List;

/** One flush or merge, from its start until the outcome of its edit is known. Confined to the coordinator thread. */
final class Task {
    /** Each kind has its own threads, so that a long merge delays neither flushes nor small merges. */
    enum Kind {
        FLUSH(2, 2),
        SMALL_MERGE(1, 4),
        LARGE_MERGE(1, 2);

        private final int minThreadCount;
        private final int processorDivisor;

        Kind(int minThreadCount, int processorDivisor) {
            this.minThreadCount = minThreadCount;
            this.processorDivisor = processorDivisor;
        }

        int getThreadCount() {
            return Math.max(minThreadCount, Runtime.getRuntime().availableProcessors() / processorDivisor);
        }
    }

    private final Kind kind;
    private final String segmentName;
    private final ManifestEdit.Builder edit;
    private final Runnable commitListener;

    Task(Kind kind, String segmentName, ManifestEdit.Builder edit, Runnable commitListener) {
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

    /** Returns true if the task reads or writes the local file with this name. */
    boolean usesFile(String key) {
        return ObjectKeys.isOutputOf(key, segmentName) || getInputNames().contains(ObjectKeys.getSegmentName(key));
    }

    void handleCommit() {
        commitListener.run();
    }
}
