package io.tidemark.index.keyword.postings;

/**
 * A dense term's postings in one range, as two bytes for each <i>group</i> of 8 rows: a <i>mask</i> of the rows that have the term,
 * and the <i>code</i> of their highest {@linkplain Gains gain}, rounded up. Immutable.
 *
 * @param values the codes of all groups, and then their masks
 * @param groupCount a multiple of {@link #GROUP_ALIGNMENT}
 * @param singleCode the code of exactly those groups whose highest frequency is 1
 * @param normPerToken the codes are upper bounds for queries with at most this value
 */
@SuppressWarnings("ArrayRecordComponent")
public record GroupGains(
        byte[] values, int groupCount, float codesPerGain, int singleCode, int maxCode, float normPerToken) {
    public static final int GROUP_ROW_COUNT = Byte.SIZE;

    /** The most groups that one SIMD instruction reads. */
    public static final int GROUP_ALIGNMENT = 32;

    /** Leaves room in a byte for rounding. */
    private static final int MAX_UNROUNDED_CODE = 253;

    /** The collection's average length can fall by this factor before the codes must be computed again. */
    private static final float NORM_HEADROOM = 1.02f;

    private static final float MAX_NORM_RATIO = 1.06f;

    /** Returns the number of groups that cover the range, with padding. */
    public static int countGroups(LengthRange range) {
        return Math.ceilDiv(range.rowCount(), GROUP_ROW_COUNT * GROUP_ALIGNMENT) * GROUP_ALIGNMENT;
    }

    /** Requires a posting in the range. */
    public static GroupGains computeGains(MappedPostings postings, LengthRange range, float queryNormPerToken) {
        float normPerToken = NORM_HEADROOM * queryNormPerToken;
        float maxGain = Gains.computeGain(
                postings.getMaxFrequency(range), Gains.BASE_NORM + normPerToken * (float) range.maxLength());
        // With a whole number, the code of a single occurrence is exact.
        float ratio = MAX_UNROUNDED_CODE / maxGain;
        float codesPerGain = ratio < 1 ? ratio : (float) Math.floor(ratio);
        int singleCode = (int) Math.ceil(codesPerGain);
        int groupCount = countGroups(range);
        byte[] values = new byte[2 * groupCount];
        postings.readGroups(range, values, groupCount);
        int maxCode = singleCode;
        for (int group = 0; group < groupCount; group++) {
            int frequency = values[group];
            int code = singleCode & (-Byte.toUnsignedInt(values[groupCount + group]) >> 31);
            if (frequency > 1) {
                // A group lies within one step.
                float norm = Gains.BASE_NORM + normPerToken * range.getMaxLength(GROUP_ROW_COUNT * group);
                code = Math.max(singleCode, (int) (codesPerGain * Gains.computeGain(frequency, norm))) + 1;
                maxCode = Math.max(maxCode, code);
            }
            values[group] = (byte) code;
        }
        return new GroupGains(values, groupCount, codesPerGain, singleCode, maxCode, normPerToken);
    }

    /** Returns true if the codes are tight upper bounds for a query with {@code queryNormPerToken}. */
    public boolean isValidFor(float queryNormPerToken) {
        return queryNormPerToken <= normPerToken && normPerToken <= MAX_NORM_RATIO * queryNormPerToken;
    }

    public float getMaxGain() {
        return (float) maxCode / codesPerGain;
    }

    /** Returns the code of the group that has {@code offset}. */
    public int getCode(int offset) {
        return Byte.toUnsignedInt(values[offset >>> 3]);
    }

    private int getMask(int offset) {
        return Byte.toUnsignedInt(values[groupCount + (offset >>> 3)]);
    }

    /** Sets bit {@code i} of the result if {@code rows[i]} has the term, and its gain may be below its group's. */
    public long findOverestimatedRows(LengthRange range, int[] rows, int count) {
        long found = 0;
        for (int i = 0; i < count; i++) {
            int offset = rows[i] - range.startRow();
            int mask = getMask(offset);
            int mixedBit = (-(mask & (mask - 1)) & (singleCode - getCode(offset))) >>> 31;
            found |= (long) ((mask >>> (offset & 7)) & mixedBit) << i;
        }
        return found;
    }

    /**
     * Writes 1 for each row that has the term, and 0 for the others, from {@code start}. Sets bit {@code i} of the result if the
     * frequency of {@code rows[i]} may be higher.
     */
    public long findMinFrequencies(LengthRange range, int[] rows, int count, int[] frequencies, int start) {
        long inexactRows = 0;
        for (int i = 0; i < count; i++) {
            int offset = rows[i] - range.startRow();
            int presentBit = (getMask(offset) >>> (offset & 7)) & 1;
            frequencies[start + i] = presentBit;
            inexactRows |= (long) (presentBit & ((singleCode - getCode(offset)) >>> 31)) << i;
        }
        return inexactRows;
    }
}
