package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.client.TidemarkClientException;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** Repeats {@code request} at a rate that does not depend on its responses. */
record OpenLoopLoad(Runnable request) {
    private static final long MAX_LATENCY_NANOS = Duration.ofMillis(150).toNanos();
    private static final int CAPACITY_CLIENT_COUNT = 32;

    record Result(long requestCount, long failedCount, long lateCount) {
        /** Returns true if no request failed and the p99 is at most 150 ms. */
        boolean meetsLatencyGate() {
            return failedCount == 0 && lateCount <= requestCount / 100;
        }
    }

    /** Returns the answers a second that closed-loop clients get. */
    double measureCapacity(Duration duration) {
        LongAdder answerCount = new LongAdder();
        long endNanos = System.nanoTime() + duration.toNanos();
        try (BoundedExecutor clients = new BoundedExecutor(CAPACITY_CLIENT_COUNT)) {
            while (System.nanoTime() - endNanos < 0) {
                clients.submitTask(() -> answerCount.add(trySendRequest() ? 1 : 0));
            }
        }
        assertThat(answerCount.sum()).as("the answers of closed-loop clients").isGreaterThan(CAPACITY_CLIENT_COUNT);
        return answerCount.doubleValue() / duration.toSeconds();
    }

    Result sendRequests(double requestsPerSecond, Duration duration) {
        long requestCount = (long) (requestsPerSecond * duration.toSeconds());
        LongAdder failedCount = new LongAdder();
        LongAdder lateCount = new LongAdder();
        long startNanos = System.nanoTime();
        try (BoundedExecutor clients = new BoundedExecutor(Integer.MAX_VALUE)) {
            for (long index = 0; index < requestCount; index++) {
                long dueNanos = startNanos + duration.toNanos() * index / requestCount;
                Replayer.waitUntil(dueNanos);
                clients.submitTask(() -> {
                    if (!trySendRequest()) {
                        failedCount.increment();
                    } else if (System.nanoTime() - dueNanos > MAX_LATENCY_NANOS) {
                        lateCount.increment();
                    }
                });
            }
        }
        return new Result(requestCount, failedCount.sum(), lateCount.sum());
    }

    private boolean trySendRequest() {
        try {
            request.run();
            return true;
        } catch (TidemarkClientException failure) {
            if (!RequestLoad.isCausedByLoad(failure)) {
                throw failure;
            }
            return false;
        }
    }
}
