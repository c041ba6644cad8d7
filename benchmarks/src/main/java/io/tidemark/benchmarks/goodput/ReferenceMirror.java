package io.tidemark.benchmarks.goodput;

import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.Timing;
import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.Analyzer;
import io.tidemark.client.ChangesResponse;
import io.tidemark.client.Document;
import io.tidemark.client.GetRequest;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.reference.ReferenceAnalyzer;
import io.tidemark.verifier.reference.ReferenceCollection;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a reference copy of every collection from the writes that the benchmark sent. */
public final class ReferenceMirror implements ReplayListener {
    private static final int PAGE_SIZE = 1000;
    private static final int READ_PARALLELISM = 4;
    private static final Duration FEED_TIMEOUT = Duration.ofMinutes(2);
    /** Five times the staleness that a later answer may have. */
    private static final long HISTORY_MICROS = 10_000_000;

    private record CommittedWrite(String collection, long commitTs, WriteRequest request) {}

    /** Null for a peer, which has neither snapshots nor a change feed. */
    private final @Nullable TidemarkClient client;

    private final @Nullable Analyzer analyzer;
    private final Map<String, ReferenceCollection> collections = new ConcurrentHashMap<>();
    private final Queue<CommittedWrite> unappliedWrites = new ConcurrentLinkedQueue<>();

    /** The commit timestamps of the writes that {@link #applyAcknowledgedWrites} has applied since the last settlement. */
    private final Set<Long> appliedTimestamps = ConcurrentHashMap.newKeySet();

    /** A settlement must find each acknowledged write in {@link #unappliedWrites} or in {@link #appliedTimestamps}. */
    private final ReadWriteLock settlementLock = new ReentrantReadWriteLock();

    /** For each collection with writes of unknown outcome, their highest commit_deadline_ts. */
    private final Map<String, Long> commitDeadlines = new ConcurrentHashMap<>();

    /** The writes that {@link #copyChanges} has read, and for each collection the timestamp through which it has read. */
    private final Queue<CommittedWrite> feedWrites = new ConcurrentLinkedQueue<>();

    private final Map<String, Long> feedTimestamps = new ConcurrentHashMap<>();
    /** The reference holds every write up to this timestamp. */
    private long completeTs;

    public ReferenceMirror(TidemarkClient client) {
        this(client, Analyzer.STANDARD);
    }

    /** @param analyzer that of every collection, or null to ask the cluster for each one's */
    public ReferenceMirror(TidemarkClient client, @Nullable Analyzer analyzer) {
        this.analyzer = analyzer;
        this.client = client;
        completeTs = client.getStatus().watermarkTs();
    }

    private ReferenceMirror() {
        client = null;
        analyzer = Analyzer.STANDARD;
    }

    /** Returns a mirror of acknowledged writes only, which is enough to measure recall but not to check answers. */
    public static ReferenceMirror createForPeer() {
        return new ReferenceMirror();
    }

    boolean isForPeer() {
        return client == null;
    }

    private TidemarkClient getClient() {
        return Objects.requireNonNull(client, "a peer's mirror has no client");
    }

    public ReferenceCollection getCollection(String collection) {
        return collections.computeIfAbsent(
                collection,
                _ -> new ReferenceCollection(
                        analyzer == null
                                ? ReferenceAnalyzer.fromSettings(
                                        getClient().getCollection(collection).toSettings())
                                : ReferenceAnalyzer.selectLatest(analyzer),
                        Map.of()));
    }

    @Override
    public void onWriteCommitted(String collection, WriteRequest request, long commitTs, Timing timing) {
        unappliedWrites.add(new CommittedWrite(collection, commitTs, request));
    }

    @Override
    public void onWriteFailed(String collection, TidemarkClientException failure, Timing timing) {
        if (failure.isOutcomeUnknown()) {
            commitDeadlines.merge(
                    collection, Objects.requireNonNullElse(failure.getError().commitDeadlineTs(), 0L), Math::max);
        }
    }

    /** Applies the recorded writes. No write may be in flight. The change feed settles those of unknown outcome. */
    public void applyRecordedWrites() {
        settlementLock.writeLock().lock();
        try {
            if (!isForPeer()) {
                settleUnknownWrites();
            }
            applyQueuedWrites();
        } finally {
            settlementLock.writeLock().unlock();
        }
    }

