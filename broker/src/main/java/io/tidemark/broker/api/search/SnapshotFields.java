package io.tidemark.broker.api.search;

import io.tidemark.api.Limits;
import io.tidemark.broker.json.JsonInput;
import io.tidemark.broker.snapshot.SnapshotRequest;
import java.util.OptionalLong;

/** Collects the fields that every read accepts: {@code min_ts}, {@code snapshot_ts} and {@code timeout_ms}. */
final class SnapshotFields {
    private final JsonInput input;
    private long minTs;
    private OptionalLong snapshotTs = OptionalLong.empty();
    private int timeoutMs;

    SnapshotFields(JsonInput input, int defaultTimeoutMs) {
        this.input = input;
        this.timeoutMs = defaultTimeoutMs;
    }

    /** Reads the current field, or refuses it as unknown; {@code otherNames} are those that the caller accepts. */
    void readField(String name, String otherNames) {
        switch (name) {
            case "min_ts" ->
                minTs = input.readOptionalLong(0, JsonInput.MAX_TIMESTAMP).orElse(0);
            case "snapshot_ts" -> snapshotTs = input.readOptionalLong(0, JsonInput.MAX_TIMESTAMP);
            case "timeout_ms" -> timeoutMs = input.readOptionalInteger(1, Limits.MAX_TIMEOUT_MS, timeoutMs);
            default -> throw input.refuseField(otherNames + ", min_ts, snapshot_ts or timeout_ms");
        }
    }

    SnapshotRequest createSnapshotRequest() {
        if (snapshotTs.orElse(minTs) < minTs) {
            throw JsonInput.createFailure("'snapshot_ts' is below 'min_ts'; pass only one of them");
        }
        return new SnapshotRequest(minTs, snapshotTs);
    }

    int getTimeoutMs() {
        return timeoutMs;
    }
}
