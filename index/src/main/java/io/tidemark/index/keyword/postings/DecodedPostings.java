package io.tidemark.index.keyword.postings;

/**
 * Reusable postings of several lists of one range. Most lists are short, so the counted ones are weighed together, after
 * the last of them is appended and before any single list. Not thread-safe.
 */
public final class DecodedPostings {
    /** A caller drains the postings once they exceed this number, so that they stay in the L1 cache. */
    public static final int MAX_PENDING_COUNT = 768;
    /** A head's list can have every row. */
    public static final int CAPACITY = MAX_PENDING_COUNT + LengthRange.MAX_ROW_COUNT + Postings.DECODE_PADDING;
    /** Fewer postings take the lengths of their steps, which are tighter than the range's line. */
    private static final int MIN_INTERPOLATED_COUNT = 256;

    /** Each is {@code summand << 16 | offset}. */
    public final int[] values = new int[CAPACITY];

    public int count;

    // For the counted postings. An excess is the term's weight times the frequency minus 1.
    final float[] frequencies = new float[CAPACITY];
    final float[] excesses = new float[CAPACITY];
    private final float[] lengths = new float[CAPACITY];

    /** Adds {@code weight * (gain - 1)}, rounded up by at most 1, to each summand. See {@link Gains}. */
    public void weighPostings(LengthRange range, float normPerToken) {
        if (count >= MIN_INTERPOLATED_COUNT && range.hasLine()) {
            DecodeKernels.interpolateLengths(values, count, range, lengths);
        } else {
            DecodeKernels.gatherLengths(values, count, range, lengths);
        }
        DecodeKernels.weighPostings(values, count, frequencies, excesses, lengths, normPerToken);
    }
}
