package io.tidemark.index.filter;

import java.lang.foreign.MemorySegment;

/**
 * The terms of one integer field in one {@link AttributeBlock}. They have one length, so a search needs no offsets.
 *
 * @param firstTermEnd the offset in {@code data} at which the first term ends
 */
record IntegerTerms(
        MemorySegment data,
        int firstTerm,
        int termCount,
        long firstTermEnd,
        int termLength,
        long minimum,
        long maximum) {
    /** A search step reads this many values less one, whose cache misses overlap. */
    private static final int FAN_OUT = 8;

    static IntegerTerms readTerms(MemorySegment data, int firstTerm, int termCount, long firstTermEnd, int termLength) {
        if (termCount == 0) {
            return new IntegerTerms(data, firstTerm, 0, 0, 0, 0, 0);
        }
        return new IntegerTerms(
                data,
                firstTerm,
                termCount,
                firstTermEnd,
                termLength,
                AttributeTerms.decodeInteger(data, firstTermEnd),
                AttributeTerms.decodeInteger(data, firstTermEnd + (termCount - 1L) * termLength));
    }

    /** Returns the block's ordinal of the first term above {@code value}. */
    int findFirstAbove(long value) {
        if (termCount == 0 || value < minimum) {
            return firstTerm;
        }
        if (value >= maximum) {
            return firstTerm + termCount;
        }
        // The term at `low` is at most `value`, and the one at `low + width`, or else the last, is above it.
        int low = 0;
        for (int width = termCount - 1; width > 1; ) {
            width = Math.ceilDiv(width, FAN_OUT);
            int stepCount = 0;
            for (int step = 1; step < FAN_OUT; step++) {
                stepCount += getValue(Math.min(termCount - 1, low + step * width)) <= value ? 1 : 0;
            }
            low += stepCount * width;
        }
        return firstTerm + low + 1;
    }

    private long getValue(int index) {
        return AttributeTerms.decodeInteger(data, firstTermEnd + (long) index * termLength);
    }
}
