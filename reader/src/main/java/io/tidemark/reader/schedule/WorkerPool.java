package io.tidemark.reader.schedule;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.index.work.TaskRunner;
import io.tidemark.reader.rpc.Call;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the batches of a {@link FairCallQueue}. The most recently idle thread wakes first, because its scratch memory is still cached. */
public final class WorkerPool implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerPool.class);
    private static final int QUEUE_HEAP_DIVISOR = 4;

    private final BiConsumer<List<Call>, TaskRunner> callExecutor;
    private final ExecutorService helpers;
    private final ReentrantLock lock = new ReentrantLock();

    @GuardedBy("lock")
    private final FairCallQueue queue;

    @GuardedBy("lock")
    private final Deque<Condition> idleWorkers = new ArrayDeque<>();

    @GuardedBy("lock")
    private final BatchCounters batchCounters = new BatchCounters();

    @GuardedBy("lock")
    private long busyNanos;

    @GuardedBy("lock")
    private boolean isClosed;

    /** The idle worker that wakes at {@link #timedWakeupNanos} to start a delayed batch. */
    @GuardedBy("lock")
    private @Nullable Condition timedWorker;

    @GuardedBy("lock")
    private long timedWakeupNanos;

    /** @param callExecutor completes every call */
    public WorkerPool(int coreCount, int maxBatchSize, BiConsumer<List<Call>, TaskRunner> callExecutor) {
        this.callExecutor = callExecutor;
        queue = new FairCallQueue(coreCount, maxBatchSize, Runtime.getRuntime().maxMemory() / QUEUE_HEAP_DIVISOR);
        helpers = new ThreadPoolExecutor(
                coreCount,
                coreCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("reader-helper-", 0).factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        // A lower priority would put searches behind the JIT compilers and an indexer on the same cores.
        ThreadFactory threads =
                Thread.ofPlatform().daemon().name("reader-worker-", 0).factory();
        for (int i = 0; i < queue.getWorkerCount(); i++) {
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
            call.fail(
                    ErrorCode.OVERLOADED,
                    "The reader's queue has no memory for this collection; retry at a lower rate");
        }
    }

    /** Returns the elapsed time of all finished batches. Threads can share a core, so it may exceed the cores' time. */
    public long getBusyNanos() {
        lock.lock();
        try {
            return busyNanos;
        } finally {
            lock.unlock();
        }
    }

    void setCpuPressure(double cpuPressure) {
        lock.lock();
        try {
            queue.setCpuPressure(cpuPressure);
        } finally {
            lock.unlock();
        }
    }

    public void fillReport(NodeReport.Builder report) {
        lock.lock();
        try {
            batchCounters.fillReport(report);
        } finally {
            lock.unlock();
        }
    }

    @GuardedBy("lock")
    private void wakeWorker(long nowNanos) {
        if (idleWorkers.isEmpty()) {
            return;
        }
        long delayNanos = queue.getDelayNanos(nowNanos);
        if (delayNanos == 0 || needsTimedWorker(delayNanos, nowNanos)) {
            idleWorkers.pop().signal();
        }
    }

    @GuardedBy("lock")
    private boolean needsTimedWorker(long delayNanos, long nowNanos) {
        return delayNanos != FairCallQueue.NO_WORK
                && (timedWorker == null || nowNanos + delayNanos - timedWakeupNanos < 0);
    }

    /** Consecutive batches within one quantum share their response messages. */
    private void runWorker() {
        Condition wakeup = lock.newCondition();
        List<Call> unflushedCalls = new ArrayList<>();
        try {
            CallBatch batch = awaitBatch(wakeup);
            while (batch != null) {
                long flushNanos = batch.startNanos + FairCallQueue.QUANTUM_NANOS;
                do {
                    unflushedCalls.addAll(batch.calls);
                    batch = switchBatch(batch, executeBatch(batch));
                } while (batch != null
                        && !batch.flow.key.isExpensive()
                        && batch.startNanos + batch.expectedNanos - flushNanos < 0);
                unflushedCalls.forEach(call -> call.getSink().flushResponses());
                unflushedCalls.clear();
                batch = batch == null ? awaitBatch(wakeup) : batch;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns the elapsed time of the batch's threads together. */
    private long executeBatch(CallBatch batch) {
        for (Call call : batch.expiringCalls) {
            call.fail(ErrorCode.OVERLOADED, "The reader's queue is too long for timeout_ms; retry at a lower rate");
        }
        BorrowedThreads threads = new BorrowedThreads(helpers, batch.threadCount);
        try {
            callExecutor.accept(batch.calls, batch.threadCount == 1 ? TaskRunner.SERIAL : threads);
        } catch (RuntimeException | Error e) {
            LOG.error("A batch of {} calls failed", batch.calls.size(), e);
            batch.calls.forEach(call -> call.fail(ErrorCode.INTERNAL, "The reader failed: " + e));
        }
        return System.nanoTime() - batch.startNanos + threads.getExtraNanos();
    }

    private @Nullable CallBatch switchBatch(CallBatch finished, long threadNanos) {
        lock.lock();
        try {
            queue.finishBatch(finished, threadNanos);
            busyNanos += threadNanos;
            batchCounters.recordBatch(finished.calls, finished.startNanos, finished.startNanos + threadNanos);
            return isClosed ? null : startBatch(System.nanoTime());
        } finally {
            lock.unlock();
        }
    }

    @GuardedBy("lock")
    private @Nullable CallBatch startBatch(long nowNanos) {
        CallBatch batch = queue.startBatch(nowNanos);
        if (batch != null) {
            wakeWorker(nowNanos);
        }
        return batch;
    }

    /** Returns null once the pool is closed. */
    private @Nullable CallBatch awaitBatch(Condition wakeup) throws InterruptedException {
        lock.lock();
        try {
            while (!isClosed) {
                long nowNanos = System.nanoTime();
                CallBatch batch = startBatch(nowNanos);
                if (batch != null) {
                    return batch;
                }
                long delayNanos = queue.getDelayNanos(nowNanos);
                idleWorkers.push(wakeup);
                if (needsTimedWorker(delayNanos, nowNanos)) {
                    timedWorker = wakeup;
                    timedWakeupNanos = nowNanos + delayNanos;
                    wakeup.awaitNanos(delayNanos);
                    timedWorker = wakeup.equals(timedWorker) ? null : timedWorker;
                } else {
                    wakeup.await();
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
        helpers.shutdown();
        lock.lock();
        try {
            isClosed = true;
            idleWorkers.forEach(Condition::signal);
        } finally {
            lock.unlock();
        }
    }
}
