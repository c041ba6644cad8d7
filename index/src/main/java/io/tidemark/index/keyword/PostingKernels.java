package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.ImpactKernels.ROW_BITS;
import static io.tidemark.index.keyword.ImpactKernels.ROW_MASK;
import static io.tidemark.index.keyword.ImpactKernels.createCandidate;
import static io.tidemark.index.keyword.ImpactKernels.getRow;
import static io.tidemark.index.keyword.ImpactKernels.readPosting;
import static io.tidemark.index.keyword.ImpactKernels.weighImpact;
import static io.tidemark.index.keyword.SegmentBlock.POSTING_BYTES;
import static jdk.incubator.vector.VectorOperators.LSHR;

import io.tidemark.index.io.Columns;
import io.tidemark.index.memory.Prefetcher;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/** The inner loops over sparse postings. A decoded posting is a candidate whose sum is its weighted impact. */
final class PostingKernels {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Byte> BYTES = INTS.withLanes(byte.class);
    /** Spreads postings over int lanes, with the impact in the highest byte. */
    private static final VectorShuffle<Byte> SPREAD = VectorShuffle.fromOp(
            BYTES, lane -> lane / Integer.BYTES * POSTING_BYTES + Math.min(2, lane % Integer.BYTES));

    /** An array of postings needs this many further elements, which SIMD loops may read or overwrite. */
    static final int PADDING = INTS.length();

    /** AVX2, AVX-512 and SVE compress lanes in hardware; with 128-bit vectors it is a slow library loop. */
    private static final boolean HAS_COMPRESS = INTS.vectorBitSize() >= 256;

    private PostingKernels() {}

    /** Decodes a list to {@code start} in {@code postings}, and returns its end. */
    static int decodePostings(MemorySegment data, long offset, int count, int weight, int[] postings, int start) {
        int index = 0;
        int vectorEnd = (int) Math.min(count, (data.byteSize() - BYTES.length() - offset) / POSTING_BYTES);
        for (; index < vectorEnd; index += INTS.length()) {
            IntVector lanes = ByteVector.fromMemorySegment(
                            BYTES, data, offset + (long) POSTING_BYTES * index, ByteOrder.LITTLE_ENDIAN)
                    .rearrange(SPREAD)
                    .reinterpretAsInts();
            lanes.lanewise(LSHR, 24)
                    .mul(weight << Byte.SIZE)
                    .add(ROW_MASK)
                    .bitwiseBlend(lanes, ROW_MASK)
                    .intoArray(postings, start + index);
        }
        for (; index < count; index++) {
            int posting = readPosting(data, offset, index);
            postings[start + index] = createCandidate(getRow(posting), weighImpact(getImpact(posting), weight));
        }
        return start + count;
    }

    /** Retains the postings or candidates in [start, end) that reach {@code cutoff}, and returns their new end. */
    static int retainSums(int[] postings, int start, int end, int cutoff) {
        int newEnd = start;
        int index = start;
        for (; index < end - INTS.length(); index += INTS.length()) {
            newEnd = retainLanes(postings, index, -1, cutoff << ROW_BITS, newEnd);
        }
        return retainLanes(postings, index, ~(-1L << (end - index)), cutoff << ROW_BITS, newEnd);
    }

    /** Copies the {@code validLanes} at {@code index} that reach {@code minimum} to {@code end}, and returns the new end. */
    private static int retainLanes(int[] postings, int index, long validLanes, int minimum, int end) {
        IntVector group = IntVector.fromArray(INTS, postings, index);
        VectorMask<Integer> retained = group.compare(VectorOperators.GE, minimum);
        long lanes = retained.toLong() & validLanes;
        if (HAS_COMPRESS) {
            group.compress(retained).intoArray(postings, end);
            return end + Long.bitCount(lanes);
        }
        int newEnd = end;
        for (; lanes != 0; lanes &= lanes - 1) {
            postings[newEnd++] = postings[index + Long.numberOfTrailingZeros(lanes)];
        }
        return newEnd;
    }

