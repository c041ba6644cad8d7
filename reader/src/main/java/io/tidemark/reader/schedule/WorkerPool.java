package io.tidemark.reader.schedule;

import com.google.common.collect.AbstractIterator;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.reader.rpc.Call;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the turns of a {@link FairCallQueue}. The most recently idle thread wakes first, because its scratch memory is still cached. */
public final class WorkerPool implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerPool.class);
    private static final int QUEUE_HEAP_DIVISOR = 4;

    private final Consumer<Iterable<Call>> callExecutor;
    private final ReentrantLock lock = new ReentrantLock();

    // Guarded by lock.
    private final FairCallQueue queue;
    private final Deque<Condition> idleWorkers = new ArrayDeque<>();
    private final BatchCounters batchCounters = new BatchCounters();
    private long busyNanos;
    private boolean hasTimedWaiter;
    private boolean isClosed;

    /** @param callExecutor completes every call. It iterates once, and the iteration takes calls from the queue. */
    public WorkerPool(int coreCount, int maxBatchSize, Consumer<Iterable<Call>> callExecutor) {
        this.callExecutor = callExecutor;
        queue = new FairCallQueue(
                coreCount, maxBatchSize, Runtime.getRuntime().maxMemory() / QUEUE_HEAP_DIVISOR, System.nanoTime());
        // A lower priority would put searches behind the JIT compilers and an indexer on the same cores.
        ThreadFactory threads =
                Thread.ofPlatform().daemon().name("reader-worker-", 0).factory();
        for (int i = 0; i < queue.getThreadCount(); i++) {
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

    /** Returns the elapsed time of all finished turns. Turns can share a core, so it may exceed the cores' time. */
    public long getBusyNanos() {
        lock.lock();
        try {
            return busyNanos;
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

    private void wakeWorker(long nowNanos) {
        if (idleWorkers.isEmpty()) {
            return;
        }
        long delayNanos = queue.getDelayNanos(nowNanos);
        if (delayNanos == 0 || (delayNanos != FairCallQueue.NO_WORK && !hasTimedWaiter)) {
            idleWorkers.pop().signal();
        }
    }

    /** Consecutive turns within one quantum share their response messages. */
    private void runWorker() {
        Condition wakeup = lock.newCondition();
        List<Call> unflushedCalls = new ArrayList<>();
        try {
            Turn turn = awaitTurn(wakeup);
            while (turn != null) {
                long flushNanos = turn.startNanos + FairCallQueue.QUANTUM_NANOS;
                do {
                    executeTurn(turn);
                    unflushedCalls.addAll(turn.calls);
                    turn = switchTurn(turn);
                } while (turn != null
                        && !turn.flow.key.isExpensive()
                        && turn.startNanos + turn.expectedNanos - flushNanos < 0);
                unflushedCalls.forEach(call -> call.getSink().flushResponses());
                unflushedCalls.clear();
                turn = turn == null ? awaitTurn(wakeup) : turn;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void executeTurn(Turn turn) {
        for (Call call : turn.shedCalls) {
            call.fail(ErrorCode.OVERLOADED, "The reader's queue is too long for timeout_ms; retry at a lower rate");
        }
        try {
            callExecutor.accept(() -> new TurnIterator(turn));
        } catch (RuntimeException | Error e) {
            LOG.error("A batch of {} calls failed", turn.calls.size(), e);
            turn.calls.forEach(call -> call.fail(ErrorCode.INTERNAL, "The reader failed: " + e));
        }
    }

    private @Nullable Turn switchTurn(Turn finished) {
        lock.lock();
        try {
            long nowNanos = System.nanoTime();
            queue.finishTurn(finished, nowNanos);
            busyNanos += nowNanos - finished.startNanos;
            batchCounters.recordBatch(finished.calls, finished.startNanos, nowNanos);
            return isClosed ? null : startTurn(nowNanos);
        } finally {
            lock.unlock();
        }
    }

    private @Nullable Turn startTurn(long nowNanos) {
        Turn turn = queue.startTurn(nowNanos);
        if (turn != null) {
            wakeWorker(nowNanos);
        }
        return turn;
    }

    /** Returns null once the pool is closed. */
    private @Nullable Turn awaitTurn(Condition wakeup) throws InterruptedException {
        lock.lock();
        try {
            while (!isClosed) {
                long nowNanos = System.nanoTime();
                Turn turn = startTurn(nowNanos);
                if (turn != null) {
                    return turn;
                }
                long delayNanos = queue.getDelayNanos(nowNanos);
                idleWorkers.push(wakeup);
                if (delayNanos == FairCallQueue.NO_WORK || hasTimedWaiter) {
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

    /** Takes each further call only when the previous one has ended, so that a slow call leaves the rest to other threads. */
    private final class TurnIterator extends AbstractIterator<Call> {
        private final Turn turn;
        private int nextIndex;

        TurnIterator(Turn turn) {
            this.turn = turn;
        }

        @Override
        protected @Nullable Call computeNext() {
            return nextIndex < turn.calls.size() || extendTurn() ? turn.calls.get(nextIndex++) : endOfData();
        }

        private boolean extendTurn() {
            lock.lock();
            try {
                return queue.extendTurn(turn, System.nanoTime());
            } finally {
                lock.unlock();
            }
        }
    }
}
