package io.tidemark.reader.schedule;

import io.tidemark.query.QueueDelay;
import io.tidemark.reader.rpc.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A reader's queue: start-time fair queueing between {@link CallFlow flows}, by measured thread time. Not thread-safe.
 *
 * <p>A turn reserves a core for one quantum. After that another flow may start beside it, and the operating system preempts the
 * long call. No call waits for a batch to fill: a batch is what has arrived during the flow's previous turn.
 */
final class FairCallQueue {
    static final long NO_WORK = Long.MAX_VALUE;

    /** About one time slice of the operating system. */
    static final long QUANTUM_NANOS = Duration.ofMillis(4).toNanos();

    /** The searches of a vector batch finish together, so the batch stays below the target delay. */
    private static final long MAX_SCAN_NANOS = QueueDelay.TARGET_NANOS - QUANTUM_NANOS;

    /** Smaller batches raise the cost of a search, which would make the next batch smaller still. */
    private static final int MIN_SCAN_LIMIT = 16;

    private static final int MAX_SKIPPED_CALL_COUNT = 256;
    private static final int MAX_IDLE_FLOW_COUNT = 4_096;
    private static final int HEAP_BYTES_PER_CALL = 1 << 10;
    private static final int HEAP_BYTES_PER_REQUEST_BYTE = 8;

    private final int coreCount;
    private final int maxBatchSize;
    private final Map<CallFlow.Key, CallFlow> activeFlows = new HashMap<>();

    /** Kept for their measured cost and virtual time, oldest first. */
    private final SequencedMap<CallFlow.Key, CallFlow> idleFlows = new LinkedHashMap<>();

    /** The flows that have queued calls. */
    private final NavigableSet<CallFlow> readyFlows =
            new TreeSet<>(Comparator.<CallFlow>comparingLong(flow -> flow.virtualNanos)
                    .thenComparingLong(flow -> flow.sequenceNumber));

    private final List<Turn> runningTurns = new ArrayList<>();

    /** The wait of flows within their share. It grows only if many collections together overload the reader. */
    private final QueueDelay sharedDelay;

    private long freeHeapBytes;
    private long virtualNanos;
    private long nextSequenceNumber;

    FairCallQueue(int coreCount, int maxBatchSize, long maxHeapBytes, long nowNanos) {
        this.coreCount = coreCount;
        this.maxBatchSize = maxBatchSize;
        freeHeapBytes = maxHeapBytes;
        sharedDelay = new QueueDelay(nowNanos);
    }

    /** Long calls get at most {@code coreCount + 1} threads. Of the others, 3 are for calls that turn out to be long. */
    int getThreadCount() {
        return 2 * coreCount + 4;
    }

    /** Returns false if the call's flow would hold more memory than remains for all others. */
    boolean offerCall(Call call, long nowNanos) {
        CallFlow flow = activateFlow(CallFlow.Key.fromCall(call), nowNanos);
        long heapBytes = HEAP_BYTES_PER_CALL
                + (long) HEAP_BYTES_PER_REQUEST_BYTE * call.getRequest().getSerializedSize();
        if (flow.heapBytes >= freeHeapBytes) {
            retireIdleFlow(flow);
            return false;
        }
        flow.heapBytes += heapBytes;
        freeHeapBytes -= heapBytes;
        boolean wasIdle = flow.isIdle();
        CallFlow.Entry entry = new CallFlow.Entry(call, nowNanos, heapBytes);
        if (call.getRequest().getMaxResponseBytes() == Integer.MAX_VALUE) {
            // It has already waited once, with a size limit, and holds a broker's permit that other collections need.
            flow.entries.addFirst(entry);
        } else {
            flow.entries.addLast(entry);
        }
        if (flow.entries.size() == 1) {
            long leadNanos = flow.virtualNanos - virtualNanos;
            flow.isNewlyActive = wasIdle && leadNanos < QUANTUM_NANOS;
            // The clock stops while a long call waits for a thread, and short calls must not pay for that time later.
            long maxLeadNanos = wasIdle && !flow.hasLongCalls() ? QueueDelay.TARGET_NANOS : Long.MAX_VALUE;
            chargeFlow(flow, Math.clamp(leadNanos, 0, maxLeadNanos) - leadNanos);
        }
        return true;
    }

