package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.ImpactKernels.SUM_BITS;
import static io.tidemark.index.keyword.ImpactKernels.weighImpact;
import static io.tidemark.index.keyword.SegmentBlock.POSTING_BYTES;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The inner loops over one sparse term, whose postings are in {@link ScanBuffers#postings}. A row is <i>listed</i> if it
 * is among the first {@code count} elements of {@link ScanBuffers#candidates}; exactly the listed rows have a sum above 0.
 */
final class PostingKernels {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private PostingKernels() {}

    static void writePosting(byte[] postings, int offset, int row, int impact) {
        postings[offset] = (byte) row;
        postings[offset + 1] = (byte) (row >>> Byte.SIZE);
        postings[offset + 2] = (byte) impact;
    }

    /** Adds to the sums of all rows, without listing them. */
    static void addToAllRows(ScanBuffers buffers, int byteCount, int weight) {
        byte[] postings = buffers.postings;
        short[] sums = buffers.sums;
        for (int i = 0; i < byteCount; i += POSTING_BYTES) {
            int posting = (int) INTS.get(postings, i);
            int row = posting & 0xFFFF;
            sums[row] = (short) (sums[row] + weighImpact(getImpact(posting), weight));
        }
    }

    /** Lists the rows that get at least {@code cutoff} from the first term, and returns their number. */
    static int listRows(ScanBuffers buffers, int byteCount, int weight, int cutoff) {
        byte[] postings = buffers.postings;
        int[] rows = buffers.candidates;
        int minimumImpact = findMinimumImpact(weight, cutoff);
        int count = 0;
        for (int i = 0; i < byteCount; i += POSTING_BYTES) {
            int posting = (int) INTS.get(postings, i);
            rows[count] = posting;
            count += (minimumImpact - 1 - getImpact(posting)) >>> 31;
        }
        short[] sums = buffers.sums;
        for (int i = 0; i < count; i++) {
            sums[rows[i] & 0xFFFF] = (short) weighImpact(getImpact(rows[i]), weight);
            rows[i] &= 0xFFFF;
        }
        return count;
    }

    /** Adds to the listed rows, and lists the others that get at least {@code cutoff}. Returns the new count. */
    static int addAndListRows(ScanBuffers buffers, int byteCount, int weight, int cutoff, int count) {
        byte[] postings = buffers.postings;
        short[] sums = buffers.sums;
        int[] rows = buffers.candidates;
        int newCount = count;
        for (int i = 0; i < byteCount; i += POSTING_BYTES) {
            int posting = (int) INTS.get(postings, i);
            int row = posting & 0xFFFF;
            int sum = sums[row];
            int addend = weighImpact(getImpact(posting), weight);
            int listedMask = -sum >> 31;
            int retainedMask = listedMask | ((cutoff - 1 - addend) >> 31);
            sums[row] = (short) (sum + (addend & retainedMask));
            rows[newCount] = row;
            newCount += listedMask - retainedMask;
        }
        return newCount;
    }

    static void addToListedRows(ScanBuffers buffers, int byteCount, int weight) {
        byte[] postings = buffers.postings;
        short[] sums = buffers.sums;
        for (int i = 0; i < byteCount; i += POSTING_BYTES) {
            int posting = (int) INTS.get(postings, i);
            int row = posting & 0xFFFF;
            if (sums[row] != 0) {
                sums[row] = (short) (sums[row] + weighImpact(getImpact(posting), weight));
            }
        }
    }

    /** Removes the listed rows that are below {@code cutoff} or not in {@code mask}. Returns the new count. */
    static int pruneRows(ScanBuffers buffers, int cutoff, RowMask mask, int count) {
        short[] sums = buffers.sums;
        int[] rows = buffers.candidates;
        int newCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            int sum = sums[row];
            int retainedBit = ((cutoff - 1 - sum) >>> 31) & mask.getBit(row);
            sums[row] = (short) (sum & -retainedBit);
            rows[newCount] = row;
            newCount += retainedBit;
        }
        return newCount;
    }

    /** Turns the listed rows into candidates, and clears their sums. */
    static void drainRows(ScanBuffers buffers, int count) {
        short[] sums = buffers.sums;
        int[] rows = buffers.candidates;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            rows[i] = (row << SUM_BITS) | sums[row];
            sums[row] = 0;
        }
    }

    private static int getImpact(int posting) {
        return (posting >>> Character.SIZE) & 0xFF;
    }

    /** Returns the least impact whose weighted value reaches {@code cutoff}. */
    private static int findMinimumImpact(int weight, int cutoff) {
        return cutoff <= 1 ? 0 : ((cutoff - 1) << Byte.SIZE) / weight + 1;
    }
}
