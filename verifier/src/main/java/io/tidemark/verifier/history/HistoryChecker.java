package io.tidemark.verifier.history;

import io.tidemark.client.ApiError;
import io.tidemark.client.CollectionInfo;
import io.tidemark.client.GetRequest;
import io.tidemark.client.GetResponse;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.ScanResponse;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.reference.ReferenceFields;
import io.tidemark.verifier.reference.ResponseChecker;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Checks a history against promises P1 to P7. Each violation starts with the name of the promise. */
public final class HistoryChecker {
    private static final Duration MAX_STALENESS = Duration.ofSeconds(2);
    /** Brokers enforce an expiry in cluster time, which they know only through cuts. */
    private static final Duration EXPIRY_TOLERANCE = Duration.ofSeconds(2);

    private static final Set<String> ALLOWED_READ_OUTCOMES = Set.of(
            "ok",
            "overloaded",
            "too_stale",
            "min_ts_not_reached",
            "unavailable",
            "deadline_exceeded",
            ApiError.CONNECTION_FAILED,
            ApiError.NO_RESPONSE);

    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private final SnapshotReplayer replayer;
    private final Acknowledgments acknowledgments;

    private HistoryChecker(History history) {
        replayer = new SnapshotReplayer(history.analyzer(), history.textFieldWeights());
        acknowledgments = new Acknowledgments(history.writes());
    }

    /** Every recorded snapshot must have been within the retention: only {@code cursor_ttl_ms} justifies an expiry. */
    public static List<String> checkHistory(History history) {
        HistoryChecker checker = new HistoryChecker(history);
        WriteChecker.checkWrites(history, checker.acknowledgments, checker.violations::add);
        history.writes().forEach(checker::checkPatches);
        history.streamReads().forEach(checker::checkOutcome);
        history.searches().forEach(checker::checkSearch);
        history.gets().forEach(checker::checkGet);
        history.scans().forEach(checker::checkScan);
        history.counts().forEach(checker::checkCount);
        checker.replayer.runChecks(List.copyOf(history.changes()));
        return List.copyOf(checker.violations);
    }

    private void checkPatches(Exchange<WriteRequest, Long> write) {
        Long commitTs = write.response();
        if (commitTs != null && !write.request().patches().isEmpty()) {
            replayer.addStateCheck(commitTs, state -> {
                if (state.hasOversizedPatch(commitTs)) {
                    violations.add(
                            "P1: the write acknowledged at " + commitTs + " has a patch that is too large to apply");
                }
            });
        }
    }

    private void checkOutcome(Exchange<?, ?> read) {
        boolean isRequestedExpiry = read.getOutcome().equals("cursor_expired")
                && read.request() instanceof SearchRequest search
                && search.cursorTtlMs() != null;
        if (!isRequestedExpiry && !ALLOWED_READ_OUTCOMES.contains(read.getOutcome())) {
            String promise = read.getOutcome().endsWith("_expired") ? "P5" : "API";
            violations.add(promise + ": unexpected " + read.error() + " for " + read.request());
        }
    }

    private void checkSearch(List<Exchange<SearchRequest, SearchResponse>> exchanges) {
        exchanges.forEach(this::checkTypeRefusal);
        List<SearchResponse> pages = listResponses(exchanges);
        if (pages.isEmpty()) {
            return;
        }
        SearchRequest request = exchanges.getFirst().request();
        long snapshotTs = pages.getFirst().snapshotTs();
        checkSnapshotTs(exchanges.getFirst(), snapshotTs, request.minTs(), request.snapshotTs());
        checkCursorExpiry(exchanges);
        replayer.addCheck(snapshotTs, reference -> {
            List<String> differences = ResponseChecker.checkPages(reference, request, pages);
            if (!differences.isEmpty()) {
                boolean isFirstPageRight = ResponseChecker.checkResponse(reference, request, pages.getFirst())
                        .isEmpty();
                violations.add((isFirstPageRight ? "P5: " : "P2: ") + differences.getFirst() + "; snapshot_ts "
                        + snapshotTs + "; " + request);
            }
        });
    }

