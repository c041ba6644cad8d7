package io.tidemark.index.filter;

import com.google.protobuf.ByteString;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.KeyDictionary;
import java.util.Arrays;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/** The ordinals that a condition selects in one dictionary: a range, or a list within a range. Not thread-safe. */
final class OrdinalSet {
    /** With this many bits for each member, {@link #table} has at most 0.2% of the other ordinals. */
    private static final int TABLE_BITS_PER_MEMBER = 512;

    final int firstOrdinal;
    final int endOrdinal;

    /** Ascending; null if the set is the whole range. */
    final int @Nullable [] members;

    private final int missingOrdinal;

    /** Has the bit of each of the {@link #members}, modulo its size. Empty until the first test. */
    private long[] table = {};

    private OrdinalSet(int firstOrdinal, int endOrdinal, int @Nullable [] members, int missingOrdinal) {
        this.firstOrdinal = firstOrdinal;
        this.endOrdinal = endOrdinal;
        this.members = members;
        this.missingOrdinal = missingOrdinal;
    }

    static OrdinalSet findKeys(KeyDictionary dictionary, Condition.AnyKey condition) {
        int[] ordinals = dictionary.findOrdinals(condition.keys(), condition.hashes());
        int count = 0;
        for (int ordinal : ordinals) {
            ordinals[count] = ordinal;
            count += ~ordinal >>> 31;
        }
        return count <= 1
                ? new OrdinalSet(ordinals[0], ordinals[0] + count, null, dictionary.size())
                : new OrdinalSet(
                        ordinals[0], ordinals[count - 1] + 1, Arrays.copyOf(ordinals, count), dictionary.size());
    }

    /** Selects the integers in [minimum, maximum] from the dictionary of an integer field. */
    static OrdinalSet findRange(KeyDictionary dictionary, long minimum, long maximum) {
        KeyDictionary.Integers integers = (KeyDictionary.Integers) dictionary;
        return new OrdinalSet(integers.countBelow(minimum), integers.countThrough(maximum), null, dictionary.size());
    }

    static OrdinalSet selectOrdinals(KeyDictionary dictionary, int firstOrdinal, int endOrdinal) {
        return new OrdinalSet(firstOrdinal, endOrdinal, null, dictionary.size());
    }

    /** Selects the keys of a string field whose strings can be on either side of {@code bound}. Earlier strings are below it, and later ones are not. */
    static OrdinalSet findUndecidedKeys(KeyDictionary dictionary, ByteString bound) {
        KeyDictionary.Strings strings = (KeyDictionary.Strings) dictionary;
        if (bound.size() <= AttributeTerms.MAX_STRING_BYTES) {
            int ordinal = strings.countBelow(bound.toByteArray());
            return selectOrdinals(dictionary, ordinal, ordinal);
        }
        byte[] start = bound.substring(0, AttributeTerms.MAX_STRING_BYTES).toByteArray();
        int firstOrdinal = strings.countBelow(Arrays.copyOf(start, start.length + 1));
        // UTF-8 has no byte 0xFF, so this cannot overflow.
        start[start.length - 1]++;
        return selectOrdinals(dictionary, firstOrdinal, strings.countBelow(start));
    }

    /** Returns the part of a range that consists of whole groups of {@code 1 << shift} ordinals. The last group can be smaller. */
    OrdinalSet alignRange(int shift) {
        int first = Math.min(endOrdinal, (((firstOrdinal - 1) >> shift) + 1) << shift);
        int end = endOrdinal == missingOrdinal ? endOrdinal : Math.max(first, endOrdinal >> shift << shift);
        return new OrdinalSet(first, end, null, missingOrdinal);
    }

    boolean isEmpty() {
        return firstOrdinal >= endOrdinal;
    }

    /** Sets bit {@code bitIndexes[i]} of the result for each member in {@code ordinals[0, count)}. */
    long findMembers(long[] ordinals, int[] bitIndexes, int count) {
        if (members != null) {
            return findListed(members, ordinals, bitIndexes, count);
        }
        long matches = 0;
        for (int i = 0; i < count; i++) {
            matches |= ((~(ordinals[i] - firstOrdinal) & (ordinals[i] - endOrdinal)) >>> 63) << bitIndexes[i];
        }
        return matches;
    }

    private long findListed(int[] list, long[] ordinals, int[] bitIndexes, int count) {
        if (table.length == 0) {
            fillTable(list);
        }
        long matches = 0;
        if (missingOrdinal / Long.SIZE < table.length) {
            for (int i = 0; i < count; i++) {
                matches |= getTableBit((int) ordinals[i]) << bitIndexes[i];
            }
            return matches;
        }
        for (int i = 0; i < count; i++) {
            if (getTableBit((int) ordinals[i]) != 0 && Arrays.binarySearch(list, (int) ordinals[i]) >= 0) {
                matches |= 1L << bitIndexes[i];
            }
        }
        return matches;
    }

    private void fillTable(int[] list) {
        long bitCount = Math.min(missingOrdinal + 1L, (long) TABLE_BITS_PER_MEMBER * list.length);
        table = new long[BitUtil.nextHighestPowerOfTwo((int) Math.ceilDiv(bitCount, Long.SIZE))];
        for (int ordinal : list) {
            table[(ordinal >>> 6) & (table.length - 1)] |= 1L << ordinal;
        }
    }

    private long getTableBit(int ordinal) {
        return (table[(ordinal >>> 6) & (table.length - 1)] >>> ordinal) & 1;
    }
}
