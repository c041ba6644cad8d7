package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.TidemarkClientException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Threads that each repeat one request, and record its failures. */
final class RequestLoad implements AutoCloseable {
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<AtomicLong> requestCounts = new ArrayList<>();
    private final Queue<TidemarkClientException> requestFailures = new ConcurrentLinkedQueue<>();
    private final Queue<Throwable> otherFailures = new ConcurrentLinkedQueue<>();

    /** Returns whether a lack of capacity alone explains {@code failure}. */
    static boolean isCausedByLoad(TidemarkClientException failure) {
        return List.of("overloaded", "deadline_exceeded").contains(failure.getCode());
    }

    /** Starts a thread that pauses for {@code delay} after each response. */
    void addThread(Duration delay, Runnable request) {
        AtomicLong requestCount = new AtomicLong();
        requestCounts.add(requestCount);
        executor.execute(() -> {
            while (!executor.isShutdown()) {
                try {
                    sendRequest(request);
                } catch (TidemarkClientException failure) {
                    requestFailures.add(failure);
                } catch (RuntimeException | AssertionError failure) {
                    otherFailures.add(failure);
                }
                requestCount.incrementAndGet();
                LockSupport.parkNanos(delay.toNanos());
            }
        });
    }

    /** A client without retries probes a stopped broker with a request. That request reaches no node, so it is repeated once. */
    private static void sendRequest(Runnable request) {
        try {
            request.run();
        } catch (TidemarkClientException failure) {
            if (!failure.getCode().equals("connection_failed")
                    || !failure.toString().contains("cannot connect to")) {
                throw failure;
            }
            request.run();
        }
    }

    /** Returns when every thread has ended {@code requestCount} further requests. */
    void waitForRequests(int requestCount) {
        requestCounts.forEach(count -> count.set(0));
        await(requestCount + " requests of each thread")
                .atMost(Duration.ofMinutes(5))
                .until(() -> requestCounts.stream().allMatch(count -> count.get() >= requestCount));
    }

    /** Stops the threads, asserts that no answer was wrong, and returns the errors that requests got. */
    List<TidemarkClientException> finishRequests() {
        close();
        assertThat(otherFailures).as("wrong answers").isEmpty();
        return List.copyOf(requestFailures);
    }

    @Override
    public void close() {
        executor.close();
    }
}
