package io.tidemark.broker.catalog;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.query.Deadline;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Blocks a request's thread on a controller call. */
public final class Futures {
    private Futures() {}

    /** Rethrows the future's refusal, and throws {@code unavailable} at the deadline. */
    public static <T> T awaitController(CompletableFuture<T> future, Deadline deadline) {
        return awaitController(future, deadline, ErrorCode.UNAVAILABLE);
    }

    static <T> T awaitController(CompletableFuture<T> future, Deadline deadline, ErrorCode timeoutCode) {
        try {
            return future.get(deadline.getRemainingNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof TidemarkException refusal) {
                throw refusal;
            }
            throw new IllegalStateException("A controller call failed", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidemarkException(timeoutCode, "The broker is stopping; retry on another broker");
        } catch (TimeoutException e) {
            throw new TidemarkException(
                    timeoutCode,
                    "The controller did not answer within " + deadline.timeoutMs()
                            + " ms; retry, and check that a majority of the controller nodes is running");
        }
    }
}