    private void checkTypeRefusal(Exchange<SearchRequest, SearchResponse> exchange) {
        SearchRequest request = exchange.request();
        exchange.findTypeRefusalTs().ifPresent(snapshotTs -> {
            checkSnapshotTs(exchange, snapshotTs, request.minTs(), request.snapshotTs());
            replayer.addCheck(snapshotTs, reference -> {
                if (!ResponseChecker.hasMistypedFilter(reference, request, snapshotTs)) {
                    violations.add("P2: a valid filter got " + exchange.error() + "; " + request);
                }
            });
        });
    }

    private void checkScan(List<Exchange<ScanRequest, ScanResponse>> exchanges) {
        List<ScanResponse> pages = listResponses(exchanges);
        if (pages.isEmpty()) {
            return;
        }
        ScanRequest request = exchanges.getFirst().request();
        long snapshotTs = pages.getFirst().snapshotTs();
        checkSnapshotTs(exchanges.getFirst(), snapshotTs, request.minTs(), request.snapshotTs());
        replayer.addStateCheck(
                snapshotTs,
                state -> ScanChecker.findDefect(state, request, pages)
                        .ifPresent(defect -> violations.add("P2: scan at snapshot_ts " + snapshotTs + " " + defect)));
    }

    private static <Q, R> List<R> listResponses(List<Exchange<Q, R>> exchanges) {
        return exchanges.stream()
                .map(Exchange::response)
                .filter(Objects::nonNull)
                .toList();
    }

    private void checkCursorExpiry(List<Exchange<SearchRequest, SearchResponse>> exchanges) {
        SearchRequest request = exchanges.getFirst().request();
        if (request.cursorTtlMs() == null) {
            return;
        }
        long expiryNanos = exchanges.getFirst().receivedNanos()
                + EXPIRY_TOLERANCE.plusMillis(request.cursorTtlMs()).toNanos();
        if (exchanges.stream().anyMatch(page -> page.error() == null && page.sentNanos() - expiryNanos > 0)) {
            violations.add("P5: a page was served after cursor_ttl_ms; " + request);
        }
    }

    private void checkCount(Exchange<String, CollectionInfo> exchange) {
        CollectionInfo response = exchange.response();
        if (response == null) {
            return;
        }
        checkSnapshotTs(exchange, response.snapshotTs(), null, null);
        replayer.addCheck(response.snapshotTs(), reference -> {
            int expectedCount = reference.countDocuments(response.snapshotTs());
            if (response.documentCount() != expectedCount) {
                violations.add("P2: " + response + " has a wrong document_count, expected " + expectedCount);
            }
        });
    }

    private void checkGet(Exchange<GetRequest, GetResponse> exchange) {
        GetRequest request = exchange.request();
        GetResponse response = exchange.response();
        if (response == null) {
            return;
        }
        checkSnapshotTs(exchange, response.snapshotTs(), request.minTs(), request.snapshotTs());
        replayer.addCheck(response.snapshotTs(), reference -> {
            List<StoredDocument> expected = request.ids().stream()
                    .map(id -> reference.getDocument(id, response.snapshotTs()))
                    .filter(Objects::nonNull)
                    .map(document -> ReferenceFields.selectFields(document, request.fields()))
                    .toList();
            if (!expected.equals(response.documents())) {
                violations.add("P2: get at snapshot_ts " + response.snapshotTs() + " returned "
                        + describeVersions(response.documents()) + ", expected " + describeVersions(expected));
            }
        });
    }

    private static List<String> describeVersions(List<StoredDocument> documents) {
        return documents.stream()
                .map(document -> document.id() + "@" + document.commitTs() + " version " + document.version() + " "
                        + document.attributes())
                .toList();
    }

    private void checkSnapshotTs(
            Exchange<?, ?> read, long snapshotTs, @Nullable Long minTs, @Nullable Long requestedTs) {
        if (minTs != null && snapshotTs < minTs) {
            violations.add("P3: snapshot_ts " + snapshotTs + " is below min_ts " + minTs);
        }
        long floorTs = acknowledgments.getMaximumTsBefore(read.sentNanos() - MAX_STALENESS.toNanos());
        if (requestedTs != null && snapshotTs != requestedTs) {
            violations.add("P2: snapshot_ts " + snapshotTs + " is not the requested " + requestedTs);
        } else if (requestedTs == null && snapshotTs < floorTs) {
            violations.add("P4: snapshot_ts " + snapshotTs + " misses the write at " + floorTs
                    + ", acknowledged 2 s or more before the request");
        }
    }
}
