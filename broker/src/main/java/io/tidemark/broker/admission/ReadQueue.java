package io.tidemark.broker.admission;

import io.tidemark.broker.admission.ReadTicket.State;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * A broker's queue of reads. A read runs when the {@link ReadLimit} of its class has room, and either the shared limit has room or
 * the class has less than an equal share of it. See {@code journal/load-rule.md}. Not thread-safe.
 */
final class ReadQueue {
    static final int MIN_CLASS_LIMIT = 16;
    private static final int MIN_SATURATED_SHARED_LIMIT = 48;

    /** At a low rate, the reads that wait for a stalled reader must not fill the shared limit. */
    static final int MIN_SHARED_LIMIT = 256;

    /** A read that is refused after a shorter wait had little time, and proves no overload. */
    private static final long MIN_OVERLOAD_WAIT_NANOS = Duration.ofMillis(450).toNanos();

    /** One full {@code /v1/batch} request. An idle broker does not know the capacity, so it lets this many late reads wait. */
    private static final int MAX_UNCHECKED_LATE_READ_COUNT = 256;

    /** Running and waiting reads. A class may have as many as remain free. */
    private static final int MAX_READ_COUNT = 12_288;

    /** A class is forgotten after this long without a read, and its writes are limited for this long after a refusal. */
    private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    private final LongSupplier networkNanos;
    private final ReadGroup allReads;
    private final Map<ReadClass, ClassReads> classes = new HashMap<>();

    /** The classes that wait only for the shared limit. Slow reads run longer, so the order is fair by cost. */
    private final NavigableSet<ClassReads> readyClasses =
            new TreeSet<>(Comparator.<ClassReads>comparingInt(reads -> reads.runningCount)
                    .thenComparingLong(reads -> reads.waiting.getFirst().sequenceNumber));

    private int runningClassCount;
    private long nextSequenceNumber;
    private long lastSweepNanos;

    /** Its counts and reads change only while it is not in {@link #readyClasses}. */
    private static final class ClassReads extends ReadGroup {
        final SequencedSet<ReadTicket> waiting = new LinkedHashSet<>();
        long lastReadNanos;

        ClassReads(long nowNanos) {
            super(new ReadLimit(MIN_CLASS_LIMIT, MIN_CLASS_LIMIT, nowNanos), nowNanos);
        }
    }

    enum WriteDecision {
        UNLIMITED,
        /** The caller must call {@link ReadQueue#finishWrite}. */
        STARTED,
        REFUSED
    }

    /** @param networkNanos returns the time that a read spends in the network */
    ReadQueue(LongSupplier networkNanos, long nowNanos) {
        this.networkNanos = networkNanos;
        allReads = new ReadGroup(new ReadLimit(MIN_SATURATED_SHARED_LIMIT, MIN_SHARED_LIMIT, nowNanos), nowNanos);
        lastSweepNanos = nowNanos;
    }

    int getRunningCount() {
        return allReads.runningCount;
    }

    int getWaitingCount() {
        return allReads.waitingCount;
    }

    /** Returns the lowest limit for which a read waits, or else the shared limit. */
    int findLowestLimit() {
        return classes.values().stream()
                .filter(reads -> reads.waitingCount > 0)
                .mapToInt(reads -> reads.limit.getSize())
                .reduce(allReads.limit.getSize(), Math::min);
    }

