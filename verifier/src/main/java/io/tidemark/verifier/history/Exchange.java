package io.tidemark.verifier.history;

import io.tidemark.client.ApiError;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One request with either its response or its error. */
public record Exchange<Q, R>(
        Q request,
        long sentNanos,
        long receivedNanos,
        @Nullable R response,
        @Nullable ApiError error) {
    private static final Pattern TYPE_REFUSAL =
            Pattern.compile("^'(?:filter|boosts)' compares .* at snapshot_ts (\\d+);");

    /** Returns the snapshot at which a filter was refused for its operand types. That refusal is an answer, not a failure. */
    public OptionalLong findTypeRefusalTs() {
        if (error == null || !error.code().equals("invalid_request")) {
            return OptionalLong.empty();
        }
        Matcher matcher = TYPE_REFUSAL.matcher(error.message());
        return matcher.find() ? OptionalLong.of(Long.parseLong(matcher.group(1))) : OptionalLong.empty();
    }

    public boolean isAnswered() {
        return error == null || findTypeRefusalTs().isPresent();
    }

    /** Returns the error code, or {@code ok} for an answer. */
    public String getOutcome() {
        return isAnswered() ? "ok" : Objects.requireNonNull(error).code();
    }
}
