package io.tidemark.exchange;

import io.grpc.netty.shaded.io.netty.util.internal.ThreadExecutorMap;
import io.tidemark.api.proto.BatchResponse;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.ReaderResponse;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * The time that messages wait for this process's threads. Each end of a stream adds it to the results, so a root sees a saturated
 * reader, merger or broker, and does not mistake a long network round trip for one. See journal/read-queue.md.
 */
final class ProcessDelay {
    private static final ExecutorDelay CARRIER_THREADS =
            new ExecutorDelay(Thread::startVirtualThread, System::nanoTime);
    private static final ThreadLocal<ExecutorDelay> EVENT_LOOP = ThreadLocal.withInitial(() -> new ExecutorDelay(
            Objects.<Executor>requireNonNullElse(ThreadExecutorMap.currentExecutor(), Runnable::run),
            System::nanoTime));

    private ProcessDelay() {}

    /** Returns the delay of the calling event loop. */
    static long measureEventLoopNanos() {
        return EVENT_LOOP.get().measureDelayNanos();
    }

    static long measureVirtualThreadNanos() {
        return CARRIER_THREADS.measureDelayNanos();
    }

    /** Adds {@code delayNanos} to each result's {@code shared_queue_delay_ms}. */
    static ExchangeResponse addDelay(ExchangeResponse message, long delayNanos) {
        int delayMs = (int) TimeUnit.NANOSECONDS.toMillis(delayNanos);
        if (delayMs == 0) {
            return message;
        }
        ExchangeResponse.Builder delayed = message.toBuilder().clearResponses();
        for (BatchResponse response : message.getResponsesList()) {
            BatchResponse.Builder results = response.toBuilder().clearResults();
            for (ReaderResponse result : response.getResultsList()) {
                results.addResults(result.toBuilder().setSharedQueueDelayMs(result.getSharedQueueDelayMs() + delayMs));
            }
            delayed.addResponses(results);
        }
        return delayed.build();
    }
}
