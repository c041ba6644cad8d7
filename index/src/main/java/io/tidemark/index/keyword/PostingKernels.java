package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.ImpactKernels.MAX_SUM;
import static io.tidemark.index.keyword.ImpactKernels.SUM_BITS;
import static io.tidemark.index.keyword.ImpactKernels.readPosting;
import static io.tidemark.index.keyword.ImpactKernels.weighImpact;
import static io.tidemark.index.keyword.SegmentBlock.POSTING_BYTES;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import io.tidemark.index.io.Columns;
import io.tidemark.index.memory.Prefetcher;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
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
                    .mul(weight)
                    .add(0xFF)
                    .lanewise(LSHR, Byte.SIZE)
                    .or(lanes.and(0xFFFF).lanewise(LSHL, SUM_BITS))
                    .intoArray(postings, start + index);
        }
        for (; index < count; index++) {
            int posting = readPosting(data, offset, index);
            postings[start + index] = ((posting & 0xFFFF) << SUM_BITS) | weighImpact(getImpact(posting), weight);
        }
        return start + count;
    }

    /** Retains those of {@code count} postings or candidates that reach {@code cutoff}, and returns their number. */
    static int retainSums(int[] postings, int count, int cutoff) {
        int retainedCount = 0;
        for (int start = 0; start < count; start += INTS.length()) {
            long lanes = IntVector.fromArray(INTS, postings, start)
                    .and(MAX_SUM)
                    .compare(VectorOperators.GE, cutoff)
                    .toLong();
            if (count - start < INTS.length()) {
                lanes &= (1L << (count - start)) - 1;
            }
            for (; lanes != 0; lanes &= lanes - 1) {
                postings[retainedCount++] = postings[start + Long.numberOfTrailingZeros(lanes)];
            }
        }
        return retainedCount;
    }

    static void addToSums(int[] postings, int start, int end, short[] sums) {
        for (int i = start; i < end; i++) {
            int row = postings[i] >>> SUM_BITS;
            sums[row] = (short) (sums[row] + (postings[i] & MAX_SUM));
        }
    }

    static void addToPositiveSums(int[] postings, int start, int end, short[] sums) {
        for (int i = start; i < end; i++) {
            int row = postings[i] >>> SUM_BITS;
            if (sums[row] != 0) {
                sums[row] = (short) (sums[row] + (postings[i] & MAX_SUM));
            }
        }
    }

    /**
     * Clears the sums of the rows of {@code count} postings, and replaces the postings with the distinct candidates that
     * reach a positive {@code cutoff}. Returns their number.
     */
    static int drainSums(int[] postings, int count, int cutoff, short[] sums) {
        for (int i = 0; i < count; i++) {
            int row = postings[i] >>> SUM_BITS;
            postings[i] = (row << SUM_BITS) | sums[row];
            sums[row] = 0;
        }
        return retainSums(postings, count, cutoff);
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
                int distance = (int) (((candidates[i] >>> SUM_BITS) - knownRow) * postingsPerRow);
                positions[i] = Math.clamp(positions[i] + (long) distance, 0, postingCount - 1);
                prefetcher.addRange(data, offset + POSTING_BYTES * (positions[i] - 8L), 16 * POSTING_BYTES);
            }
            prefetcher.loadLines();
        }
        for (int i = 0; i < count; i++) {
            candidates[i] += weighImpact(
                    findImpact(data, offset, postingCount, candidates[i] >>> SUM_BITS, positions[i]), weight);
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
