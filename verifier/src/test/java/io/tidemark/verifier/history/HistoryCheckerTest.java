package io.tidemark.verifier.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Analyzer;
import io.tidemark.client.ApiError;
import io.tidemark.client.ChangesResponse.Change;
import io.tidemark.client.CollectionInfo;
import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.GetRequest;
import io.tidemark.client.GetResponse;
import io.tidemark.client.Json;
import io.tidemark.client.Patch;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.ScanResponse;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.VersionedDelete;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.reference.ReferenceAnalyzer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
    private static final long SECOND = 1_000_000_000;

    private final History history = new History(ReferenceAnalyzer.selectLatest(Analyzer.STANDARD), Map.of());

    private static WriteRequest createWrite(long number) {
        return new WriteRequest(List.of(new Document("t", "v" + number)), List.of(History.MARKER_PREFIX + number));
    }

    private void addChange(long commitTs, WriteRequest write) {
        history.changes().add(new Change(commitTs, write.upserts(), write.deletes()));
    }

    /** The write is acknowledged at second {@code commitTs}. */
    private void commitWrite(long commitTs) {
        history.writes()
                .add(new Exchange<>(createWrite(commitTs), commitTs * SECOND - 1, commitTs * SECOND, commitTs, null));
        addChange(commitTs, createWrite(commitTs));
    }

    private void failWrite(long number, String code, Long deadlineTs) {
        history.writes()
                .add(new Exchange<>(createWrite(number), 0, 1, null, new ApiError(code, "", false, deadlineTs)));
    }

    private void addGet(GetRequest request, long second, long snapshotTs, long versionTs) {
        GetResponse response =
                new GetResponse(snapshotTs, List.of(new StoredDocument("t", versionTs, "v" + versionTs, Map.of())));
        history.gets().add(new Exchange<>(request, second * SECOND, second * SECOND + 1, response, null));
    }

    private List<String> listBrokenPromises() {
        return HistoryChecker.checkHistory(history).stream()
                .map(text -> text.substring(0, text.indexOf(':')))
                .toList();
    }

    @Test
    void checksEachSnapshotOfALongHistoryExactlyOnce() {
        for (long commitTs = 1; commitTs <= 12_000; commitTs++) {
            commitWrite(commitTs);
        }
        List<Long> snapshots = List.of(2L, 5000L, 5001L, 5002L, 10_001L, 12_000L);
        snapshots.forEach(ts -> addGet(GetRequest.of(List.of("t")), ts, ts, ts));
        assertThat(listBrokenPromises()).isEmpty();

        snapshots.forEach(ts -> addGet(GetRequest.of(List.of("t")), ts, ts, ts - 1));
        assertThat(listBrokenPromises()).hasSize(snapshots.size()).containsOnly("P2");
    }

    @Test
    void checksScansAgainstVersionsAndAttributeOrder() {
        Map<String, Object> attributes = new TreeMap<>(Map.of("a", 1, "b", 2));
        WriteRequest write = new WriteRequest(
                        List.of(new Document("t", "", attributes)), List.of(History.MARKER_PREFIX))
                .plusVersionedDeletes(List.of(new VersionedDelete("d", 4)));
        history.writes().add(new Exchange<>(write, 0, 1, 1L, null));
        history.changes().add(new Change(1, write));
        StoredDocument document = new StoredDocument("t", 1, "", attributes);
        List<VersionedDelete> deletes = List.of(new VersionedDelete("d", 4));
        addScan(List.of(document), deletes, null);
        addScan(List.of(), deletes, "cursor");
        assertThat(listBrokenPromises()).isEmpty();

        addScan(List.of(document), List.of(), null);
        addScan(List.of(document, document), deletes, null);
        addScan(List.of(document), List.of(new VersionedDelete("d", 3)), null);
        addScan(List.of(new StoredDocument("t", 1, "", new TreeMap<>(attributes).reversed())), deletes, null);
        assertThat(listBrokenPromises()).containsExactly("P2", "P2", "P2", "P2");
    }

    private void addScan(List<StoredDocument> documents, List<VersionedDelete> deletes, String cursor) {
        history.scans()
                .add(List.of(new Exchange<>(
                        ScanRequest.DEFAULT, 2, 3, new ScanResponse(1, documents, deletes, cursor), null)));
    }

    @Test
    void detectsAWrongDocumentCount() {
        commitWrite(1);
        history.counts().add(new Exchange<>("count", SECOND, SECOND, new CollectionInfo(1, 1, 1), null));
        history.counts().add(new Exchange<>("count", SECOND, SECOND, new CollectionInfo(1, 2, 1), null));
        assertThat(listBrokenPromises()).containsExactly("P2");
    }

    @Test
    void acceptsAnExpiryOnlyWithCursorTtlAndThenRequiresIt() {
        SearchRequest request = SearchRequest.of("absent");
        SearchResponse page = Json.MAPPER.readValue("""
                {"snapshot_ts": 1, "manifest_version": 0, "hits": [], "window_exhausted": false}""", SearchResponse.class);
        ApiError expiry = new ApiError("cursor_expired", "", false, null);
        addTwoPages(request.withCursorTtlMs(1), page, null, expiry);
        assertThat(listBrokenPromises()).isEmpty();

        addTwoPages(request.withCursorTtlMs(1), page, page, null);
        addTwoPages(request, page, null, expiry);
        assertThat(listBrokenPromises()).containsExactly("P5", "P5");
    }

    private void addTwoPages(SearchRequest request, SearchResponse first, SearchResponse second, ApiError error) {
        history.searches()
                .add(List.of(
                        new Exchange<>(request, 0, 1, first, null),
                        new Exchange<>(request.withCursor("cursor"), 3 * SECOND, 4 * SECOND, second, error)));
    }

    @Test
    void acceptsATypeRefusalOnlyAtASnapshotWithAnotherType() {
        WriteRequest write = new WriteRequest(
                List.of(new Document("t", "", Map.of("private", "true"))), List.of(History.MARKER_PREFIX));
        history.writes().add(new Exchange<>(write, 0, 1, 1L, null));
        addChange(1, write);
        commitWrite(2);

        addTypeRefusal(1);
        assertThat(listBrokenPromises()).isEmpty();
        addTypeRefusal(2);
        assertThat(listBrokenPromises()).containsExactly("P2");
    }

    private void addTypeRefusal(long snapshotTs) {
        SearchRequest request = SearchRequest.of("note").withFilter(new Filter.Equal("private", true));
        ApiError error = new ApiError(
                "invalid_request", "'filter' compares field 'private' at snapshot_ts " + snapshotTs + ";", false, null);
        history.searches().add(List.of(new Exchange<>(request, 0, 1, null, error)));
    }

    @Test
    void detectsALostWrite() {
        commitWrite(1);
        history.changes().clear();
        assertThat(listBrokenPromises()).containsExactly("P1");
    }

    @Test
    void detectsARefusedLateOrRepeatedCommit() {
        failWrite(1, "unavailable", null);
        addChange(1, createWrite(1));
        failWrite(2, ApiError.COMMIT_UNKNOWN, 1L);
        addChange(2, createWrite(2));
        failWrite(3, ApiError.NO_RESPONSE, null);
        addChange(3, createWrite(3));
        addChange(4, createWrite(3));
        assertThat(listBrokenPromises()).containsExactly("P7", "P7", "P7");
    }

    @Test
    void detectsAStaleSnapshotAndAnIgnoredMinTs() {
        commitWrite(1);
        commitWrite(2);
        addGet(GetRequest.of(List.of("t")), 3, 1, 1);
        addGet(GetRequest.of(List.of("t")).withSnapshotTs(1), 5, 1, 1);
        assertThat(listBrokenPromises()).isEmpty();

        addGet(GetRequest.of(List.of("t")), 5, 1, 1);
        addGet(GetRequest.of(List.of("t")).withMinTs(2), 3, 1, 1);
        assertThat(listBrokenPromises()).containsExactly("P4", "P3");
    }

    @Test
    void detectsAnAcknowledgedPatchThatCannotApply() {
        commitWrite(1);
        WriteRequest write = new WriteRequest(List.of(), List.of(History.MARKER_PREFIX))
                .withPatches(List.of(new Patch("t", Map.of("a", Collections.nCopies(200_001, "")))));
        history.changes().add(new Change(2, write));
        history.writes().add(new Exchange<>(write, 2 * SECOND, 2 * SECOND, 2L, null));
        addGet(GetRequest.of(List.of("t")), 3, 2, 1);

        assertThat(listBrokenPromises()).containsExactly("P1");
    }
}
