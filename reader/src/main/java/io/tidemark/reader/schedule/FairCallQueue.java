package io.tidemark.reader.schedule;

import io.tidemark.api.proto.Demand;
import io.tidemark.query.DemandMean;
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
 * A reader's queue: start-time fair queueing between {@link CallFlow flows}, by measured thread time. A batch is what a flow has
 * received from all brokers, at any snapshots. See {@code journal/whole-batches.md}. Not thread-safe.
 *
 * <p>The queue uses few threads, because other processes may need the cores. A short batch reserves its thread for one quantum,
 * and further threads start only for a quantum of queued work each, or for a call that has waited that long.
 */
final class FairCallQueue {
    static final long NO_WORK = Long.MAX_VALUE;

    /** About one time slice of the operating system. */
    static final long QUANTUM_NANOS = Duration.ofMillis(4).toNanos();

    /** The work of one thread in one batch. A longer scan gets more threads, and other work is divided into batches. */
    static final long TARGET_BATCH_NANOS = Duration.ofMillis(10).toNanos();

    /** The work of one thread in one scan while the machine has idle cores. */
    private static final long MIN_SCAN_SHARE_NANOS = Duration.ofMillis(3).toNanos();

    /** Applies at full CPU pressure. */
    static final long MAX_SCAN_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

    /** The interval between scans grows only while searches arrive faster than one in this time. */
    private static final long SCAN_INTERVAL_NANOS_PER_CALL =
            Duration.ofMillis(4).toNanos();

    /** Scans that take less than the inverse of this share of one core are not worth a wait. */
    private static final int SCAN_INTERVAL_PER_THREAD_TIME = 4;

    /** Bounds the duration of a scan on all cores, because its searches finish together. */
    private static final long MAX_SCAN_NANOS = Duration.ofMillis(60).toNanos();

    private static final int MAX_IDLE_FLOW_COUNT = 16_384;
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

    private final List<CallBatch> runningBatches = new ArrayList<>();
    private final DemandMean sharedDemand = new DemandMean(System.nanoTime());
    private double cpuPressure = 1;
    private int runningThreadCount;
    private long queuedWorkNanos;
    private long freeHeapBytes;
    private boolean hasOversizedCall;
    private long virtualNanos;
    private long nextSequenceNumber;

    FairCallQueue(int coreCount, int maxBatchSize, long maxHeapBytes) {
        this.coreCount = coreCount;
        this.maxBatchSize = maxBatchSize;
        freeHeapBytes = maxHeapBytes;
    }

    /** Long calls get at most {@code coreCount + 1} workers. Of the others, 3 are for calls that turn out to be long. */
    int getWorkerCount() {
        return 2 * coreCount + 4;
    }

    /** At a lower {@link CpuPressure}, scans start sooner and get more threads. */
    void setCpuPressure(double cpuPressure) {
        this.cpuPressure = cpuPressure;
    }

    private long scaleByPressure(long idleNanos, long busyNanos) {
        return idleNanos + (long) (cpuPressure * (busyNanos - idleNanos));
    }

    /**
     * Returns false if the call's flow would hold more memory than remains for all others. One call at a time may be too large for
     * that by itself. It is in addition to the limit, so that it refuses no ordinary call.
     */
    boolean offerCall(Call call, long nowNanos) {
        CallFlow flow = activateFlow(CallFlow.Key.fromCall(call), nowNanos);
        long heapBytes = HEAP_BYTES_PER_CALL
                + (long) HEAP_BYTES_PER_REQUEST_BYTE * call.getRequest().getSerializedSize();
        boolean isOversized = heapBytes > freeHeapBytes / 2;
        if (flow.heapBytes >= freeHeapBytes || (isOversized && hasOversizedCall)) {
            retireIdleFlow(flow);
            return false;
        }
        if (isOversized) {
            hasOversizedCall = true;
            heapBytes = 0;
        }
        Demand demand = call.getRequest().getDemand();
        flow.demand.recordCall(demand.getClassFactor(), nowNanos);
        sharedDemand.recordCall(demand.getSharedFactor(), nowNanos);
        call.recordEnqueue(nowNanos);
        boolean wasIdle = flow.isIdle();
        CallFlow.Entry entry = new CallFlow.Entry(call, nowNanos, heapBytes, flow.estimateNanos(1));
        flow.heapBytes += heapBytes;
        freeHeapBytes -= heapBytes;
        queuedWorkNanos += entry.expectedNanos();
        if (call.getRequest().getHasMemoryPermit()) {
            // It has already waited once, with a size limit, and holds a broker's permit that other collections need.
            flow.entries.addFirst(entry);
        } else {
            flow.entries.addLast(entry);
        }
        if (flow.entries.size() == 1) {
            long leadNanos = flow.virtualNanos - virtualNanos;
            // The clock stops while a long call waits for a thread, and short calls must not pay for that time later.
            long maxLeadNanos = wasIdle && !flow.hasLongCalls() ? CallFlow.LONG_CALL_NANOS : Long.MAX_VALUE;
            chargeFlow(flow, Math.clamp(leadNanos, 0, maxLeadNanos) - leadNanos);
        }
        return true;
    }