    /** Starts, queues or refuses the read. */
    void offerRead(ReadTicket ticket, long nowNanos) {
        ClassReads reads = classes.computeIfAbsent(ticket.readClass, _ -> new ClassReads(nowNanos));
        reads.lastReadNanos = nowNanos;
        removeIdleClasses(nowNanos);
        if (!ticket.hasWaitedForOutage) {
            reads.limit.recordArrival(networkNanos.getAsLong(), nowNanos);
            allReads.limit.recordArrival(networkNanos.getAsLong(), nowNanos);
        }
        startWaitingReads(reads, nowNanos);
        if (reads.runningCount + reads.waitingCount >= MAX_READ_COUNT - allReads.runningCount - allReads.waitingCount) {
            ticket.state = State.REFUSED;
            recordRefusal(reads, nowNanos);
        } else if (hasRoom(reads)) {
            startRead(reads, ticket, nowNanos);
        } else if (ticket.isLate()
                && reads.waitingCount > MAX_UNCHECKED_LATE_READ_COUNT
                && allReads.isBacklogLongerThan(ticket.maxWaitNanos)) {
            // The end of an outage releases its reads at once, which is no reason to shed later ones.
            ticket.state = State.REFUSED;
        } else {
            queueRead(reads, ticket, nowNanos);
        }
    }

    private void queueRead(ClassReads reads, ReadTicket ticket, long nowNanos) {
        ReadGroup bottleneck = findBottleneck(reads);
        if (bottleneck.hasExcessBacklog(ticket.deadline.getTimeoutNanos() / 2, nowNanos)) {
            recordRefusal(reads, nowNanos);
        }
        boolean isShedding = bottleneck.isShedding(nowNanos);
        ticket.timeoutNanos = ticket.computeTimeoutNanos(isShedding);
        ticket.sequenceNumber = ++nextSequenceNumber * (isShedding ? -1 : 1);
        detachClass(reads);
        reads.waiting.add(ticket);
        reads.addWaitingRead(ticket, nowNanos);
        allReads.addWaitingRead(ticket, nowNanos);
        attachClass(reads);
    }

    /** Refuses a read that still waits at its {@link ReadTicket#timeoutNanos}, or extends that time if the shedding has ended. */
    void checkTimeout(ReadTicket ticket, long nowNanos) {
        if (!ticket.isWaiting()) {
            return;
        }
        ClassReads reads = getReads(ticket.readClass);
        boolean isShedding = findBottleneck(reads).isShedding(nowNanos);
        long timeoutNanos = ticket.computeTimeoutNanos(isShedding);
        if (timeoutNanos - ticket.timeoutNanos > 0) {
            ticket.timeoutNanos = timeoutNanos;
            return;
        }
        refuseWaitingRead(reads, ticket);
        if (isShedding || ticket.maxWaitNanos >= MIN_OVERLOAD_WAIT_NANOS) {
            recordRefusal(reads, nowNanos);
        }
    }

    /** Ends a running read, and starts the waiting ones that now fit. A read that missed its deadline is no completion. */
    void finishRead(ReadTicket ticket, long nowNanos) {
        if (ticket.state != State.RUNNING) {
            return;
        }
        ticket.state = State.FINISHED;
        ClassReads reads = getReads(ticket.readClass);
        if (nowNanos - ticket.deadline.getExpiryNanos() < 0) {
            reads.limit.recordCompletion(nowNanos - ticket.startNanos, nowNanos);
            allReads.limit.recordCompletion(nowNanos - ticket.startNanos, nowNanos);
        }
        detachClass(reads);
        runningClassCount -= --reads.runningCount == 0 ? 1 : 0;
        allReads.runningCount--;
        startWaitingReads(reads, nowNanos);
    }

    /** Readers apply writes before they search, so unlimited writes would take the capacity that the refused reads leave. */
    WriteDecision offerWrite(long collectionId, long nowNanos) {
        ClassReads reads = classes.get(new ReadClass(collectionId, /* isExpensive= */ false));
        if (reads == null || nowNanos - reads.lastRefusalNanos >= IDLE_TIMEOUT_NANOS) {
            return WriteDecision.UNLIMITED;
        }
        if (!reads.hasRoomForWrite() || !allReads.hasRoomForWrite()) {
            return WriteDecision.REFUSED;
        }
        reads.writeCount++;
        allReads.writeCount++;
        return WriteDecision.STARTED;
    }

    void finishWrite(long collectionId) {
        getReads(new ReadClass(collectionId, /* isExpensive= */ false)).writeCount--;
        allReads.writeCount--;
    }

