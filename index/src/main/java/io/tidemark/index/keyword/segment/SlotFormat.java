package io.tidemark.index.keyword.segment;

/**
 * The slots of a block's linear-probing hash table. A slot is 0 if it is empty. Otherwise its low bits are 1 plus a
 * record's offset among the records, and its other bits are the low bits of the term's hash.
 */
final class SlotFormat {
    /** A lookup reads the record of another term once in about this power of two slots. */
    private static final int MIN_TAG_BITS = 6;

    private SlotFormat() {}

    /** The table is two thirds full. */
    static int computeSlotCount(int termCount) {
        return Math.addExact(termCount, termCount / 2 + 1);
    }

    static int computeOffsetBits(long recordBytes) {
        return Long.SIZE - Long.numberOfLeadingZeros(recordBytes);
    }

    static int computeSlotBytes(int offsetBits) {
        return (offsetBits + MIN_TAG_BITS + Byte.SIZE - 1) >>> 3;
    }

    /** Returns the slot's bits for {@code hash}. */
    static long createTag(int hash, int offsetBits) {
        return maskSlot((long) hash << offsetBits, offsetBits);
    }

    /** Returns the slot in the low bytes of {@code value}. */
    static long maskSlot(long value, int offsetBits) {
        return value & (-1L >>> (-Byte.SIZE * computeSlotBytes(offsetBits)));
    }
}