    /** Applies the writes that are acknowledged so far. Many threads may call it, also while writes are in flight. */
    public void applyAcknowledgedWrites() {
        while (hasUnappliedWrites()) {
            settlementLock.readLock().lock();
            try {
                CommittedWrite write = unappliedWrites.poll();
                if (write != null) {
                    appliedTimestamps.add(write.commitTs());
                    getCollection(write.collection()).applyWrite(write.commitTs(), write.request());
                }
            } finally {
                settlementLock.readLock().unlock();
            }
        }
    }

    public boolean hasUnappliedWrites() {
        return !unappliedWrites.isEmpty();
    }

    private void applyQueuedWrites() {
        // Each request is released once it is applied, or a large load would be on the heap twice.
        LongStream.range(0, unappliedWrites.size())
                .parallel()
                .mapToObj(_ -> unappliedWrites.remove())
                .forEach(write -> getCollection(write.collection()).applyWrite(write.commitTs(), write.request()));
    }

    /** Bounds the heap of a long series of trials. Call it when every sample has been checked. */
    void discardHistory() {
        if (!isForPeer()) {
            collections.values().parallelStream()
                    .forEach(collection -> collection.discardHistory(completeTs - HISTORY_MICROS));
        }
    }

    private void settleUnknownWrites() {
        long watermarkTs = getClient().getStatus().watermarkTs();
        Set<Long> acknowledged =
                unappliedWrites.stream().map(CommittedWrite::commitTs).collect(Collectors.toCollection(HashSet::new));
        acknowledged.addAll(appliedTimestamps);
        appliedTimestamps.clear();
        long endTs = LongStream.concat(
                        LongStream.of(watermarkTs),
                        Stream.concat(acknowledged.stream(), commitDeadlines.values().stream())
                                .mapToLong(Long::longValue))
                .max()
                .orElseThrow();
        commitDeadlines.keySet().forEach(collection -> copyChanges(collection, endTs));
        feedWrites.stream()
                .filter(write -> !acknowledged.contains(write.commitTs()))
                .forEach(unappliedWrites::add);
        feedWrites.clear();
        feedTimestamps.clear();
        commitDeadlines.clear();
        completeTs = endTs;
    }

    /** Starts from the documents that an earlier run of {@code workload} left in the cluster. */
    public void copyClusterDocuments(Workload workload) {
        Map<String, Set<String>> idsByCollection = new HashMap<>();
        NdjsonReader.forEachRecord(
                workload.getLoadFile(),
                Workload.LoadLine.class,
                line -> idsByCollection
                        .computeIfAbsent(line.collection(), _ -> new HashSet<>())
                        .add(line.id()));
        NdjsonReader.forEachRecord(
                workload.getWritesFile(),
                Workload.WriteLine.class,
                line -> idsByCollection
                        .computeIfAbsent(line.collection(), _ -> new HashSet<>())
                        .addAll(line.listIds()));
        try (BoundedExecutor executor = new BoundedExecutor(READ_PARALLELISM)) {
            idsByCollection.forEach((collection, ids) -> ids.stream()
                    .gather(Gatherers.windowFixed(PAGE_SIZE))
                    .forEach(batch -> executor.submitTask(() -> copyDocuments(collection, batch))));
        }
    }

    private void copyDocuments(String collection, List<String> ids) {
        for (StoredDocument stored : getClient()
                .getDocuments(collection, GetRequest.of(ids).withMinTs(completeTs))
                .documents()) {
            Document document = new Document(stored.id(), stored.text(), stored.attributes());
            unappliedWrites.add(
                    new CommittedWrite(collection, stored.commitTs(), WriteRequest.ofUpserts(List.of(document))));
        }
    }

    /** Reads the change feed through {@code endTs}. A run that outlasts {@code log_retention} calls it periodically, on one thread. */
    public void copyChanges(String collection, long endTs) {
        long deadlineNanos = System.nanoTime() + FEED_TIMEOUT.toNanos();
        for (long afterTs = feedTimestamps.getOrDefault(collection, completeTs); afterTs < endTs; ) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException(
                        "the change feed of " + collection + " stopped at " + afterTs + ", before " + endTs);
            }
            ChangesResponse page = getClient().getChanges(collection, afterTs, PAGE_SIZE);
            for (ChangesResponse.Change change : page.changes()) {
                feedWrites.add(new CommittedWrite(
                        collection, change.commitTs(), new WriteRequest(change.upserts(), change.deletes())));
            }
            if (page.changes().isEmpty() && page.throughTs() < endTs) {
                Replayer.waitUntil(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(100));
            }
            afterTs = page.throughTs();
            feedTimestamps.put(collection, afterTs);
        }
    }
}
