package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.search.RankedHit.LaneRank;
import io.tidemark.query.merge.LaneHit;
import io.tidemark.query.merge.Scored;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;

/**
 * The reciprocal rank fusion of the two lanes, by score descending and then by id. A page needs few of its hits, so it creates
 * a hit when that is read. An <i>entry</i> is an index into the keyword hits followed by the vector hits; a document that both
 * lanes rank has the keyword lane's.
 */
final class FusedRanking extends AbstractList<RankedHit> {
    static final double RANK_CONSTANT = 60;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final LaneHit[] hits;
    private final int keywordCount;

    /** By entry; 0 if the vector lane does not rank the document. */
    private final int[] vectorRanks;

    private final float[] scores;
    private final int[] rankedEntries;
    private int size;

    FusedRanking(List<LaneHit> keywordHits, List<LaneHit> vectorHits, LaneWeights weights) {
        keywordCount = keywordHits.size();
        hits = new LaneHit[keywordCount + vectorHits.size()];
        for (int entry = 0; entry < hits.length; entry++) {
            hits[entry] = entry < keywordCount ? keywordHits.get(entry) : vectorHits.get(entry - keywordCount);
        }
        vectorRanks = new int[hits.length];
        scores = new float[hits.length];
        rankedEntries = new int[hits.length];
        joinLanes();
        for (int entry = 0; entry < hits.length; entry++) {
            boolean hasKeywordScore = entry < keywordCount && weights.keyword() > 0;
            boolean hasVectorScore = vectorRanks[entry] > 0 && weights.vector() > 0;
            if (hasKeywordScore || hasVectorScore) {
                scores[entry] = (float) ((hasKeywordScore ? weights.keyword() / (RANK_CONSTANT + entry + 1) : 0)
                        + (hasVectorScore ? weights.vector() / (RANK_CONSTANT + vectorRanks[entry]) : 0));
                rankedEntries[size++] = entry;
            }
        }
        sortEntries(rankedEntries.clone(), rankedEntries, 0, size);
    }

    /** Fills {@link #vectorRanks} through an open-addressed table of the keyword ranks. */
    private void joinLanes() {
        int[] keywordRanks = new int[Integer.highestOneBit(4 * keywordCount + 2)];
        for (int entry = 0; entry < keywordCount; entry++) {
            keywordRanks[findSlot(keywordRanks, hits[entry].id())] = entry + 1;
        }
        for (int entry = keywordCount; entry < hits.length; entry++) {
            LaneHit hit = hits[entry];
            int keywordEntry = keywordRanks[findSlot(keywordRanks, hit.id())] - 1;
            if (keywordEntry >= 0 && hits[keywordEntry].commitTs() != hit.commitTs()) {
                throw new TidemarkException(
                        ErrorCode.UNAVAILABLE,
                        "The lanes disagree on document '" + hit.id().toStringUtf8() + "': commit_ts "
                                + hits[keywordEntry].commitTs() + " and " + hit.commitTs() + "; retry");
            }
            vectorRanks[keywordEntry < 0 ? entry : keywordEntry] = entry - keywordCount + 1;
        }
    }

    private int findSlot(int[] keywordRanks, ByteString id) {
        int mask = keywordRanks.length - 1;
        int slot = (int) ((id.hashCode() * HASH_MULTIPLIER) >>> Integer.SIZE) & mask;
        while (keywordRanks[slot] != 0 && !hits[keywordRanks[slot] - 1].id().equals(id)) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    /** A merge sort into {@code target}, which starts as a copy of {@code source}. The JDK has no comparator for ints. */
    private void sortEntries(int[] source, int[] target, int start, int end) {
        if (end - start < 2) {
            return;
        }
        int middle = (start + end) >>> 1;
        sortEntries(/* source= */ target, /* target= */ source, start, middle);
        sortEntries(/* source= */ target, /* target= */ source, middle, end);
        if (ranksBefore(source[middle - 1], source[middle])) {
            System.arraycopy(source, start, target, start, end - start);
            return;
        }
        for (int index = start, left = start, right = middle; index < end; index++) {
            boolean takesLeft = right == end || (left < middle && ranksBefore(source[left], source[right]));
            target[index] = takesLeft ? source[left++] : source[right++];
        }
    }

    private boolean ranksBefore(int entry, int other) {
        return scores[entry] == scores[other]
                ? Scored.compareIds(hits[entry].id(), hits[other].id()) < 0
                : scores[entry] > scores[other];
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public RankedHit get(int index) {
        int entry = rankedEntries[Objects.checkIndex(index, size)];
        LaneHit hit = hits[entry];
        int vectorRank = vectorRanks[entry];
        return new RankedHit(
                hit.id(),
                hit.commitTs(),
                scores[entry],
                entry < keywordCount ? new LaneRank(entry + 1L, hit.score()) : null,
                vectorRank > 0 ? new LaneRank(vectorRank, hits[keywordCount + vectorRank - 1].score()) : null);
    }

    /** Identifies this list, so that a later page can detect that replicas ranked differently. Cursors contain it. */
    long computeDigest() {
        long digest = size;
        for (int index = 0; index < size; index++) {
            LaneHit hit = hits[rankedEntries[index]];
            digest = (digest + hit.id().hashCode()) * HASH_MULTIPLIER;
            digest = (digest + hit.commitTs()) * HASH_MULTIPLIER;
        }
        return digest;
    }
}
