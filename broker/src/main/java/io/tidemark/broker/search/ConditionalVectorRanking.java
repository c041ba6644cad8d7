package io.tidemark.broker.search;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.query.merge.LaneHit;
import io.tidemark.query.merge.Scored;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The vector lane's ranking of the documents that <i>qualify</i>: they pass a hybrid search's filter, phrases, exclusions and
 * {@code "match": "all"}. Vector readers have no text, so two scans take turns, and the first that finishes has the ranking:
 *
 * <ul>
 *   <li>One pages through the nearest neighbours and keeps those that qualify. It is short if many documents qualify.
 *   <li>The other pages through all documents that qualify and scores their vectors. It is short if few do.
 * </ul>
 *
 * <p>The turns depend only on the request and the snapshot, so every page of a search gets the same ranking.
 */
record ConditionalVectorRanking(Lanes lanes) {
    /** A search is refused once both scans have read more documents. */
    static final int MAX_SCANNED_COUNT = 100_000;

    static final int MAX_PAGE_SIZE = 4_096;
    private static final int FIRST_PAGE_SIZE = 1_024;

    /** @param omitsMatches whether the approximate ranking lacks a match; valid only on its last page */
    record Neighbours(List<LaneHit> hits, boolean isLastPage, boolean omitsMatches) {}

    /** Blocking queries of one search at one snapshot. */
    interface Lanes {
        Neighbours listNeighbours(LaneHit after, int hitCount);

        /** Pages through the documents that qualify, in a fixed order. */
        List<LaneHit> listQualifying(@Nullable LaneHit after, int hitCount);

        List<LaneHit> retainQualifying(List<LaneHit> neighbours);

        /** Returns at least the best {@code hitCount} vector hits among {@code documents}, or all, in any order. */
        List<LaneHit> scoreVectors(List<LaneHit> documents, int hitCount);
    }

    /** Returns fewer than {@code hitCount} hits only if no further document with a vector qualifies. */
    List<LaneHit> findTopHits(Neighbours firstPage, int hitCount) {
        Neighbours neighbours = firstPage;
        List<LaneHit> retainedHits = List.of();
        List<LaneHit> scoredHits = List.of();
        LaneHit lastQualifying = null;
        int scannedCount = 0;
        for (int pageSize = FIRST_PAGE_SIZE; ; pageSize = Math.min(MAX_PAGE_SIZE, 2 * pageSize)) {
            retainedHits = mergeHits(retainedHits, lanes.retainQualifying(neighbours.hits()), hitCount);
            if (retainedHits.size() == hitCount || (neighbours.isLastPage() && !neighbours.omitsMatches())) {
                return retainedHits;
            }
            if (scannedCount > MAX_SCANNED_COUNT) {
                throw createCostFailure(retainedHits.size(), hitCount);
            }
            List<LaneHit> qualifying = lanes.listQualifying(lastQualifying, pageSize);
            scoredHits = mergeHits(scoredHits, lanes.scoreVectors(qualifying, hitCount), hitCount);
            if (qualifying.size() < pageSize) {
                return scoredHits;
            }
            lastQualifying = qualifying.getLast();
            neighbours = neighbours.isLastPage()
                    ? new Neighbours(List.of(), true, true)
                    : lanes.listNeighbours(neighbours.hits().getLast(), pageSize);
            scannedCount += pageSize;
        }
    }

    /** Returns true if a document outside {@code ids} qualifies and has a vector, or if too many without one qualify to tell. */
    boolean mayHaveOtherMatch(Set<ByteString> ids) {
        LaneHit after = null;
        int pageSize = ids.size() + 1;
        for (int scannedCount = 0; scannedCount <= MAX_SCANNED_COUNT; pageSize = MAX_PAGE_SIZE) {
            List<LaneHit> qualifying = lanes.listQualifying(after, pageSize);
            List<LaneHit> others =
                    qualifying.stream().filter(hit -> !ids.contains(hit.id())).toList();
            boolean hasMatch = !lanes.scoreVectors(others, 1).isEmpty();
            if (hasMatch || qualifying.size() < pageSize) {
                return hasMatch;
            }
            after = qualifying.getLast();
            scannedCount += pageSize;
        }
        return true;
    }

    private static List<LaneHit> mergeHits(List<LaneHit> left, List<LaneHit> right, int hitCount) {
        return Stream.concat(left.stream(), right.stream()).collect(Comparators.least(hitCount, Scored::compareRanks));
    }

    private static TidemarkException createCostFailure(int foundCount, int hitCount) {
        return new TidemarkException(
                ErrorCode.INVALID_REQUEST,
                "Over " + MAX_SCANNED_COUNT
                        + " documents satisfy the phrases, exclusions and 'match' of this hybrid search, but only "
                        + foundCount + " are among as many nearest vectors, and 'rank_window' is " + hitCount
                        + "; lower 'rank_window', narrow 'filter', or set 'mode' to keyword");
    }
}
