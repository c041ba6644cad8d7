package io.tidemark.broker.admission;

import io.tidemark.broker.admission.ReadTicket.State;
import io.tidemark.query.QueueDelay;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * A broker's queue of reads. A read runs when both its collection's {@link CongestionWindow} and the shared one have room. The first
 * follows the collection's own delay at the readers, and the second the delay that all collections have. Not thread-safe.
 *
 * <p>A burst may wait for half of its timeout. Once a read has waited that long in vain, the queue sheds: it refuses the
 * reads that it would otherwise defer.
 */
final class ReadQueue {
    static final int MIN_COLLECTION_WINDOW = 8;
    static final int MIN_SHARED_WINDOW = 32;

    /** One full {@code /v1/batch} request. */
    private static final int COLLECTION_BURST_SIZE = 256;

    /** A read that is refused after a shorter wait had a short timeout, and proves no overload. */
    private static final long MIN_OVERLOAD_WAIT_NANOS = 10 * QueueDelay.TARGET_NANOS;

    /** Running and waiting reads. A collection may have as many as remain free. */
    private static final int MAX_READ_COUNT = 6_144;

    private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    private final Map<Long, CollectionReads> collections = new HashMap<>();

    /** The collections with a waiting read and room in their own window. Slow reads run longer, so the order is fair by cost. */
    private final NavigableSet<CollectionReads> readyCollections =
            new TreeSet<>(Comparator.<CollectionReads>comparingInt(reads -> reads.window.readCount)
                    .thenComparing(reads -> reads.recent.isEmpty())
                    .thenComparingLong(reads -> reads.sequenceNumber));

    /** The same collections without the priority of recent reads, for a transient backlog of the shared window. */
    private final NavigableSet<CollectionReads> readyCollectionsByAge =
            new TreeSet<>(Comparator.<CollectionReads>comparingInt(reads -> reads.window.readCount)
                    .thenComparingLong(reads -> reads.sequenceNumber));

    private final CongestionWindow sharedWindow;
    private int waitingCount;
    private int runningCollectionCount;
    private long nextSequenceNumber;
    private long lastSweepNanos;
    private volatile long congestionEndNanos;

    /** Change it only while it is not in {@link #readyCollections}. */
    private static final class CollectionReads {
        final CongestionWindow window;
        final SequencedSet<ReadTicket> recent = new LinkedHashSet<>();
        final SequencedSet<ReadTicket> deferred = new LinkedHashSet<>();
        /** That of the read that starts next. */
        long sequenceNumber;

        long lastReadNanos;

        CollectionReads(long nowNanos) {
            window = new CongestionWindow(
                    MIN_COLLECTION_WINDOW, COLLECTION_BURST_SIZE, QueueDelay.TARGET_NANOS / 2, nowNanos);
        }

        int countWaitingReads() {
            return recent.size() + deferred.size();
        }

        /** Only in an overload do the reads that can still be on time go before older ones. */
        SequencedSet<ReadTicket> selectNextReads() {
            boolean isDeferredFirst = !deferred.isEmpty() && window.isBacklogTransient();
            return isDeferredFirst || recent.isEmpty() ? deferred : recent;
        }
    }

    enum WriteDecision {
        UNLIMITED,
        /** The caller must call {@link ReadQueue#finishWrite}. */
        STARTED,
        /** The caller offers the write again later. */
        DEFERRED,
        REFUSED
    }

    ReadQueue(long nowNanos) {
        // Its delay is a sum over a read's rounds.
        sharedWindow =
                new CongestionWindow(MIN_SHARED_WINDOW, CongestionWindow.MAX_SIZE, QueueDelay.TARGET_NANOS, nowNanos);
        congestionEndNanos = nowNanos;
        lastSweepNanos = nowNanos;
    }

    int getRunningCount() {
        return sharedWindow.readCount;
    }

    int getWaitingCount() {
        return waitingCount;
    }

    /** Returns the size of the smallest window. */
    int findLowestLimit() {
        return collections.values().stream()
                .mapToInt(reads -> reads.window.getSize())
                .reduce(sharedWindow.getSize(), Math::min);
    }

    /** Returns false if no request has lately been deferred or refused. Thread-safe. */
    boolean isCongested(long nowNanos) {
        return nowNanos - congestionEndNanos < 0;
    }

