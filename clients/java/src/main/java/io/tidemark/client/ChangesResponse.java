package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A page of the change feed: complete and in commit order up to {@code throughTs}.
 *
 * @param epochId names the history of {@code throughTs}; store the two together
 */
public record ChangesResponse(
        List<Change> changes, long throughTs, @Nullable String epochId) {
    public ChangesResponse(List<Change> changes, long throughTs) {
        this(changes, throughTs, null);
    }

    /** One committed write request as it was sent, including the operations that a higher version made ineffective. */
    public record Change(long commitTs, WriteRequest request) {
        public Change(long commitTs, List<Document> upserts, List<String> deletes) {
            this(commitTs, new WriteRequest(upserts, deletes));
        }

        public List<Document> upserts() {
            return request.upserts();
        }

        public List<String> deletes() {
            return request.deletes();
        }

        @JsonValue
        WriteJson toJson() {
            return WriteJson.fromRequest(commitTs, request);
        }

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static Change fromJson(WriteJson json) {
            return new Change(Objects.requireNonNull(json.commitTs()), json.toRequest());
        }
    }
}