    /**
     * Adds whole postings, which takes three instructions each. Their row bits can carry 1 into the sum, which remains an
     * upper bound. Masking with the array's length extracts the row and removes the bounds check.
     */
    static void addToSums(int[] postings, int start, int end, int[] sums) {
        for (int i = start; i < end; i++) {
            int posting = postings[i];
            sums[posting & (sums.length - 1)] += posting;
        }
    }

    static void clearSums(int[] postings, int count, int[] sums) {
        for (int i = 0; i < count; i++) {
            sums[postings[i] & (sums.length - 1)] = 0;
        }
    }

    /**
     * Replaces {@code count} postings with the distinct candidates among their rows whose sums reach a positive {@code
     * cutoff}. Returns their number.
     */
    static int drainSums(int[] postings, int count, int cutoff, int[] sums) {
        for (int i = 0; i < count; i++) {
            int row = postings[i] & (sums.length - 1);
            postings[i] = (sums[row] & ~ROW_MASK) | row;
            sums[row] = 0;
        }
        return retainSums(postings, 0, count, cutoff);
    }

    /**
     * Adds the postings in [count, end) to the {@code count} candidates before them. The binary searches have no branches
     * and advance together, so that their loads overlap.
     */
    static void searchPostings(int[] candidates, int count, int end, int[] positions) {
        if (end == count) {
            return;
        }
        Arrays.fill(positions, 0, count, count);
        for (int width = end - count; width > 1; width -= width >>> 1) {
            int step = width >>> 1;
            for (int i = 0; i < count; i++) {
                positions[i] += step & ~((getRow(candidates[i]) - getRow(candidates[positions[i] + step])) >> 31);
            }
        }
        for (int i = 0; i < count; i++) {
            int posting = candidates[positions[i]];
            candidates[i] += posting & ~ROW_MASK & ((getRow(posting ^ candidates[i]) - 1) >> 31);
        }
    }

    /** Adds a long list to a few candidates by searching it, from a position that assumes evenly spread rows. */
    static void probePostings(
            SegmentBlock block, long offset, int postingCount, int weight, int[] candidates, int count) {
        MemorySegment data = block.data;
        float postingsPerRow = (float) postingCount / block.getRowCount();
        int[] positions = new int[count];
        Prefetcher prefetcher = Prefetcher.getForThread();
        for (int step = 0; step < 2; step++) {
            for (int i = 0; i < count; i++) {
                int knownRow = step == 0 ? 0 : readPosting(data, offset, positions[i]) & 0xFFFF;
                int distance = (int) ((getRow(candidates[i]) - knownRow) * postingsPerRow);
                positions[i] = Math.clamp(positions[i] + (long) distance, 0, postingCount - 1);
                prefetcher.addRange(data, offset + POSTING_BYTES * (positions[i] - 8L), 16 * POSTING_BYTES);
            }
            prefetcher.loadLines();
        }
        for (int i = 0; i < count; i++) {
            candidates[i] +=
                    weighImpact(findImpact(data, offset, postingCount, getRow(candidates[i]), positions[i]), weight)
                            << ROW_BITS;
        }
    }

    /** Searches outwards from {@code position}. Returns 0 if the row has no posting. */
    private static int findImpact(MemorySegment data, long offset, int postingCount, int row, int position) {
        int low = position;
        int high = position;
        for (int step = 4; low > 0 && (readPosting(data, offset, low) & 0xFFFF) > row; step *= 2) {
            high = low;
            low = Math.max(0, low - step);
        }
        for (int step = 4; high < postingCount - 1 && (readPosting(data, offset, high) & 0xFFFF) < row; step *= 2) {
            low = high;
            high = Math.min(postingCount - 1, high + step);
        }
        int posting = readPosting(
                data,
                offset,
                Columns.findFirst(low, high, index -> (readPosting(data, offset, index) & 0xFFFF) >= row));
        return (posting & 0xFFFF) == row ? getImpact(posting) : 0;
    }

    private static int getImpact(int posting) {
        return (posting >>> Character.SIZE) & 0xFF;
    }
}
