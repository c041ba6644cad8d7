package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.Postings;
import java.util.Arrays;
import java.util.List;

/**
 * Orders a query's tiers by their size for each unit of idf. Term t has the counted tier {@code 2 * t} and the single tier
 * {@code 2 * t + 1}.
 */
final class TierOrder {
    /** The sizes come from this many leading blocks, which are the largest. */
    private static final int SAMPLED_BLOCK_COUNT = 8;

    private TierOrder() {}

    static int getTerm(int tier) {
        return tier >>> 1;
    }

    static boolean isSingle(int tier) {
        return (tier & 1) != 0;
    }

    /** A term's counted tier precedes its single tier. */
    static int[] sortTiers(List<QueryBlock> blocks, Bm25 bm25) {
        long[] keys = new long[2 * bm25.getTermCount()];
        for (QueryBlock block : blocks.subList(0, Math.min(blocks.size(), SAMPLED_BLOCK_COUNT))) {
            for (int term = 0; term < bm25.getTermCount(); term++) {
                Postings postings = block.terms.postings()[term];
                if (postings != null) {
                    keys[2 * term] += postings.getCountedBytes();
                    keys[2 * term + 1] += postings.getSingleBytes();
                }
            }
        }
        for (int term = 0; term < bm25.getTermCount(); term++) {
            double idf = bm25.getIdf(term);
            keys[2 * term + 1] = createKey((double) Math.max(keys[2 * term], keys[2 * term + 1]) / idf, 2 * term + 1);
            keys[2 * term] = createKey((double) keys[2 * term] / idf, 2 * term);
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
