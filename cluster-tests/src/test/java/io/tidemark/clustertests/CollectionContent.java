package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.tidemark.client.Document;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.ScanResponse;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClient;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One snapshot of a collection, by id. */
record CollectionContent(Map<String, StoredDocument> documents, Map<String, Long> deleteVersions) {
    static CollectionContent scanCollection(TidemarkClient client, String collection) {
        CollectionContent content = new CollectionContent(new TreeMap<>(), new TreeMap<>());
        ScanRequest request = ScanRequest.DEFAULT
                .withMinTs(client.getCollection(collection).snapshotTs())
                .withLimit(5000)
                .withTimeoutMs(30_000);
        for (ScanResponse page : client.scanPages(collection, request)) {
            page.documents().forEach(document -> content.documents.put(document.id(), document));
            page.deletes().forEach(delete -> content.deleteVersions.put(delete.id(), delete.version()));
        }
        return content;
    }

    /** Compares all but the commit timestamps, and the exact answers to {@code search}. */
    static void assertSameContent(TidemarkClient client, String actualName, String expectedName, SearchRequest search) {
        CollectionContent actual = scanCollection(client, actualName);
        CollectionContent expected = scanCollection(client, expectedName);
        assertThat(Maps.difference(actual.getDocumentsById(), expected.getDocumentsById()))
                .hasToString("equal");
        assertThat(actual.deleteVersions).isEqualTo(expected.deleteVersions);
        assertThat(searchExactly(client, actualName, search))
                .isNotEmpty()
                .isEqualTo(searchExactly(client, expectedName, search));
    }

    private Map<String, Document> getDocumentsById() {
        return Maps.transformValues(documents, StoredDocument::toDocument);
    }

    private static List<String> searchExactly(TidemarkClient client, String collection, SearchRequest search) {
        SearchRequest request = search.withExact(true)
                .withLimit(50)
                .withMinTs(client.getCollection(collection).snapshotTs())
                .withTimeoutMs(30_000);
        return client.search(collection, request).hits().stream()
                .map(hit -> hit.id() + " " + hit.keyword() + " " + hit.vector())
                .toList();
    }
}
