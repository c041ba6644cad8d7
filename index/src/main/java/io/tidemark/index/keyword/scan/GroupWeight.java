package io.tidemark.index.keyword.scan;

/**
 * Converts a dense term's codes to summands. Until its masks are applied, the bound of each row includes {@code (code * factor >>>
 * shift) + assumedSum}. Not thread-safe.
 */
final class GroupWeight {
    /** Keeps the product of a code and a factor within 16 bits. */
    static final int MAX_SUM_PER_CODE = 255;

    private static final int FRACTION_BITS = 15;

    int factor;
    int shift;
    int assumedSum;
    private int fixedPointWeight;

    /** For a term whose codes are added to all groups. The factor has 8 significant bits, and is rounded up. */
    void setAdded(float sumPerCode) {
        fixedPointWeight = (int) (sumPerCode * (1 << FRACTION_BITS)) + 1;
        int droppedBits = Math.max(0, Integer.SIZE - Byte.SIZE - Integer.numberOfLeadingZeros(fixedPointWeight));
        factor = ((fixedPointWeight - 1) >>> droppedBits) + 1;
        shift = FRACTION_BITS - droppedBits;
        assumedSum = 1;
    }

    /** For a term that all groups are assumed to have with {@code maxCode}. */
    void setAssumed(float sumPerCode, int maxCode) {
        setAdded(sumPerCode);
        factor = 0;
        assumedSum = computeSummand(maxCode);
    }

    int computeSummand(int code) {
        return (code * fixedPointWeight + (1 << FRACTION_BITS) - 1) >>> FRACTION_BITS;
    }
}
