package io.tidemark.client;

import org.jspecify.annotations.Nullable;

/** A request that was refused, or whose response did not arrive. */
public final class TidemarkClientException extends RuntimeException {
    private static final long serialVersionUID = 1;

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

    /** Returns whether a write that failed with this exception may still have committed. */
    public boolean isOutcomeUnknown() {
        return switch (error.code()) {
            case ApiError.CONNECTION_FAILED, "unavailable" -> false;
            default -> httpStatus < 400 || httpStatus >= 500;
        };
    }
}
