package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.ImpactKernels.SUM_BITS;
import static io.tidemark.index.keyword.ImpactKernels.weighImpact;
import static io.tidemark.index.keyword.SegmentBlock.POSTING_BYTES;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The inner loops over the sparse postings in bytes [start, end) of {@link ScanBuffers#postings}. */
final class PostingKernels {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VectorSpecies<Byte> BYTES =
            ByteVector.SPECIES_PREFERRED.length() > Long.SIZE ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;
    /** The bytes of the whole postings in one vector. */
    private static final int STRIDE = BYTES.length() / POSTING_BYTES * POSTING_BYTES;
    /** One bit for each lane that holds an impact. */
    private static final long IMPACT_LANES = 0x4924924924924924L;

    private PostingKernels() {}

    static void writePosting(byte[] postings, int offset, int row, int impact) {
        postings[offset] = (byte) row;
        postings[offset + 1] = (byte) (row >>> Byte.SIZE);
        postings[offset + 2] = (byte) impact;
    }

    /** Moves the postings with at least {@code minimumImpact} to the start, and returns their end. */
    static int retainImpacts(byte[] postings, int end, int minimumImpact) {
        int newEnd = 0;
        for (int i = 0; i < end; i += STRIDE) {
            long lanes = ByteVector.fromArray(BYTES, postings, i)
                    .compare(VectorOperators.UGE, (byte) minimumImpact)
                    .toLong();
            for (lanes &= IMPACT_LANES; lanes != 0; lanes &= lanes - 1) {
                int offset = i + Long.numberOfTrailingZeros(lanes) - 2;
                if (offset < end) {
                    INTS.set(postings, newEnd, (int) INTS.get(postings, offset));
                    newEnd += POSTING_BYTES;
                }
            }
        }
        return newEnd;
    }

    /** Moves the postings whose row has its bit set in {@code words} to {@code start}, and returns their end. */
    static int retainRows(byte[] postings, int start, int end, long[] words, int firstBit) {
        int newEnd = start;
        for (int i = start; i < end; i += POSTING_BYTES) {
            int posting = (int) INTS.get(postings, i);
            int bit = firstBit + (posting & 0xFFFF);
            if (((words[bit >>> 6] >>> bit) & 1) != 0) {
                INTS.set(postings, newEnd, posting);
                newEnd += POSTING_BYTES;
            }
        }
        return newEnd;
    }

    /** Turns postings into candidates whose sum is the impact, and returns their number. */
    static int listCandidates(byte[] postings, int end, int[] candidates) {
        int count = end / POSTING_BYTES;
        for (int i = 0; i < count; i++) {
            int posting = (int) INTS.get(postings, POSTING_BYTES * i);
            candidates[i] = ((posting & 0xFFFF) << SUM_BITS) | getImpact(posting);
        }
        return count;
    }

    static void addImpacts(byte[] postings, int start, int end, int weight, short[] sums) {
        for (int i = start; i < end; i += POSTING_BYTES) {
            int posting = (int) INTS.get(postings, i);
            int row = posting & 0xFFFF;
            sums[row] = (short) (sums[row] + weighImpact(getImpact(posting), weight));
        }
    }

    static void addToPositiveSums(byte[] postings, int start, int end, int weight, short[] sums) {
        for (int i = start; i < end; i += POSTING_BYTES) {
            int posting = (int) INTS.get(postings, i);
            int row = posting & 0xFFFF;
            if (sums[row] != 0) {
                sums[row] = (short) (sums[row] + weighImpact(getImpact(posting), weight));
            }
        }
    }

    /** Clears the sums of the postings' rows, lists those that reach a positive {@code cutoff}, and returns their number. */
    static int drainCandidates(byte[] postings, int end, int cutoff, short[] sums, int[] candidates) {
        int count = 0;
        for (int i = 0; i < end; i += POSTING_BYTES) {
            int row = (int) INTS.get(postings, i) & 0xFFFF;
            int sum = sums[row];
            sums[row] = 0;
            if (sum >= cutoff) {
                candidates[count++] = (row << SUM_BITS) | sum;
            }
        }
        return count;
    }

    private static int getImpact(int posting) {
        return (posting >>> Character.SIZE) & 0xFF;
    }
}
