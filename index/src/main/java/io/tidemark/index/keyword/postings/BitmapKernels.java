package io.tidemark.index.keyword.postings;

import static io.tidemark.index.keyword.postings.UncheckedMemory.readChar;
import static io.tidemark.index.keyword.postings.UncheckedMemory.readLong;

import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** Adds the rows of a stored tier to a bitmap, or counts those that a bitmap has. */
final class BitmapKernels {
    private static final VectorSpecies<Byte> BYTES =
            ByteVector.SPECIES_PREFERRED.length() > Long.SIZE ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;

    private BitmapKernels() {}

    static void addList(long address, int size, long[] words, int startWord) {
        for (int i = 0; i < size; i++) {
            int row = readChar(address, i);
            words[startWord + (row >>> 6)] |= 1L << row;
        }
    }

    static void addBitmap(long address, long[] words, int startWord, int wordCount) {
        for (int i = 0; i < wordCount; i++) {
            words[startWord + i] |= readLong(address, i);
        }
    }

    static void addColumn(long address, long[] words, int startWord, int wordCount) {
        for (int i = 0; i < wordCount; i++) {
            words[startWord + i] |= ~ColumnWords.findFrequency(address + (long) Long.SIZE * i, 0);
        }
    }

    static void addColumnFrequency(long address, int frequency, long[] words, int wordCount) {
        for (int i = 0; i < wordCount; i++) {
            words[i] |= ColumnWords.findFrequency(address + (long) Long.SIZE * i, frequency);
        }
    }

    static int countList(long address, int size, long[] words) {
        int count = 0;
        for (int i = 0; i < size; i++) {
            int row = readChar(address, i);
            count += (int) (words[row >>> 6] >>> row) & 1;
        }
        return count;
    }

    static int countBitmap(long address, long[] words, int wordCount) {
        int count = 0;
        for (int i = 0; i < wordCount; i++) {
            count += Long.bitCount(words[i] & readLong(address, i));
        }
        return count;
    }

    static int countColumn(long address, long[] words, int wordCount) {
        int count = 0;
        for (int i = 0; i < wordCount; i++) {
            count += Long.bitCount(words[i] & ~ColumnWords.findFrequency(address + (long) Long.SIZE * i, 0));
        }
        return count;
    }

    private static final class ColumnWords {
        /** Returns a bit for each of the 64 bytes at {@code address} that equals {@code frequency}. */
        static long findFrequency(long address, int frequency) {
            long matches = 0;
            for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
                matches |= ByteVector.fromMemorySegment(
                                        BYTES,
                                        UncheckedMemory.ALL,
                                        UncheckedMemory.toOffset(address + lane),
                                        ByteOrder.LITTLE_ENDIAN)
                                .eq((byte) frequency)
                                .toLong()
                        << lane;
            }
            return matches;
        }
    }
}
