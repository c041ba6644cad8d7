package io.tidemark.client;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A request that was refused, or whose response did not arrive. */
public final class TidemarkClientException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The codes that prove that a request had no effect. A status proves nothing, because a proxy may have chosen it. */
    private static final Set<String> REFUSAL_CODES = Set.of(
            ApiError.CONNECTION_FAILED,
            ApiError.COMMIT_DEADLINE_PASSED,
            "invalid_request",
            "unauthorized",
            "forbidden",
            "collection_not_found",
            "collection_exists",
            "cursor_expired",
            "snapshot_expired",
            "payload_too_large",
            "overloaded",
            "unavailable");

    private final int httpStatus;
    private final transient ApiError error;

    public TidemarkClientException(int httpStatus, ApiError error, @Nullable Throwable cause) {
        // An overloaded cluster refuses thousands of requests a second, so those have no stack trace.
        super(error.code() + ": " + error.message(), cause, true, httpStatus != 429);
        this.httpStatus = httpStatus;
        this.error = error;
    }

    /** Returns the HTTP status, or 0 if no response arrived. */
    public int getHttpStatus() {
        return httpStatus;
    }

    public ApiError getError() {
        return error;
    }

    /** Returns the error code, such as {@code too_stale}. */
    public String getCode() {
        return error.code();
    }

    /** Returns whether a write or a drop that failed with this exception may still have committed. */
    public boolean isOutcomeUnknown() {
        return !REFUSAL_CODES.contains(error.code());
    }
}
