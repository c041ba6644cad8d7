package io.tidemark.verifier.history;

import io.tidemark.client.ApiError;
import org.jspecify.annotations.Nullable;

/** One request with either its response or its error. */
public record Exchange<Q, R>(
        Q request,
        long sentNanos,
        long receivedNanos,
        @Nullable R response,
        @Nullable ApiError error) {
    /** Returns the error code, or {@code ok}. */
    public String getOutcome() {
        return error == null ? "ok" : error.code();
    }
}