    /** Returns the time until a turn can start, or {@link #NO_WORK} if that needs a new call or a finished turn. */
    long getDelayNanos(long nowNanos) {
        long delayNanos = NO_WORK;
        for (CallFlow flow : readyFlows) {
            delayNanos = Math.min(delayNanos, getFlowDelayNanos(flow, nowNanos));
            if (delayNanos == 0) {
                break;
            }
        }
        return delayNanos == NO_WORK ? NO_WORK : Math.max(delayNanos, getCoreDelayNanos(nowNanos));
    }

    /** Returns null if no turn can start now. The caller passes the result to {@link #finishTurn}. */
    @Nullable
    Turn startTurn(long nowNanos) {
        if (readyFlows.isEmpty() || getCoreDelayNanos(nowNanos) > 0) {
            return null;
        }
        for (CallFlow flow : readyFlows) {
            if (getFlowDelayNanos(flow, nowNanos) == 0) {
                return startFlowTurn(flow, nowNanos);
            }
        }
        return null;
    }

    /** Adds the flow's next call to a turn of calls that run one by one, and returns false if the turn is over. */
    boolean extendTurn(Turn turn, long nowNanos) {
        int callCount = turn.calls.size();
        if (callCount > 0
                && !turn.isLong
                && !turn.flow.key.isExpensive()
                && !turn.calls.getFirst().getRequest().hasVector()
                && nowNanos - turn.startNanos + turn.flow.getMeanCallNanos() <= QUANTUM_NANOS) {
            takeCalls(turn, callCount + 1, nowNanos);
        }
        return turn.calls.size() > callCount;
    }

    void finishTurn(Turn turn, long nowNanos) {
        CallFlow flow = turn.flow;
        runningTurns.remove(turn);
        flow.runningTurnCount--;
        long durationNanos = nowNanos - turn.startNanos;
        if (!turn.calls.isEmpty()) {
            flow.recordCallCost(durationNanos / turn.calls.size());
        }
        chargeFlow(flow, durationNanos - turn.expectedNanos);
        retireIdleFlow(flow);
    }

    /** A turn that is expected to exceed the quantum reserves no core, because waiting for it would gain nothing. */
    private long getCoreDelayNanos(long nowNanos) {
        if (runningTurns.size() < coreCount) {
            return 0;
        }
        int reservedCount = 0;
        long delayNanos = QUANTUM_NANOS;
        for (Turn turn : runningTurns) {
            long remainingNanos = turn.startNanos + QUANTUM_NANOS - nowNanos;
            if (remainingNanos > 0 && turn.expectedNanos <= QUANTUM_NANOS) {
                reservedCount++;
                delayNanos = Math.min(delayNanos, remainingNanos);
            }
        }
        return reservedCount < coreCount ? 0 : delayNanos;
    }

    /** A running flow gets a further thread for a quantum of queued work, or for a call that has waited that long. */
    private long getFlowDelayNanos(CallFlow flow, long nowNanos) {
        boolean isRunning = flow.runningTurnCount > 0;
        if (flow.runningTurnCount >= coreCount || (flow.hasLongCalls() && !hasThreadForLongTurn(flow))) {
            return NO_WORK;
        }
        return !isRunning || flow.entries.size() * flow.getMeanCallNanos() >= QUANTUM_NANOS
                ? 0
                : Math.max(0, flow.entries.element().enqueueNanos() + QUANTUM_NANOS - nowNanos);
    }

    /** The last thread is for a collection without a running long call. */
    private boolean hasThreadForLongTurn(CallFlow flow) {
        int count = 0;
        boolean isCollectionRunning = flow.runningTurnCount > 0;
        for (Turn turn : runningTurns) {
            count += turn.isLong ? 1 : 0;
            isCollectionRunning |= turn.isLong && turn.flow.key.collectionId() == flow.key.collectionId();
        }
        return count < coreCount + (isCollectionRunning ? 0 : 1);
    }

