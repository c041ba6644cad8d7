package io.tidemark.client;

import org.jspecify.annotations.Nullable;

/**
 * The body of an error response.
 *
 * @param commitDeadlineTs after an unknown outcome: the write commits no later than this timestamp, or never
 */
public record ApiError(
        String code,
        String message,
        boolean retryable,
        @Nullable Long commitDeadlineTs) {
    /** The server does not know whether the write commits. */
    public static final String COMMIT_UNKNOWN = "commit_unknown";

    /** The write did not commit by its {@link WriteRequest#commitDeadlineTs}, and never will. */
    public static final String COMMIT_DEADLINE_PASSED = "commit_deadline_passed";

    /** Set by the client: no connection was established, so the request was not sent. */
    public static final String CONNECTION_FAILED = "connection_failed";

    /** Set by the client: the request may have been executed, but no valid response arrived. */
    public static final String NO_RESPONSE = "no_response";
}