    /** Starts, queues or refuses the read. */
    void offerRead(ReadTicket ticket, long nowNanos) {
        CollectionReads reads = collections.computeIfAbsent(ticket.collectionId, _ -> new CollectionReads(nowNanos));
        removeReadyCollection(reads);
        reads.lastReadNanos = nowNanos;
        removeIdleCollections(nowNanos);
        reads.window.expireLimit(nowNanos);
        sharedWindow.expireLimit(nowNanos);
        int freeCount = MAX_READ_COUNT - sharedWindow.readCount - waitingCount;
        if (reads.window.readCount + reads.countWaitingReads() >= freeCount) {
            shedRead(reads, ticket, nowNanos);
        } else if (!reads.window.isFull() && (!sharedWindow.isFull() || hasReservedSlot(reads))) {
            startRead(reads, ticket);
        } else if (isShedding(reads, nowNanos)
                && reads.recent.size() > reads.window.readCount / 2
                && !isBelowShare(reads)) {
            // It would be refused after its wait.
            shedRead(reads, ticket, nowNanos);
        } else {
            ticket.sequenceNumber = ++nextSequenceNumber;
            reads.recent.add(ticket);
            waitingCount++;
        }
        updateCollection(reads);
        startWaitingReads();
    }

    /** Defers or refuses a read that still waits at its {@link ReadTicket#getReviewNanos}. */
    void reviewRead(ReadTicket ticket, long nowNanos) {
        if (!ticket.isWaiting()) {
            return;
        }
        CollectionReads reads = detachCollection(ticket.collectionId);
        boolean wasRecent = reads.recent.remove(ticket);
        boolean isShedding = isShedding(reads, nowNanos);
        if (wasRecent && !isShedding) {
            ticket.state = State.DEFERRED;
            reads.deferred.add(ticket);
            addDeferredCount(reads, 1);
            recordAdmission(reads, /* isPrompt= */ false);
            congestionEndNanos = nowNanos + IDLE_TIMEOUT_NANOS;
        } else {
            addDeferredCount(reads, reads.deferred.remove(ticket) ? -1 : 0);
            waitingCount--;
            ticket.state = State.REFUSED;
            if (isShedding || ticket.expiryNanos - ticket.deferralNanos >= MIN_OVERLOAD_WAIT_NANOS) {
                shedRead(reads, ticket, nowNanos);
            }
        }
        updateCollection(reads);
    }

    /** Ends a running read, and starts the waiting ones that now fit. */
    void finishRead(ReadTicket ticket, ReadDelays delays, long nowNanos) {
        if (ticket.state != State.RUNNING) {
            return;
        }
        ticket.state = State.FINISHED;
        CollectionReads reads = detachCollection(ticket.collectionId);
        reads.window.recordDelay(delays.getCollectionNanos(), nowNanos);
        sharedWindow.recordDelay(delays.getSharedNanos(), nowNanos);
        if (--reads.window.readCount == 0) {
            runningCollectionCount--;
        }
        sharedWindow.readCount--;
        updateCollection(reads);
        startWaitingReads();
        while (reads.countWaitingReads() > 0 && hasReservedSlot(reads)) {
            startNextRead(reads);
        }
    }

    /**
     * Returns true if another read keeps the collection within its minimum window and an equal share of the shared one. Other
     * collections' reads can overfill that for seconds after it shrinks, because they keep their permits while they wait for memory.
     */
    private boolean hasReservedSlot(CollectionReads reads) {
        int readCount = reads.window.readCount;
        int collectionCount = runningCollectionCount + (readCount == 0 ? 1 : 0);
        return readCount < MIN_COLLECTION_WINDOW && (readCount + 1) * collectionCount <= sharedWindow.getSize();
    }

    private void startWaitingReads() {
        while (!sharedWindow.isFull() && !readyCollections.isEmpty()) {
            startNextRead((sharedWindow.isBacklogTransient() ? readyCollectionsByAge : readyCollections).getFirst());
        }
    }

    private void startNextRead(CollectionReads reads) {
        removeReadyCollection(reads);
        ReadTicket started = reads.selectNextReads().removeFirst();
        waitingCount--;
        addDeferredCount(reads, started.state == State.DEFERRED ? -1 : 0);
        startRead(reads, started);
        updateCollection(reads);
        started.stateListener.run();
    }