    private Turn startFlowTurn(CallFlow flow, long nowNanos) {
        virtualNanos = Math.max(virtualNanos, readyFlows.getFirst().virtualNanos);
        Turn turn = new Turn(flow, nowNanos);
        CallFlow.Entry first = flow.entries.element();
        if (flow.isNewlyActive && !turn.isLong) {
            // Any call may wait for one quantum.
            sharedDelay.recordWait(Math.max(0, nowNanos - first.enqueueNanos() - QUANTUM_NANOS), nowNanos);
        }
        flow.isNewlyActive = false;
        boolean sharesScan = first.call().getRequest().hasVector() && !flow.key.isExpensive() && !turn.isLong;
        takeCalls(turn, sharesScan ? planScan(turn) : 1, nowNanos);
        turn.expectedNanos = turn.calls.size() * flow.getMeanCallNanos();
        chargeFlow(flow, turn.expectedNanos);
        flow.runningTurnCount++;
        runningTurns.add(turn);
        return turn;
    }

    /** Returns the size of a vector batch. It exceeds the time limit only for lack of free cores, and the excess counts as delay. */
    private int planScan(Turn turn) {
        long callNanos = turn.flow.getMeanCallNanos();
        long timelyCount = Math.max(MIN_SCAN_LIMIT, MAX_SCAN_NANOS / callNanos);
        int countPerCore = Math.ceilDiv(turn.flow.entries.size(), Math.max(1, coreCount - runningTurns.size()));
        int batchSize = (int) Math.min(maxBatchSize, Math.max(timelyCount, countPerCore));
        turn.batchDelayNanos = Math.max(0, batchSize - timelyCount) * callNanos;
        return batchSize;
    }

    /** Fills the turn to {@code maxCount} calls. Vector searches of other partitions share no scan, and stay for other threads. */
    private void takeCalls(Turn turn, int maxCount, long nowNanos) {
        CallFlow flow = turn.flow;
        List<CallFlow.Entry> skipped = new ArrayList<>(0);
        while (turn.calls.size() < maxCount && skipped.size() < MAX_SKIPPED_CALL_COUNT && !flow.entries.isEmpty()) {
            CallFlow.Entry entry = flow.entries.remove();
            if (turn.calls.isEmpty() || canShareTurn(entry.call(), turn.calls.getFirst())) {
                takeCall(turn, entry, nowNanos);
            } else {
                skipped.add(entry);
            }
        }
        skipped.reversed().forEach(flow.entries::addFirst);
        if (flow.entries.isEmpty()) {
            readyFlows.remove(flow);
        }
    }

    private static boolean canShareTurn(Call call, Call first) {
        return !call.getRequest().hasVector()
                || call.getScope().partitions().intersects(first.getScope().partitions());
    }

    private void takeCall(Turn turn, CallFlow.Entry entry, long nowNanos) {
        CallFlow flow = turn.flow;
        Call call = entry.call();
        flow.heapBytes -= entry.heapBytes();
        freeHeapBytes += entry.heapBytes();
        if (call.isCancelled()) {
            return;
        }
        long waitNanos = nowNanos - entry.enqueueNanos() + turn.batchDelayNanos;
        flow.delay.recordWait(waitNanos, nowNanos);
        call.setQueueDelays(flow.delay.computeSustainedNanos(waitNanos), sharedDelay.computeSustainedNanos(waitNanos));
        // Otherwise every call of a standing queue would start just before its deadline, and none would finish.
        boolean isShed = turn.isLong
                && !flow.entries.isEmpty()
                && call.getDeadline().getExpiryNanos() - nowNanos < Math.min(waitNanos, 2 * flow.getMeanCallNanos());
        (isShed ? turn.shedCalls : turn.calls).add(call);
    }

    /** Moves the flow behind the others of its new virtual time. */
    private void chargeFlow(CallFlow flow, long costNanos) {
        readyFlows.remove(flow);
        flow.virtualNanos += costNanos;
        flow.sequenceNumber = ++nextSequenceNumber;
        if (!flow.entries.isEmpty()) {
            readyFlows.add(flow);
        }
    }

    private CallFlow activateFlow(CallFlow.Key key, long nowNanos) {
        return activeFlows.computeIfAbsent(key, _ -> {
            CallFlow idle = idleFlows.remove(key);
            return idle == null ? new CallFlow(key, nowNanos) : idle;
        });
    }

    private void retireIdleFlow(CallFlow flow) {
        if (flow.isIdle()) {
            activeFlows.remove(flow.key);
            idleFlows.put(flow.key, flow);
            if (idleFlows.size() > MAX_IDLE_FLOW_COUNT) {
                idleFlows.pollFirstEntry();
            }
        }
    }
}
