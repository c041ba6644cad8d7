package io.tidemark.index.partition;

import com.google.common.collect.Iterables;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.segment.DocumentKey;
import io.tidemark.index.segment.HeadSource;
import io.tidemark.index.segment.ResolvedMutation;
import io.tidemark.index.segment.RowSource;
import io.tidemark.index.segment.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The current sources and the applied timestamp. Its monitor is the writer lock: it is held to append mutations and to
 * swap the list, and for no file I/O but that of a backlog's queue. Readers do not take it.
 */
final class PartitionState {
    /** Unique in the process, so that a closed partition's merge cannot overwrite a file of its successor. */
    private static final AtomicLong NEXT_SOURCE_ID = new AtomicLong();

    /** 1 MiB with the default head: text of distinct tokens takes up to 32 times its size there. */
    private static final int REQUEST_BYTES_PER_HEAD_OPERATION = 1024;

    /** 256 KiB with the default head. One document of distinct tokens above this can take 100 ms, and fill a head. */
    private static final int DOCUMENT_BYTES_PER_HEAD_OPERATION = 256;
    /** 256 KiB with the default head, which is copied in a few milliseconds. */
    private static final int COPIED_BYTES_PER_HEAD_OPERATION = 256;

    private static final int PREFETCH_KEY_COUNT = 32;

    /** A large head's multiple of the options' size. Beyond it, queries lose what seals gain; see journal/cost-of-a-change.md. */
    private static final int LARGE_HEAD_FACTOR = 8;

    private final Path runDirectory;
    private final PartitionOptions options;

    /** By collection id. A backlog is added before {@link #appliedTs} passes its first request. */
    private final Map<Long, CollectionBacklog> backlogs = new ConcurrentHashMap<>();

    private volatile SourceList sources;
    private volatile long appliedTs;
    private volatile boolean isClosed;
    private volatile int largeHeadOperationLimit;
    private volatile boolean isBulkLoading;
    /** The last head, unless that one is frozen. */
    private @Nullable HeadSource activeHead;
    /** No head that starts below this timestamp may grow past it. */
    private long boundaryTs;
    /** The {@code commit_ts} of the request that is being appended, or 0. It stays set after an exception. */
    private long partialRequestTs;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    PartitionState(Path runDirectory, PartitionOptions options) {
        this.runDirectory = runDirectory;
        this.options = options;
        sources = new SourceList(0, List.of(), List.of(), List.of(), options.unmapExecutor());
    }

    static String createSourceName() {
        return "run-" + NEXT_SOURCE_ID.getAndIncrement();
    }

    long getAppliedTs() {
        return appliedTs;
    }

    long getAppliedTs(long collectionId) {
        long partitionTs = appliedTs;
        CollectionBacklog backlog = backlogs.get(collectionId);
        return backlog == null ? partitionTs : Math.min(partitionTs, backlog.getAppliedTs());
    }

    Collection<CollectionBacklog> getBacklogs() {
        return backlogs.values();
    }

