package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.Gains;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Orders a query's tiers by their cost for each unit by which adding them lowers the bound of the other rows. Term t has the
 * counted tier {@code 2 * t} and the single tier {@code 2 * t + 1}. Short and long texts have different words, so only ranges of
 * similar lengths share an order. Not thread-safe.
 */
final class TierOrder {
    private static final int COUNTED_POSTING_COST = 2;
    private static final int BITMAP_ROWS_PER_COST = 40;
    private static final int COLUMN_ROWS_PER_COST = 4;
    /** A length class is the exponent and three mantissa bits of 1 plus the range's lowest norm. */
    private static final int CLASS_SHIFT = 20;

    private static final int CLASS_COUNT = 24;

    private final Bm25 bm25;
    private final int[] @Nullable [] ordersByClass = new int[CLASS_COUNT][];
    private final int[] maxLengthsByClass = new int[CLASS_COUNT];

    /** Scratch memory of {@link #sortTiers}. */
    private final long[] keys;

    TierOrder(Bm25 bm25) {
        this.bm25 = bm25;
        keys = new long[2 * bm25.getTermCount()];
    }

    static int getTerm(int tier) {
        return tier >>> 1;
    }

    static boolean isSingle(int tier) {
        return (tier & 1) != 0;
    }

    /** Returns the cost of adding the tier, in postings of a single list. */
    static int estimateCost(Postings postings, LengthRange range, int tier) {
        if (isSingle(tier)) {
            return postings.hasBitmap(range)
                    ? 1 + range.rowCount() / BITMAP_ROWS_PER_COST
                    : postings.getSingleListSize(range);
        }
        return postings.hasColumn(range)
                ? 1 + range.rowCount() / COLUMN_ROWS_PER_COST
                : COUNTED_POSTING_COST * postings.getCountedListSize(range);
    }

    /** Returns all tiers, with a term's counted tier before its single tier. */
    int[] getTiers(@Nullable Postings[] postings, LengthRange range) {
        float minNorm = bm25.approximateNorm((float) range.minLength());
        int lengthClass = range.isSorted()
                ? Math.min(
                        CLASS_COUNT - 1,
                        (Float.floatToRawIntBits(1 + minNorm) - Float.floatToRawIntBits(1)) >>> CLASS_SHIFT)
                : 0;
        int[] tiers = ordersByClass[lengthClass];
        if (tiers == null || range.maxLength() / 4 > maxLengthsByClass[lengthClass]) {
            tiers = sortTiers(postings, range, minNorm);
            ordersByClass[lengthClass] = tiers;
            maxLengthsByClass[lengthClass] = range.maxLength();
        }
        return tiers;
    }

    private int[] sortTiers(@Nullable Postings[] postings, LengthRange range, float minNorm) {
        for (int term = 0; term < postings.length; term++) {
            Postings termPostings = postings[term];
            int maxFrequency = termPostings == null ? 2 : Math.max(2, termPostings.getMaxFrequency(range));
            double countedCost = termPostings == null ? 0 : estimateCost(termPostings, range, 2 * term);
            double singleCost = 1 + (termPostings == null ? 0 : estimateCost(termPostings, range, 2 * term + 1));
            double maxScore = bm25.getIdf(term) * Gains.computeImpact(maxFrequency, minNorm);
            double singleScore = bm25.getIdf(term) * Gains.computeImpact(1, minNorm);
            // The single tier requires the counted one, so they share a ratio if that one has the higher.
            double ratio = (countedCost + singleCost) / maxScore;
            keys[2 * term] = createKey(Math.min(ratio, countedCost / (maxScore - singleScore)), 2 * term);
            keys[2 * term + 1] = createKey(Math.max(ratio, singleCost / singleScore), 2 * term + 1);
        }
        Arrays.sort(keys);
        int[] tiers = new int[keys.length];
        for (int rank = 0; rank < tiers.length; rank++) {
            tiers[rank] = (int) keys[rank];
        }
        return tiers;
    }

    private static long createKey(double cost, int tier) {
        return ((long) Float.floatToIntBits((float) cost) << Integer.SIZE) | tier;
    }
}