    /** Returns the time until a batch can start, or {@link #NO_WORK} if that needs a new call or a finished batch. */
    long getDelayNanos(long nowNanos) {
        if (readyFlows.isEmpty()) {
            return NO_WORK;
        }
        boolean hasFreeThread = hasFreeThread(nowNanos);
        long delayNanos = NO_WORK;
        for (CallFlow flow : readyFlows) {
            delayNanos = Math.min(delayNanos, getFlowDelayNanos(flow, hasFreeThread, nowNanos));
            if (delayNanos == 0) {
                break;
            }
        }
        return Math.max(delayNanos, getReservationDelayNanos(coreCount, nowNanos));
    }

    /** Returns null if no batch can start now. The caller passes the result to {@link #finishBatch}. */
    @Nullable
    CallBatch startBatch(long nowNanos) {
        if (readyFlows.isEmpty() || getReservationDelayNanos(coreCount, nowNanos) > 0) {
            return null;
        }
        boolean hasFreeThread = hasFreeThread(nowNanos);
        for (CallFlow flow : readyFlows) {
            if (getFlowDelayNanos(flow, hasFreeThread, nowNanos) == 0) {
                return startFlowBatch(flow, nowNanos);
            }
        }
        return null;
    }

    /** @param threadNanos the elapsed time of the worker and its helpers together */
    void finishBatch(CallBatch batch, long threadNanos) {
        CallFlow flow = batch.flow;
        runningBatches.remove(batch);
        runningThreadCount -= batch.threadCount;
        flow.runningThreadCount -= batch.threadCount;
        if (!batch.calls.isEmpty()) {
            flow.recordCallCost(threadNanos / batch.calls.size());
        }
        if (flow.runningThreadCount == 0) {
            long intervalNanos = Math.min(
                    (batch.calls.size() - 1) * SCAN_INTERVAL_NANOS_PER_CALL,
                    SCAN_INTERVAL_PER_THREAD_TIME * threadNanos);
            flow.nextScanNanos =
                    batch.startNanos + Math.min(scaleByPressure(0, MAX_SCAN_INTERVAL_NANOS), intervalNanos);
        }
        chargeFlow(flow, threadNanos - batch.expectedNanos);
        retireIdleFlow(flow);
    }

    private boolean hasFreeThread(long nowNanos) {
        return getReservationDelayNanos(1 + queuedWorkNanos / QUANTUM_NANOS, nowNanos) == 0;
    }

    /**
     * Returns 0 if fewer than {@code threadCount} threads are reserved, and otherwise the time until the next reservation ends.
     * A batch that is expected to exceed the quantum reserves none, because waiting for it would gain nothing.
     */
    private long getReservationDelayNanos(long threadCount, long nowNanos) {
        int reservedCount = 0;
        long delayNanos = QUANTUM_NANOS;
        for (CallBatch batch : runningBatches) {
            long remainingNanos = batch.startNanos + QUANTUM_NANOS - nowNanos;
            if (remainingNanos > 0 && batch.expectedNanos <= QUANTUM_NANOS) {
                reservedCount++;
                delayNanos = Math.min(delayNanos, remainingNanos);
            }
        }
        return reservedCount < threadCount ? 0 : delayNanos;
    }

