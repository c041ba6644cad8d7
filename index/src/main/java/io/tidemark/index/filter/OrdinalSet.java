package io.tidemark.index.filter;

import java.util.Arrays;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/** The ordinals that a condition selects in one dictionary: a range, or a list within a range. Immutable. */
final class OrdinalSet {
    /** With this many bits for each member, {@link #mayContain} is wrong for at most 0.2% of the other ordinals. */
    private static final int TABLE_BITS_PER_MEMBER = 512;

    final int firstOrdinal;
    final int endOrdinal;

    /** Ascending; null if the set is the whole range. */
    final int @Nullable [] members;

    /** True if {@link #mayContain} has no false positives. */
    final boolean isTableExact;

    /** Has the bit of each of the {@link #members}, modulo its size. */
    private final long[] table;

    private OrdinalSet(int firstOrdinal, int endOrdinal) {
        this.firstOrdinal = firstOrdinal;
        this.endOrdinal = endOrdinal;
        members = null;
        isTableExact = true;
        table = new long[0];
    }

    private OrdinalSet(int[] members, int missingOrdinal) {
        firstOrdinal = members[0];
        endOrdinal = members[members.length - 1] + 1;
        this.members = members;
        long bitCount = Math.min(missingOrdinal + 1L, (long) TABLE_BITS_PER_MEMBER * members.length);
        table = new long[BitUtil.nextHighestPowerOfTwo((int) Math.ceilDiv(bitCount, Long.SIZE))];
        isTableExact = missingOrdinal / Long.SIZE < table.length;
        for (int ordinal : members) {
            table[(ordinal >>> 6) & (table.length - 1)] |= 1L << ordinal;
        }
    }

    static OrdinalSet findKeys(KeyDictionary dictionary, Condition.AnyKey condition) {
        int[] ordinals = new int[condition.keys().length];
        int count = 0;
        for (int i = 0; i < ordinals.length; i++) {
            ordinals[count] =
                    dictionary.findOrdinal(condition.keys()[i], condition.hashes()[i]);
            count += ~ordinals[count] >>> 31;
        }
        return count <= 1
                ? new OrdinalSet(ordinals[0], ordinals[0] + count)
                : new OrdinalSet(Arrays.copyOf(ordinals, count), dictionary.size());
    }

    /** Selects the integers in [minimum, maximum] from the dictionary of an integer field. */
    static OrdinalSet findRange(KeyDictionary dictionary, long minimum, long maximum) {
        KeyDictionary.Integers integers = (KeyDictionary.Integers) dictionary;
        return new OrdinalSet(integers.countBelow(minimum), integers.countThrough(maximum));
    }

    boolean isEmpty() {
        return firstOrdinal >= endOrdinal;
    }

    /** Returns 1 for a member, and usually 0 otherwise, without a branch that depends on {@code ordinal}. */
    long mayContain(int ordinal) {
        return members == null
                ? (~(ordinal - firstOrdinal) & (ordinal - endOrdinal)) >>> 31
                : (table[(ordinal >>> 6) & (table.length - 1)] >>> ordinal) & 1;
    }

    boolean contains(int ordinal) {
        return mayContain(ordinal) != 0
                && (members == null || isTableExact || Arrays.binarySearch(members, ordinal) >= 0);
    }
}
