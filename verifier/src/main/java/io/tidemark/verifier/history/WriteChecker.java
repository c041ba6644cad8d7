package io.tidemark.verifier.history;

import io.tidemark.client.ApiError;
import io.tidemark.client.ChangesResponse.Change;
import io.tidemark.client.WriteRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compares the outcome that each writer saw with the change feed: P1, P6, P7 and timestamp order. */
final class WriteChecker {
    private WriteChecker() {}

    static void checkWrites(History history, Acknowledgments acknowledgments, Consumer<String> violations) {
        Map<String, Change> changesByMarker = new HashMap<>();
        long previousTs = 0;
        for (Change change : history.changes()) {
            if (change.commitTs() <= previousTs) {
                violations.accept("P1: commit_ts " + change.commitTs() + " follows " + previousTs + " in the feed");
            }
            previousTs = change.commitTs();
            if (changesByMarker.put(findMarker(change.deletes()), change) != null) {
                violations.accept("P7: " + findMarker(change.deletes()) + " committed twice");
            }
        }
        for (Exchange<WriteRequest, Long> write : history.writes()) {
            String marker = findMarker(write.request().deletes());
            Change change = changesByMarker.remove(marker);
            if (change != null) {
                if (!change.request().equals(write.request())) {
                    violations.accept("P6: " + marker + " committed with other content");
                }
                if (change.commitTs() <= acknowledgments.getMaximumTsBefore(write.sentNanos())) {
                    violations.accept("P1: " + marker + " precedes a write that was acknowledged before it was sent");
                }
            }
            checkOutcome(marker, write, change).ifPresent(violations);
        }
        changesByMarker.forEach((marker, change) ->
                violations.accept("P1: no client sent " + marker + ", which committed at " + change.commitTs()));
    }

    private static Optional<String> checkOutcome(
            String marker, Exchange<WriteRequest, Long> write, @Nullable Change change) {
        ApiError error = write.error();
        if (error == null) {
            return describeIf(
                    change == null || !Long.valueOf(change.commitTs()).equals(write.response()),
                    "P1: " + marker + ", acknowledged at " + write.response() + ", is lost or moved");
        }
        return switch (error.code()) {
            case ApiError.NO_RESPONSE -> Optional.empty();
            case ApiError.COMMIT_UNKNOWN ->
                describeIf(
                        error.commitDeadlineTs() == null
                                || (change != null && change.commitTs() > error.commitDeadlineTs()),
                        "P7: " + marker + " broke its commit_deadline_ts " + error.commitDeadlineTs());
            case ApiError.CONNECTION_FAILED, "overloaded", "unavailable" ->
                describeIf(change != null, "P7: " + marker + " was refused with " + error.code() + " and committed");
            default -> Optional.of("API: " + marker + " got the unexpected error " + error);
        };
    }

    private static Optional<String> describeIf(boolean isViolated, String description) {
        return isViolated ? Optional.of(description) : Optional.empty();
    }

    private static String findMarker(List<String> deletes) {
        return deletes.stream()
                .filter(id -> id.startsWith(History.MARKER_PREFIX))
                .findFirst()
                .orElse("a write without a marker");
    }
}