    private long getFlowDelayNanos(CallFlow flow, boolean hasFreeThread, long nowNanos) {
        if (flow.hasLongCalls() && !hasWorkerForLongCalls(flow)) {
            return NO_WORK;
        }
        // A second scan uses the cores during the serial phases of the first.
        if (flow.runningThreadCount >= (flow.key.sharesScan() ? 2 * coreCount - 1 : coreCount)) {
            return NO_WORK;
        }
        if (flow.key.sharesScan() && flow.entries.size() >= computeBatchLimit(flow)) {
            return 0;
        }
        long threadDelayNanos = hasFreeThread ? 0 : flow.entries.element().enqueueNanos() + QUANTUM_NANOS - nowNanos;
        long scanDelayNanos = flow.key.sharesScan() ? flow.nextScanNanos - nowNanos : 0;
        return Math.max(0, Math.max(threadDelayNanos, scanDelayNanos));
    }

    /** The last worker is for a collection without a running long call. */
    private boolean hasWorkerForLongCalls(CallFlow flow) {
        int count = 0;
        boolean isCollectionRunning = flow.runningThreadCount > 0;
        for (CallBatch batch : runningBatches) {
            count += batch.hasLongCalls ? batch.threadCount : 0;
            isCollectionRunning |= batch.hasLongCalls && batch.flow.key.collectionId() == flow.key.collectionId();
        }
        return count < coreCount + (isCollectionRunning ? 0 : 1);
    }

    private int computeBatchLimit(CallFlow flow) {
        long maxWorkNanos = flow.key.sharesScan() ? MAX_SCAN_NANOS * coreCount : TARGET_BATCH_NANOS;
        return flow.key.isExpensive() ? 1 : Math.clamp(maxWorkNanos / flow.estimateNanos(1), 1, maxBatchSize);
    }

    private CallBatch startFlowBatch(CallFlow flow, long nowNanos) {
        virtualNanos = Math.max(virtualNanos, readyFlows.getFirst().virtualNanos);
        List<Call> expiringCalls = new ArrayList<>(0);
        List<Call> calls = takeCalls(flow, expiringCalls, nowNanos);
        Demand demand = Demand.newBuilder()
                .setClassFactor(flow.demand.getFactor())
                .setSharedFactor(sharedDemand.getFactor())
                .build();
        calls.forEach(call -> call.recordStart(calls.size(), demand, nowNanos));
        int threadCount = flow.key.kind() == CallFlow.Kind.VECTOR_SEARCH
                ? Math.clamp(
                        Math.ceilDiv(
                                flow.estimateNanos(calls.size()),
                                scaleByPressure(MIN_SCAN_SHARE_NANOS, TARGET_BATCH_NANOS)),
                        1,
                        countLendableThreads(flow))
                : 1;
        CallBatch batch = new CallBatch(flow, calls, expiringCalls, threadCount, nowNanos);
        chargeFlow(flow, batch.expectedNanos);
        flow.nextScanNanos = nowNanos + scaleByPressure(QUANTUM_NANOS, MAX_SCAN_INTERVAL_NANOS);
        flow.runningThreadCount += threadCount;
        runningThreadCount += threadCount;
        runningBatches.add(batch);
        return batch;
    }

    /** Returns the number of cores that other flows do not use, and at least 1. */
    private int countLendableThreads(CallFlow flow) {
        return Math.max(1, coreCount - (runningThreadCount - flow.runningThreadCount));
    }

    private List<Call> takeCalls(CallFlow flow, List<Call> expiringCalls, long nowNanos) {
        int maxCount = computeBatchLimit(flow);
        List<Call> calls = new ArrayList<>(Math.min(maxCount, flow.entries.size()));
        while (calls.size() < maxCount && !flow.entries.isEmpty()) {
            CallFlow.Entry entry = flow.entries.remove();
            flow.heapBytes -= entry.heapBytes();
            freeHeapBytes += entry.heapBytes();
            // Only the oversized call is charged nothing.
            hasOversizedCall &= entry.heapBytes() > 0;
            queuedWorkNanos -= entry.expectedNanos();
            if (!entry.call().isCancelled()) {
                // Otherwise every call of a standing queue would start just before its deadline, and none would finish.
                boolean isExpiring = flow.hasLongCalls()
                        && !flow.entries.isEmpty()
                        && entry.call().getDeadline().getExpiryNanos() - nowNanos
                                < Math.min(nowNanos - entry.enqueueNanos(), flow.estimateNanos(2));
                (isExpiring ? expiringCalls : calls).add(entry.call());
            }
        }
        return calls;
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
