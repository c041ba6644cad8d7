package io.tidemark.index.filter;

import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Compares values with a range, 64 for each word of the result. */
final class RangeKernels {
    private static final VectorSpecies<Byte> BYTES =
            ByteVector.SPECIES_PREFERRED.length() > Long.SIZE ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    private RangeKernels() {}

    /** Sets {@code words[0, wordCount)} to the unsigned bytes at {@code address} that are in [first, first + count). */
    static void selectBytes(long address, int first, int count, long[] words, int wordCount) {
        // The bias turns the unsigned comparison into a signed one, which every CPU has.
        byte bias = (byte) (Byte.MIN_VALUE - first);
        byte limit = (byte) (Byte.MIN_VALUE + count);
        for (int word = 0; word < wordCount; word++) {
            long matches = 0;
            for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
                long offset = (address + (long) Long.SIZE * word + lane) & UnsignedColumn.ADDRESS_MASK;
                matches |= ByteVector.fromMemorySegment(BYTES, UnsignedColumn.MEMORY, offset, ByteOrder.LITTLE_ENDIAN)
                                .add(bias)
                                .lt(limit)
                                .toLong()
                        << lane;
            }
            words[word] = matches;
        }
    }

    /** Sets the bits in {@code words[0, wordCount)} of the {@code values} that are present and in [minimum, maximum]. */
    static void addLongs(long[] values, long[] presentWords, long minimum, long maximum, long[] words, int wordCount) {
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