    /** Returns the timestamp through which the sources have every operation of every collection. */
    synchronized long getInstalledTs() {
        return Math.max(
                sources.flushedTs,
                backlogs.values().stream()
                        .mapToLong(CollectionBacklog::getInstalledTs)
                        .reduce(appliedTs, Math::min));
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Returns the current list without a reference, so only the metadata of its segments may be read. */
    SourceList peekSources() {
        return sources;
    }

    /** Returns the current list, which the caller closes. It has everything that was applied before this call. */
    SourceList acquireSources() {
        while (true) {
            SourceList current = sources;
            checkOpen();
            if (current.tryRetain()) {
                return current;
            }
        }
    }

    /**
     * Applies mutations from index {@code start} until a head is frozen, and returns the next index. At the end of the list,
     * it advances the applied timestamp to {@code throughTs}. A large request, any of {@code deferredCollectionIds}, and
     * all that follow one of those in its collection, go to a backlog instead.
     */
    synchronized int applyMutations(
            List<Mutation> mutations, int start, long throughTs, Set<Long> deferredCollectionIds) throws IOException {
        checkWritable();
        for (int index = start, end; index < mutations.size(); index = end) {
            end = findRequestEnd(mutations, index);
            long commitTs = mutations.get(index).commitTs();
            if (commitTs <= appliedTs) {
                continue;
            }
            long collectionId = mutations.get(index).collectionId();
            if (backlogs.containsKey(collectionId)
                    || deferredCollectionIds.contains(collectionId)
                    || isLargeRequest(mutations.subList(index, end))) {
                deferRequest(mutations.subList(index, end));
                continue;
            }
            HeadSource head = activeHead;
            if (head != null && (isFull(head) || (head.getAfterTs() < boundaryTs && commitTs > boundaryTs))) {
                activeHead = null;
                appliedTs = commitTs - 1;
                return index;
            }
            partialRequestTs = commitTs;
            for (int position = index; position < end; position += PREFETCH_KEY_COUNT) {
                applyBatch(mutations.subList(position, Math.min(end, position + PREFETCH_KEY_COUNT)));
            }
            partialRequestTs = 0;
        }
        appliedTs = Math.max(appliedTs, throughTs);
        return mutations.size();
    }

    private void deferRequest(List<Mutation> request) throws IOException {
        Mutation first = request.getFirst();
        // After a failed append, the repeated call skips exactly the earlier requests.
        appliedTs = first.commitTs() - 1;
        CollectionBacklog backlog = backlogs.get(first.collectionId());
        if (backlog == null) {
            backlog = new CollectionBacklog(first.collectionId(), appliedTs);
        }
        backlog.appendRequest(request, runDirectory);
        backlogs.put(first.collectionId(), backlog);
    }

    /** Returns the backlog's first file, or null. Every head that has an operation before its last one is then frozen. */
    synchronized @Nullable MutationFile freezeBacklogFile(CollectionBacklog backlog) {
        checkOpen();
        if (backlog.isEmpty()) {
            return null;
        }
        activeHead = null;
        backlog.getFirstFile().freezeFile();
        return backlog.getFirstFile();
    }

    /** Serves the backlog's installed runs. Returns true if requests remain, and otherwise removes the backlog. */
    synchronized boolean advanceBacklog(CollectionBacklog backlog) {
        if (backlog.isEmpty()) {
            backlogs.remove(backlog.getCollectionId());
            return false;
        }
        backlog.setAppliedTs(Math.max(sources.flushedTs, backlog.getInstalledTs()));
        return true;
    }

    /** Returns the index after the last mutation of the write request that has the mutation at {@code start}. */
    private static int findRequestEnd(List<Mutation> mutations, int start) {
        int end = start + 1;
        while (end < mutations.size()
                && mutations.get(end).commitTs() == mutations.get(start).commitTs()) {
            end++;
        }
        return end;
    }

    /** Returns true if the next write request could make a head too large. A head takes only whole requests. */
    private boolean isLargeRequest(List<Mutation> request) {
        long remainingBytes = (long) REQUEST_BYTES_PER_HEAD_OPERATION * options.headOperationLimit();
        for (int index = 0; index < request.size() && remainingBytes >= 0; index++) {
            long workBytes = ResolvedMutation.estimateWorkBytes(request.get(index), index, sources.newestFirst);
            if (workBytes > (long) DOCUMENT_BYTES_PER_HEAD_OPERATION * options.headOperationLimit()) {
                return true;
            }
            remainingBytes -= workBytes;
        }
        return remainingBytes < 0;
    }

    synchronized void addWorkBytes(List<Mutation> mutations, Map<Long, Long> totals) {
        // For each patched key, a bound of what the earlier mutations add to its document. The sources lack that.
        Map<DocumentKey, Long> addedBytes = new HashMap<>();
        for (Mutation mutation : mutations) {
            if (mutation.operation().getIsPatch()) {
                addedBytes.put(ResolvedMutation.createKey(mutation), 0L);
            }
        }
        for (int index = 0; index < mutations.size(); index++) {
            Mutation mutation = mutations.get(index);
            Operation operation = mutation.operation();
            long workBytes = ResolvedMutation.estimateWorkBytes(mutation, index, sources.newestFirst);
            DocumentKey key = addedBytes.isEmpty() ? null : ResolvedMutation.createKey(mutation);
            Long earlierBytes = key == null ? null : addedBytes.get(key);
            if (earlierBytes != null && operation.getIsPatch()) {
                addedBytes.put(key, earlierBytes + operation.getAttributes().size());
                workBytes += earlierBytes;
            } else if (earlierBytes != null) {
                // A conditional upsert may leave the larger document.
                addedBytes.put(key, Math.max(earlierBytes, workBytes));
            }
            totals.merge(mutation.collectionId(), workBytes, Long::sum);
        }
    }

    /** An insert looks up its key in every source, and each lookup would otherwise wait for memory by itself. */
    private void applyBatch(List<Mutation> batch) {
        List<DocumentKey> keys = new ArrayList<>(batch.size());
        for (Mutation mutation : batch) {
            keys.add(ResolvedMutation.createKey(mutation));
        }
        for (RowSource source : sources.newestFirst) {
            prefetchedSum += source.prefetchKeys(keys);
        }
        for (int index = 0; index < batch.size(); index++) {
            applyMutation(batch.get(index), keys.get(index));
        }
    }

    private void applyMutation(Mutation mutation, DocumentKey key) {
        ResolvedMutation resolved = ResolvedMutation.resolveMutation(mutation, key, sources.newestFirst);
        if (resolved == null) {
            return;
        }
        HeadSource head = activeHead == null ? addHead(mutation.commitTs() - 1) : activeHead;
        boolean isEnded = head.appendMutation(resolved);
        List<RowSource> newestFirst = sources.newestFirst;
        for (int index = 1; !isEnded && index < newestFirst.size(); index++) {
            isEnded = newestFirst.get(index).endLiveRow(key, mutation.commitTs());
        }
    }

    private HeadSource addHead(long afterTs) {
        HeadSource head = new HeadSource(createSourceName(), afterTs, options.components());
        List<HeadSource> heads = new ArrayList<>(sources.heads);
        heads.add(head);
        swapSources(sources.flushedTs, sources.segments, sources.runs, heads);
        activeHead = head;
        return head;
    }

    boolean isBulkLoading() {
        return isBulkLoading;
    }

    void setBulkLoading(boolean isBulkLoading) {
        this.isBulkLoading = isBulkLoading;
    }

    void setLargeHeadOperationLimit(int limit) {
        largeHeadOperationLimit = limit;
    }

    private boolean isFull(HeadSource head) {
        int limit = options.headOperationLimit();
        return head.isFull((int) Math.max(limit, Math.min(largeHeadOperationLimit, (long) LARGE_HEAD_FACTOR * limit)));
    }

    /** Call it only between write requests. */
    synchronized void freezeHead() {
        activeHead = null;
    }

    /** Returns the heads that will never be appended to, oldest first. */
    synchronized List<HeadSource> listFrozenHeads() {
        return sources.heads.subList(0, sources.heads.size() - (activeHead == null ? 0 : 1));
    }

    /**
     * Returns true if a head has operations on both sides of {@code flushedTs}; otherwise none will. That head is frozen,
     * unless its later part is small enough for {@link #publishSources} to copy.
     */
    synchronized boolean freezeHeadAt(long flushedTs) {
        if (activeHead != null
                && activeHead.isStraddling(flushedTs)
                && activeHead.estimateBytesAfter(flushedTs)
                        <= (long) COPIED_BYTES_PER_HEAD_OPERATION * options.headOperationLimit()) {
            return true;
        }
        boundaryTs = flushedTs;
        if (activeHead != null && activeHead.isStraddling(flushedTs)) {
            activeHead = null;
        }
        return sources.heads.stream().anyMatch(head -> head.isStraddling(flushedTs));
    }

    /**
     * Publishes new segments and runs, and removes the heads through {@code flushedTs} and those in {@code
     * removedNames}. The applied timestamp advances to their end, which requires that no head remains. A head that
     * straddles {@code flushedTs} is replaced by a copy of its later operations, so no seal may be running then.
     *
     * @param opened those that are not published yet; they have the ends from every newer segment and run
     * @param backlog the one whose first file the new runs replace, or null
     */
    synchronized void publishSources(
            long flushedTs,
            List<Segment> segments,
            List<Segment> runs,
            List<Segment> opened,
            Set<String> removedNames,
            @Nullable CollectionBacklog backlog) {
        checkWritable();
        long throughTs = runs.stream().mapToLong(Segment::getThroughTs).reduce(flushedTs, Math::max);
        long installedTs = getInstalledTs();
        if (flushedTs > installedTs || backlog != null) {
            // Operations that bypassed the heads can have ended rows of the segments and runs that stay.
            List<Segment> newerOpened = new ArrayList<>();
            for (Segment segment : Iterables.concat(runs.reversed(), segments.reversed())) {
                if (opened.contains(segment)) {
                    newerOpened.addFirst(segment);
                } else {
                    segment.resolveEnds(newerOpened, installedTs);
                }
            }
        }
        List<HeadSource> heads = sources.heads.stream()
                .filter(head -> head.getThroughTs() > flushedTs && !removedNames.contains(head.getName()))
                .map(head -> head.isStraddling(flushedTs) ? head.copyOperationsAfter(flushedTs) : head)
                .toList();
        opened.forEach(segment -> segment.resolveEnds(heads, flushedTs));
        activeHead = activeHead == null || heads.isEmpty() ? null : heads.getLast();
        swapSources(flushedTs, segments, runs, heads);
        appliedTs = Math.max(appliedTs, throughTs);
        if (backlog != null) {
            backlog.removeFirstFile();
        }
    }

    synchronized void close() {
        isClosed = true;
        backlogs.values().forEach(CollectionBacklog::deleteFiles);
        activeHead = null;
        swapSources(sources.flushedTs, List.of(), List.of(), List.of());
    }

    private void swapSources(long flushedTs, List<Segment> segments, List<Segment> runs, List<HeadSource> heads) {
        SourceList previous = sources;
        sources = new SourceList(flushedTs, segments, runs, heads, options.unmapExecutor());
        previous.close();
    }

    /** A run with a part of a request would advance the applied timestamp past it, and be restored after a restart. */
    private void checkWritable() {
        checkOpen();
        if (partialRequestTs != 0) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "The partition has applied only a part of the request with commit_ts " + partialRequestTs
                            + ", and must be reloaded");
        }
    }

    private void checkOpen() {
        if (isClosed) {
            throw new TidemarkException(ErrorCode.UNAVAILABLE, "The partition is closed on this reader");
        }
    }
}