    /** The equal share protects a class from others whose reads are blocked, and so overfill the shared limit. */
    private boolean hasRoom(ClassReads reads) {
        int classCount = runningClassCount + (reads.runningCount == 0 ? 1 : 0);
        return !reads.isFull()
                && (!allReads.isFull() || (reads.runningCount + 1) * classCount <= allReads.limit.getSize());
    }

    private ReadGroup findBottleneck(ClassReads reads) {
        return reads.isFull() ? reads : allReads;
    }

    private void startWaitingReads(ClassReads changed, long nowNanos) {
        detachClass(changed);
        attachClass(changed);
        while (!readyClasses.isEmpty() && hasRoom(readyClasses.getFirst())) {
            ClassReads reads = readyClasses.getFirst();
            // Some of the waiting reads will be refused anyway, and the newest has the lowest latency.
            ReadTicket ticket = reads.isShedding(nowNanos) ? reads.waiting.getLast() : reads.waiting.getFirst();
            removeWaitingRead(reads, ticket);
            startRead(reads, ticket, nowNanos);
            attachClass(reads);
            ticket.stateListener.run();
        }
    }

    private void startRead(ClassReads reads, ReadTicket ticket, long nowNanos) {
        runningClassCount += reads.runningCount++ == 0 ? 1 : 0;
        allReads.runningCount++;
        ticket.startNanos = nowNanos;
        ticket.state = State.RUNNING;
    }

    /** Starts or continues the shedding. Its start refuses the backlog, which would be answered late in place of newer reads. */
    private void recordRefusal(ClassReads reads, long nowNanos) {
        ReadGroup bottleneck = findBottleneck(reads);
        if (!bottleneck.isShedding(nowNanos)) {
            for (ClassReads affected : reads.isFull() ? List.of(reads) : List.copyOf(readyClasses)) {
                List.copyOf(affected.waiting).stream()
                        .filter(ticket -> nowNanos - ticket.computeTimeoutNanos(/* isShedding= */ true) >= 0)
                        .forEach(ticket -> refuseWaitingRead(affected, ticket));
                affected.waiting.forEach(ReadQueue::shortenWait);
            }
        }
        bottleneck.lastRefusalNanos = nowNanos;
        reads.lastRefusalNanos = nowNanos;
    }

    private static void shortenWait(ReadTicket ticket) {
        ticket.timeoutNanos = ticket.computeTimeoutNanos(/* isShedding= */ true);
        ticket.stateListener.run();
    }

    private void refuseWaitingRead(ClassReads reads, ReadTicket ticket) {
        removeWaitingRead(reads, ticket);
        attachClass(reads);
        ticket.state = State.REFUSED;
        ticket.stateListener.run();
    }

    /** Leaves the class detached. */
    private void removeWaitingRead(ClassReads reads, ReadTicket ticket) {
        detachClass(reads);
        reads.waiting.remove(ticket);
        reads.removeWaitingRead(ticket);
        allReads.removeWaitingRead(ticket);
    }

    private void removeIdleClasses(long nowNanos) {
        if (nowNanos - lastSweepNanos >= IDLE_TIMEOUT_NANOS) {
            lastSweepNanos = nowNanos;
            classes.values()
                    .removeIf(reads -> nowNanos - reads.lastReadNanos >= IDLE_TIMEOUT_NANOS
                            && reads.waitingCount + reads.runningCount + reads.writeCount == 0);
        }
    }

    private ClassReads getReads(ReadClass readClass) {
        return Objects.requireNonNull(classes.get(readClass));
    }

    private void detachClass(ClassReads reads) {
        if (reads.waitingCount > 0) {
            readyClasses.remove(reads);
        }
    }

    private void attachClass(ClassReads reads) {
        if (reads.waitingCount > 0 && !reads.isFull()) {
            readyClasses.add(reads);
        }
    }
}
