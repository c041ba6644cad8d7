package io.tidemark.api;

import java.util.Locale;

/** The error codes of the HTTP API. */
public enum ErrorCode {
    INVALID_REQUEST(400, false),
    UNAUTHORIZED(401, false),
    FORBIDDEN(403, false),
    COLLECTION_NOT_FOUND(404, false),
    COLLECTION_EXISTS(409, false),
    CURSOR_EXPIRED(410, false),
    SNAPSHOT_EXPIRED(410, false),
    COMMIT_DEADLINE_PASSED(410, false),
    PAYLOAD_TOO_LARGE(413, false),
    OVERLOADED(429, true),
    INTERNAL(500, false),
    TOO_STALE(503, true),
    MIN_TS_NOT_REACHED(503, true),
    UNAVAILABLE(503, true),
    DEADLINE_EXCEEDED(504, true),
    COMMIT_UNKNOWN(504, false);

    private final int httpStatus;
    private final boolean retryable;

    ErrorCode(int httpStatus, boolean retryable) {
        this.httpStatus = httpStatus;
        this.retryable = retryable;
    }

    public static ErrorCode parseWireName(String wireName) {
        return valueOf(wireName.toUpperCase(Locale.ROOT));
    }

    public String getWireName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public int getHttpStatus() {
        return httpStatus;
    }

    public boolean isRetryable() {
        return retryable;
    }
}
