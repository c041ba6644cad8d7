package io.tidemark.reader.schedule;

import io.tidemark.api.ErrorCode;
import io.tidemark.platform.BackgroundThreads;
import io.tidemark.query.batch.QueryCost;
import io.tidemark.reader.rpc.Call;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the batches of a {@link CallQueue}. It has one thread for the searches that bypass the queue, and one so that a
 * lookup never waits for a search. The most recently idle thread wakes first, because its scratch memory is still cached.
 */
public final class WorkerPool implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerPool.class);

    private final Consumer<List<Call>> batchExecutor;
    private final LongAdder busyNanos = new LongAdder();
    private final ReentrantLock lock = new ReentrantLock();

    // Guarded by lock.
    private final CallQueue queue;
    private final Deque<Condition> idleWorkers = new ArrayDeque<>();
    private boolean hasTimedWaiter;
    private boolean isClosed;

    /**
     * @param isLogLagging while true, searches get a quarter of the threads, which leaves CPU for log application
     * @param batchExecutor completes every call of a batch
     */
    public WorkerPool(
            int searchThreadCount, int maxBatchSize, BooleanSupplier isLogLagging, Consumer<List<Call>> batchExecutor) {
        this.batchExecutor = batchExecutor;
        this.queue = new CallQueue(
                maxBatchSize,
                () -> isLogLagging.getAsBoolean() ? Math.ceilDiv(searchThreadCount, 4) : searchThreadCount,
                System.nanoTime());
        ThreadFactory threads = BackgroundThreads.createSearchFactory("reader-worker-");
        for (int i = 0; i < searchThreadCount + 2; i++) {
            threads.newThread(this::runWorker).start();
        }
    }

    public void submitCalls(List<Call> calls) {
        List<Call> refusedCalls = new ArrayList<>(0);
        lock.lock();
        try {
            long nowNanos = System.nanoTime();
            for (Call call : calls) {
                if (!queue.offerCall(call, nowNanos)) {
                    refusedCalls.add(call);
                }
            }
            wakeWorker(nowNanos);
        } finally {
            lock.unlock();
        }
        for (Call call : refusedCalls) {
            call.fail(ErrorCode.OVERLOADED, "The reader's queue is too long for timeout_ms; retry at a lower rate");
        }
    }

    /** Returns the elapsed time of all finished batches. */
    public long getBusyNanos() {
        return busyNanos.sum();
    }

    private void wakeWorker(long nowNanos) {
        long delayNanos = queue.getDelayNanos(nowNanos);
        if (!idleWorkers.isEmpty() && (delayNanos == 0 || (delayNanos != CallQueue.NO_WORK && !hasTimedWaiter))) {
            idleWorkers.pop().signal();
        }
    }

    private void runWorker() {
        Condition wakeup = lock.newCondition();
        try {
            for (CallQueue.Batch batch = awaitBatch(wakeup, null); batch != null; batch = awaitBatch(wakeup, batch)) {
                long startNanos = System.nanoTime();
                executeBatch(batch.calls());
                busyNanos.add(System.nanoTime() - startNanos);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Each expensive call runs by itself after the others, so that it delays none of their responses. */
    private void executeBatch(List<Call> calls) {
        List<Call> cheapCalls = new ArrayList<>(calls.size());
        List<Call> expensiveCalls = new ArrayList<>(0);
        calls.forEach(call -> (QueryCost.isExpensive(call.getRequest()) ? expensiveCalls : cheapCalls).add(call));
        executeCalls(cheapCalls);
        expensiveCalls.forEach(call -> executeCalls(List.of(call)));
    }

    private void executeCalls(List<Call> calls) {
        try {
            batchExecutor.accept(calls);
        } catch (RuntimeException | Error e) {
            LOG.error("A batch of {} calls failed", calls.size(), e);
            calls.forEach(call -> call.fail(ErrorCode.INTERNAL, "The reader failed: " + e));
        }
        calls.forEach(call -> call.getSink().flushResponses());
    }

    private CallQueue.@Nullable Batch awaitBatch(Condition wakeup, CallQueue.@Nullable Batch finishedBatch)
            throws InterruptedException {
        lock.lock();
        try {
            if (finishedBatch != null) {
                queue.finishBatch(finishedBatch, System.nanoTime());
            }
            while (!isClosed) {
                long nowNanos = System.nanoTime();
                CallQueue.Batch batch = queue.startBatch(nowNanos);
                if (batch != null) {
                    wakeWorker(nowNanos);
                    return batch;
                }
                long delayNanos = queue.getDelayNanos(nowNanos);
                idleWorkers.push(wakeup);
                if (delayNanos == CallQueue.NO_WORK || hasTimedWaiter) {
                    wakeup.await();
                } else {
                    hasTimedWaiter = true;
                    wakeup.awaitNanos(delayNanos);
                    hasTimedWaiter = false;
                }
                idleWorkers.remove(wakeup);
            }
            return null;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void close() {
        lock.lock();
        try {
            isClosed = true;
            idleWorkers.forEach(Condition::signal);
        } finally {
            lock.unlock();
        }
    }
}