    /**
     * Readers apply writes before they search, so unlimited writes would take the capacity that the refused reads leave. Writes
     * over the limit wait while the collection has a backlog of reads, and are refused once its reads are.
     */
    WriteDecision offerWrite(long collectionId, boolean wasDeferred, long nowNanos) {
        CollectionReads reads = collections.get(collectionId);
        if (reads == null
                || !(reads.window.isShedding(nowNanos)
                        || reads.deferred.size() > Math.min(reads.window.getSize(), sharedWindow.getSize()))) {
            return WriteDecision.UNLIMITED;
        }
        if (!wasDeferred && reads.window.hasRoomForWrite(nowNanos) && sharedWindow.hasRoomForWrite(nowNanos)) {
            reads.window.writeCount++;
            sharedWindow.writeCount++;
            return WriteDecision.STARTED;
        }
        if (!reads.window.isShedding(nowNanos)) {
            return WriteDecision.DEFERRED;
        }
        recordRefusal(reads.window, nowNanos);
        return WriteDecision.REFUSED;
    }

    void finishWrite(long collectionId) {
        CollectionReads reads = detachCollection(collectionId);
        reads.window.writeCount--;
        sharedWindow.writeCount--;
        updateCollection(reads);
    }

    private boolean isShedding(CollectionReads reads, long nowNanos) {
        return reads.window.isShedding(nowNanos) || sharedWindow.isShedding(nowNanos);
    }

    /** Returns true if the collection has fewer reads than the running collections' mean, so its next read goes before theirs. */
    private boolean isBelowShare(CollectionReads reads) {
        int readCount = reads.window.readCount + reads.recent.size();
        return !reads.window.isFull() && readCount * runningCollectionCount < sharedWindow.readCount;
    }

    private void startRead(CollectionReads reads, ReadTicket ticket) {
        if (reads.window.readCount++ == 0) {
            runningCollectionCount++;
        }
        sharedWindow.readCount++;
        recordAdmission(reads, /* isPrompt= */ true);
        ticket.state = State.RUNNING;
    }

    private void addDeferredCount(CollectionReads reads, int change) {
        reads.window.addDeferredCount(change);
        sharedWindow.addDeferredCount(change);
    }

    private void recordAdmission(CollectionReads reads, boolean isPrompt) {
        reads.window.recordAdmission(isPrompt);
        sharedWindow.recordAdmission(isPrompt);
    }

    private void shedRead(CollectionReads reads, ReadTicket ticket, long nowNanos) {
        ticket.state = State.REFUSED;
        recordAdmission(reads, /* isPrompt= */ false);
        recordRefusal(reads.window, nowNanos);
        if (sharedWindow.isFull() && !reads.window.isFull()) {
            recordRefusal(sharedWindow, nowNanos);
        }
        // Each of these would be answered late, in place of a read that can be on time.
        while (!reads.deferred.isEmpty()) {
            ReadTicket deferred = reads.deferred.removeFirst();
            waitingCount--;
            addDeferredCount(reads, -1);
            deferred.state = State.REFUSED;
            deferred.stateListener.run();
        }
    }

    private void recordRefusal(CongestionWindow window, long nowNanos) {
        window.recordRefusal(nowNanos);
        congestionEndNanos = window.getSheddingEndNanos();
    }

    private void removeIdleCollections(long nowNanos) {
        if (nowNanos - lastSweepNanos >= IDLE_TIMEOUT_NANOS) {
            lastSweepNanos = nowNanos;
            collections
                    .values()
                    .removeIf(reads -> nowNanos - reads.lastReadNanos >= IDLE_TIMEOUT_NANOS
                            && reads.countWaitingReads() + reads.window.readCount + reads.window.writeCount == 0);
        }
    }

    /** The caller passes the result to {@link #updateCollection}. */
    private CollectionReads detachCollection(long collectionId) {
        CollectionReads reads = Objects.requireNonNull(collections.get(collectionId));
        removeReadyCollection(reads);
        return reads;
    }

    private void removeReadyCollection(CollectionReads reads) {
        readyCollections.remove(reads);
        readyCollectionsByAge.remove(reads);
    }

    private void updateCollection(CollectionReads reads) {
        if (reads.countWaitingReads() > 0 && !reads.window.isFull()) {
            reads.sequenceNumber = reads.selectNextReads().getFirst().sequenceNumber;
            readyCollections.add(reads);
            readyCollectionsByAge.add(reads);
        }
    }
}
