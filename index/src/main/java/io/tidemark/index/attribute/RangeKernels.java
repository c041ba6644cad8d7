package io.tidemark.index.attribute;

import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Compares values with a range, 64 for each word of the result. */
public final class RangeKernels {
    private static final VectorSpecies<Byte> BYTES =
            ByteVector.SPECIES_PREFERRED.length() > Long.SIZE ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    private RangeKernels() {}

    /** The unsigned bytes in [first, end). The bias allows a signed comparison, which every CPU has. */
    public record ByteRange(byte bias, byte limit) {
        public ByteRange(int first, int end) {
            this((byte) (Byte.MIN_VALUE - first), (byte) (Byte.MIN_VALUE + Math.max(0, end - first)));
        }
    }

    /**
     * Sets the bits in {@code words[startWord, endWord)} of the bytes from {@code address} that are in {@code inner}. Stores the
     * nonzero words of those that are only in {@code outer} in {@code edges}, each followed by its index, and returns their end.
     */
    public static int addBytes(
            long address, ByteRange inner, ByteRange outer, long[] words, int startWord, int endWord, long[] edges) {
        int edgeEnd = 0;
        for (int word = startWord; word < endWord; word++) {
            long innerBits = 0;
            long outerBits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
                long offset = (address + (long) Long.SIZE * (word - startWord) + lane) & UnsignedColumn.ADDRESS_MASK;
                ByteVector bytes =
                        ByteVector.fromMemorySegment(BYTES, UnsignedColumn.MEMORY, offset, ByteOrder.LITTLE_ENDIAN);
                innerBits |= bytes.add(inner.bias()).lt(inner.limit()).toLong() << lane;
                outerBits |= bytes.add(outer.bias()).lt(outer.limit()).toLong() << lane;
            }
            words[word] |= innerBits;
            long edge = outerBits & ~innerBits;
            edges[edgeEnd] = edge;
            edges[edgeEnd + 1] = word;
            edgeEnd += 2 * (int) ((edge | -edge) >>> 63);
        }
        return edgeEnd;
    }

    /** Sets the bits in {@code words[0, wordCount)} of the {@code values} that are present and in [minimum, maximum]. */
    public static void addLongs(
            long[] values, long[] presentWords, long minimum, long maximum, long[] words, int wordCount) {
        for (int word = 0; word < wordCount; word++) {
            long matches = 0;
            for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
                LongVector group = LongVector.fromArray(LONGS, values, Long.SIZE * word + lane);
                matches |= group.compare(VectorOperators.GE, minimum)
                                .and(group.compare(VectorOperators.LE, maximum))
                                .toLong()
                        << lane;
            }
            words[word] |= matches & presentWords[word];
        }
    }
}
