package io.tidemark.broker.search;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.fanout.Deadline;
import io.tidemark.broker.snapshot.FreshnessProof;
import io.tidemark.broker.snapshot.SnapshotRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Answers the pages of a search, and decides how long its cursors live. */
public final class SearchService {
    private final ClusterView view;
    private final ReadOpener opener;
    private final FreshnessProof freshness;
    private final long retentionMs;
    private final CursorCodec codec;

    public SearchService(ClusterView view, ReadOpener opener, FreshnessProof freshness, Duration snapshotRetention) {
        this.view = view;
        this.opener = opener;
        this.freshness = freshness;
        this.retentionMs = snapshotRetention.toMillis();
        this.codec = new CursorCodec(view.getCursorKey());
    }

    public SearchPage searchCollection(String name, SearchRequest request, Deadline deadline, Reservation memory) {
        return opener.retryAfterDrop(name, deadline, () -> searchOnce(name, request, deadline, memory));
    }

    private SearchPage searchOnce(String name, SearchRequest request, Deadline deadline, Reservation memory) {
        long queryDigest = CursorCodec.computeQueryDigest(name, request);
        if (request.cursor() != null) {
            Cursor cursor = codec.decodeCursor(request.cursor());
            checkCursor(cursor, request, queryDigest);
            return continueSearch(name, request, cursor, deadline, memory);
        }
        try (SnapshotRead read =
                opener.openRead(name, request.snapshot(), request.mode().getRequiredLanes(), deadline)) {
            Cursor start = new Cursor(
                    read.getCollection().getId(),
                    read.getSnapshotTs(),
                    view.getLatestCut().getManifestVersion(),
                    freshness.estimateCurrentTs() + TimeUnit.MILLISECONDS.toMicros(getCursorTtlMs(request)),
                    queryDigest,
                    0,
                    0,
                    Statistics.getDefaultInstance(),
                    SearchAfter.getDefaultInstance());
            return readPage(read, request, start, memory);
        }
    }

    private SearchPage continueSearch(
            String name, SearchRequest request, Cursor cursor, Deadline deadline, Reservation memory) {
        SnapshotRequest snapshot = SnapshotRequest.createExact(cursor.snapshotTs());
        try (SnapshotRead read = opener.openRead(name, snapshot, request.mode().getRequiredLanes(), deadline)) {
            if (read.getCollection().getId() != cursor.collectionId()) {
                throw createExpiryFailure("collection '" + name + "' was dropped and created again");
            }
            return readPage(read, request, cursor, memory);
        } catch (TidemarkException e) {
            throw switch (e.getCode()) {
                case SNAPSHOT_EXPIRED ->
                    createExpiryFailure("snapshot " + cursor.snapshotTs() + " is no longer retained");
                // The client set no min_ts: this broker's view is behind the one that issued the cursor.
                case MIN_TS_NOT_REACHED ->
                    new TidemarkException(
                            ErrorCode.UNAVAILABLE,
                            "This broker has not reached the cursor's snapshot " + cursor.snapshotTs()
                                    + "; retry on another broker");
                default -> e;
            };
        }
    }

    private SearchPage readPage(SnapshotRead read, SearchRequest request, Cursor position, Reservation memory) {
        PageRanking ranking = PageRanking.rankPage(read, request, position);
        List<RankedHit> hits = ranking.hits();
        List<StoredDocument> documents =
                read.fetchDocuments(hits.stream().map(RankedHit::id).toList(), memory);
        for (int i = 0; i < hits.size(); i++) {
            RankedHit hit = hits.get(i);
            if (i >= documents.size()
                    || documents.get(i).getCommitTs() != hit.commitTs()
                    || !documents.get(i).getId().equals(hit.id())) {
                throw new TidemarkException(
                        ErrorCode.UNAVAILABLE,
                        "The stored document '" + hit.id().toStringUtf8() + "' is not the ranked version "
                                + hit.commitTs() + " at snapshot " + position.snapshotTs() + "; retry");
            }
        }
        return new SearchPage(
                position.snapshotTs(),
                position.manifestVersion(),
                hits,
                documents,
                ranking.next() == null ? null : codec.encodeCursor(ranking.next()),
                ranking.isWindowExhausted());
    }

    /** An explicit snapshot may be pinned, so only its cursors may outlive the retention. The horizon still ends them. */
    private long getCursorTtlMs(SearchRequest request) {
        long ttlMs = request.cursorTtlMs().orElse(retentionMs);
        return request.snapshot().exactTs().isPresent() ? ttlMs : Math.min(ttlMs, retentionMs);
    }

    private void checkCursor(Cursor cursor, SearchRequest request, long queryDigest) {
        SnapshotRequest snapshot = request.snapshot();
        if (cursor.queryDigest() != queryDigest
                || snapshot.minTs() > cursor.snapshotTs()
                || snapshot.exactTs().orElse(cursor.snapshotTs()) != cursor.snapshotTs()) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "'cursor' belongs to a different search; repeat the first request unchanged and add 'cursor'");
        }
        if (freshness.estimateCurrentTs() > cursor.expiresTs()) {
            throw createExpiryFailure("it was valid until timestamp " + cursor.expiresTs());
        }
    }

    private static TidemarkException createExpiryFailure(String reason) {
        return new TidemarkException(ErrorCode.CURSOR_EXPIRED, "'cursor' expired: " + reason + "; start a new search");
    }
}
