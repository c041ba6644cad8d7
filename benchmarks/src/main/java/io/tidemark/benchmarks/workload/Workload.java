package io.tidemark.benchmarks.workload;

import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.WriteRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A workload directory. The nested records are the lines of its four files. */
public record Workload(Path directory) {
    public record CollectionLine(String collection, long expectedDocumentCount) {}

    public record LoadLine(String collection, String id, String text, Map<String, Object> attributes) {
        public Document toDocument() {
            return new Document(id, text, attributes);
        }
    }

    /** @param readYourWrite whether a query with {@code min_ts} follows the acknowledgment */
    public record WriteLine(String collection, List<Document> upserts, List<String> deletes, boolean readYourWrite) {
        public WriteLine {
            upserts = Objects.requireNonNullElse(upserts, List.of());
            deletes = Objects.requireNonNullElse(deletes, List.of());
        }

        public WriteRequest toRequest() {
            return new WriteRequest(upserts, deletes);
        }

        public List<String> listIds() {
            return Stream.concat(upserts.stream().map(Document::id), deletes.stream())
                    .toList();
        }
    }

    /** Absent fields default to one page of a hybrid top-10 search. */
    public record QueryLine(
            String collection,
            SearchMode mode,
            String query,
            @Nullable Filter filter,
            int limit,
            int pageCount,
            long pageDelayMs) {
        public QueryLine {
            mode = Objects.requireNonNullElse(mode, SearchMode.HYBRID);
            limit = limit == 0 ? SearchRequest.DEFAULT_LIMIT : limit;
            pageCount = Math.max(1, pageCount);
        }

        public SearchRequest toRequest() {
            return toRequest(mode);
        }

        public SearchRequest toRequest(SearchMode requestMode) {
            return EqualWeights.addWeights(SearchRequest.of(query)
                    .withMode(requestMode)
                    .withFilter(filter)
                    .withLimit(limit));
        }
    }

    public Path getCollectionsFile() {
        return directory.resolve("collections.ndjson");
    }

    public Path getLoadFile() {
        return directory.resolve("load.ndjson");
    }

    public Path getWritesFile() {
        return directory.resolve("writes.ndjson");
    }

    public Path getQueriesFile() {
        return directory.resolve("queries.ndjson");
    }

    public List<CollectionLine> readCollections() {
        return NdjsonReader.readAllRecords(getCollectionsFile(), CollectionLine.class);
    }
}
