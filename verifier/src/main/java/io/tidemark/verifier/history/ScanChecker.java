package io.tidemark.verifier.history;

import io.tidemark.client.ScanRequest;
import io.tidemark.client.ScanResponse;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.VersionedDelete;
import io.tidemark.verifier.reference.WriteResolver;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares the pages of a scan with the collection at their snapshot. */
final class ScanChecker {
    /** Map equality ignores the order of attributes, which patches must keep. */
    private record OrderedDocument(StoredDocument document, List<String> attributeNames) {}

    private ScanChecker() {}

    /** {@code pages} start with the first, and may stop before the last. */
    static Optional<String> findDefect(WriteResolver state, ScanRequest request, List<ScanResponse> pages) {
        Set<Object> unseen = streamEntries(state.listDocuments(), state.listVersionedDeletes())
                .collect(Collectors.toCollection(HashSet::new));
        for (ScanResponse page : pages) {
            if (page.snapshotTs() != pages.getFirst().snapshotTs()) {
                return Optional.of("moved to snapshot " + page.snapshotTs());
            }
            if (request.limit() != null && page.documents().size() > request.limit()) {
                return Optional.of("has a page of " + page.documents().size() + " documents");
            }
            for (Object entry : streamEntries(page.documents(), page.deletes()).toList()) {
                if (!unseen.remove(entry)) {
                    return Optional.of("returned the wrong or repeated " + entry);
                }
            }
        }
        return pages.getLast().nextCursor() == null
                ? unseen.stream().findFirst().map(entry -> "omitted " + entry)
                : Optional.empty();
    }

    private static Stream<Object> streamEntries(List<StoredDocument> documents, List<VersionedDelete> deletes) {
        return Stream.concat(
                documents.stream()
                        .map(document -> new OrderedDocument(
                                document, List.copyOf(document.attributes().keySet()))),
                deletes.stream());
    }
}
