package io.tidemark.index.partition;

import io.tidemark.api.log.Mutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The write requests of one collection that its partition has passed but not applied, from a large one on. The monitor of
 * {@link PartitionState} guards it; the public methods need no lock.
 *
 * <p>It has no size limit, because refusing a request would stop the partition's other collections. Like the runs that replace it,
 * it is bounded by the brokers' limits on the delta and on the disk space.
 */
public final class CollectionBacklog {
    private final long collectionId;
    private final Deque<MutationFile> files = new ArrayDeque<>();
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private volatile long appliedTs;
    private volatile long mutationCount;

    CollectionBacklog(long collectionId, long appliedTs) {
        this.collectionId = collectionId;
        this.appliedTs = appliedTs;
    }

    public long getCollectionId() {
        return collectionId;
    }

    /** Returns the newest snapshot of the collection that the partition serves. */
    public long getAppliedTs() {
        return appliedTs;
    }

    long getMutationCount() {
        return mutationCount;
    }

    void setAppliedTs(long appliedTs) {
        this.appliedTs = appliedTs;
    }

    /** Returns true if no task has the backlog. The caller's task then has it until {@link #clearScheduled}. */
    boolean trySetScheduled() {
        return isScheduled.compareAndSet(false, true);
    }

    void clearScheduled() {
        isScheduled.set(false);
    }

    /** After an exception, the call can be repeated. */
    void appendRequest(List<Mutation> request, Path directory) throws IOException {
        if (files.isEmpty() || files.getLast().isFrozen()) {
            Path path = Files.createDirectories(directory).resolve(PartitionState.createSourceName() + ".backlog");
            files.add(new MutationFile(path, request));
        } else {
            files.getLast().appendRequest(request);
        }
        updateMutationCount();
    }

    boolean isEmpty() {
        return files.isEmpty();
    }

    MutationFile getFirstFile() {
        return files.getFirst();
    }

    void removeFirstFile() {
        files.removeFirst().deleteFile();
        updateMutationCount();
    }

    /** Returns the timestamp through which no request waits here. */
    long getInstalledTs() {
        return files.isEmpty() ? Long.MAX_VALUE : files.getFirst().getFirstTs() - 1;
    }

    void deleteFiles() {
        files.forEach(MutationFile::deleteFile);
    }

    private void updateMutationCount() {
        mutationCount = files.stream().mapToLong(MutationFile::getMutationCount).sum();
    }
}
