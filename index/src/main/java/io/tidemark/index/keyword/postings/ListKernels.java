package io.tidemark.index.keyword.postings;

import static io.tidemark.index.keyword.postings.UncheckedMemory.readByte;
import static io.tidemark.index.keyword.postings.UncheckedMemory.readChar;

import java.nio.ByteOrder;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/** Looks up at most 64 candidate rows in the stored tiers of one range. Bit {@code i} of a mask stands for {@code rows[i]}. */
final class ListKernels {
    /** A search ends by comparing this many consecutive rows at once. */
    static final int WINDOW_SIZE = 32;

    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED.length() > WINDOW_SIZE
            ? ShortVector.SPECIES_512
            : ShortVector.SPECIES_PREFERRED;

    private ListKernels() {}

    static void probeColumn(long address, LengthRange range, int[] rows, int count, int[] frequencies, int start) {
        for (int i = 0; i < count; i++) {
            frequencies[start + i] = readByte(address + range.toOffset(rows[i])) & Postings.SATURATED_FREQUENCY;
        }
    }

    /** Returns the mask of the rows that are set.  */
    static long probeBitmap(long address, LengthRange range, int[] rows, int count) {
        long found = 0;
        for (int i = 0; i < count; i++) {
            int row = range.toOffset(rows[i]);
            found |= ((readByte(address + (row >>> 3)) >>> (row & 7)) & 1L) << i;
        }
        return found;
    }

    /**
     * Searches a list of {@code size} rows, which is positive, for the {@code candidates}, and returns the mask of those that it
     * has. Their indexes in the list are written from {@code start}; those of the other candidates are arbitrary.
     */
    static long searchList(
            long address, int size, LengthRange range, int[] rows, long candidates, int[] indexes, int start) {
        int windowSize = Math.min(size, WINDOW_SIZE);
        int lastWindow = size - windowSize;
        // The postings for each row, with 16 fractional bits.
        int density = (size << Character.SIZE) / range.rowCount();
        int clusterWindow = lastWindow >>> 1;
        long found = 0;
        for (long bits = candidates; bits != 0; bits &= bits - 1) {
            int i = Long.numberOfTrailingZeros(bits);
            int row = range.toOffset(rows[i]);
            int window = 0;
            if (lastWindow > 0) {
                // Two interpolation steps find the window, unless the rows are clustered.
                int estimate = (row * density) >>> Character.SIZE;
                estimate += ((row - readChar(address, estimate)) * density) >> Character.SIZE;
                window = Math.max(0, Math.min(lastWindow, estimate - WINDOW_SIZE / 2));
                if (Windows.compareRow(address, lastWindow, window, row) != 0) {
                    clusterWindow = Windows.bisectList(address, lastWindow, clusterWindow, row);
                    window = clusterWindow;
                }
            }
            int lane = Windows.findLane(address + (long) Character.BYTES * window, row);
            indexes[start + i] = window + lane;
            found |= (long) ((lane - windowSize) >>> 31) << i;
        }
        return found;
    }

    /** Loads the line where {@link #searchList} starts for each candidate, and returns an arbitrary value. */
    static int prefetchList(long address, int size, LengthRange range, int[] rows, long candidates) {
        int density = (size << Character.SIZE) / range.rowCount();
        int sum = 0;
        for (long bits = candidates; bits != 0; bits &= bits - 1) {
            int estimate = (range.toOffset(rows[Long.numberOfTrailingZeros(bits)]) * density) >>> Character.SIZE;
            sum += readChar(address, Math.max(0, estimate - WINDOW_SIZE / 2))
                    + readChar(address, estimate + WINDOW_SIZE / 2);
        }
        return sum;
    }

    private static final class Windows {

        /** Returns -1 or 1 if {@code row} belongs in an earlier or a later window, and otherwise 0. */
        static int compareRow(long address, int lastWindow, int window, int row) {
            return (((row - readChar(address, window)) & -window) >> 31)
                    | (((readChar(address, window + WINDOW_SIZE - 1) - row) & (window - lastWindow)) >>> 31);
        }

        /** Returns the window for {@code row}. It tries {@code firstWindow} first, which consecutive candidates often share. */
        static int bisectList(long address, int lastWindow, int firstWindow, int row) {
            if (compareRow(address, lastWindow, firstWindow, row) == 0) {
                return firstWindow;
            }
            int window = 0;
            for (int width = lastWindow + WINDOW_SIZE; width > WINDOW_SIZE; width -= width >>> 1) {
                window += (width >>> 1) & ~((row - readChar(address, window + (width >>> 1))) >> 31);
            }
            return Math.min(window, lastWindow);
        }

        /** Returns the first lane of the window at {@code address} that equals {@code row}, or 64. */
        static int findLane(long address, int row) {
            long matches = 0;
            for (int lane = 0; lane < WINDOW_SIZE; lane += SHORTS.length()) {
                matches |= ShortVector.fromMemorySegment(
                                        SHORTS,
                                        UncheckedMemory.ALL,
                                        UncheckedMemory.toOffset(address + (long) Character.BYTES * lane),
                                        ByteOrder.LITTLE_ENDIAN)
                                .eq((short) row)
                                .toLong()
                        << lane;
            }
            return Long.numberOfTrailingZeros(matches);
        }
    }
}
