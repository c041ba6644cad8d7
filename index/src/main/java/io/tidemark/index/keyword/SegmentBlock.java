package io.tidemark.index.keyword;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.common.primitives.Ints;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.spi.Rows;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;

/**
 * An immutable off-heap block of consecutive rows, in id order. {@link BlockWriter} writes it, little-endian:
 *
 * <pre>
 * header          int rowCount, termCount, slotCount, vectorIntCount; long totalLength
 * slots           long[slotCount]: a linear-probing table of (record offset: 32, ordinal: 24, low hash bits: 8), or 0
 * record offsets  int[termCount], by ordinal; relative to the block
 * rows            (int vector index, int length)[rowCount]; rows with equal term vectors share one
 * term vectors    int[vectorIntCount]: for each, its entry count and its entries
 * records         int byteCount, char postingCount, char maxImpact, the term's words, then either sparse postings
 *                 (char row, byte impact)[postingCount], or one impact for each row (see ImpactKernels)
 * padding         8 bytes, so that the last posting can be read as an int
 * </pre>
 *
 * The order of ordinals is arbitrary, so a writer may sort them by term without a change of this format.
 */
final class SegmentBlock extends Block {
    static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    static final int HEADER_BYTES = 24;
    static final int RECORD_HEADER_BYTES = 8;
    static final int POSTING_BYTES = 3;
    private static final int MAX_ROWS_PER_DENSE_POSTING = 16;

    private static final int MAX_PREFETCHED_ENTRY_COUNT = 96;
    /** Reading one term vector costs about as much as reading this many postings. */
    private static final int POSTINGS_PER_TERM_VECTOR = 128;

    private static final int DUPLICATE_SAMPLE_SIZE = 6;

    private static final AtomicLong NEXT_BLOCK_ID = new AtomicLong();

    /** Unique in the process. */
    final long blockId = NEXT_BLOCK_ID.getAndIncrement();

    /** By the ordinal of a dense term, filled on first use. */
    final Map<Integer, BestPostings> bestPostings = new ConcurrentHashMap<>();

    final MemorySegment data;
    private final int startRow;
    private final int rowCount;
    private final int termCount;
    private final int slotCount;
    private final long hashSeed;
    private final long totalLength;
    private final float inverseReferenceLength;
    private final long recordOffsetsStart;
    private final long rowsStart;
    private final long vectorsStart;

    /** The rows committed after recentRowsTs, the oldest snapshot so far. The monitor guards both. */
    private int[] recentRows = {};

    private long recentRowsTs = Long.MAX_VALUE;

    SegmentBlock(Rows rows, int startRow, MemorySegment data, long hashSeed) {
        super(rows);
        this.hashSeed = hashSeed;
        this.data = data;
        this.startRow = startRow;
        rowCount = data.get(INT, 0);
        termCount = data.get(INT, 4);
        slotCount = data.get(INT, 8);
        totalLength = data.get(LONG, 16);
        inverseReferenceLength = computeInverseReferenceLength(totalLength, rowCount);
        recordOffsetsStart = HEADER_BYTES + (long) Long.BYTES * slotCount;
        rowsStart = recordOffsetsStart + (long) Integer.BYTES * termCount;
        vectorsStart = rowsStart + (long) Long.BYTES * rowCount;
    }

    /** A dense term stores one byte for each row: it is added with SIMD, or probed for single rows. */
    static boolean isDense(int postingCount, int rowCount) {
        return postingCount >= computeDensePostingCount(rowCount);
    }

    static int computeDensePostingCount(int rowCount) {
        return rowCount >= 256 ? Math.ceilDiv(rowCount, MAX_ROWS_PER_DENSE_POSTING) : Integer.MAX_VALUE;
    }

    static float computeInverseReferenceLength(long totalLength, int rowCount) {
        return (float) (1 / computeReferenceLength(totalLength, rowCount));
    }

    private static double computeReferenceLength(long totalLength, int rowCount) {
        return (double) Math.max(1, totalLength) / rowCount;
    }

    @Override
    int prefetchFields() {
        return (int) data.byteSize() + liveCounts.prefetchFields();
    }

    @Override
    int getRowCount() {
        return rowCount;
    }

    @Override
    int getTermCount() {
        return termCount;
    }

    @Override
    long sumLengths(int searchedRowCount) {
        return totalLength;
    }

    @Override
    int toSourceRow(int row) {
        return startRow + row;
    }

    @Override
    int fromSourceRow(int sourceRow) {
        return sourceRow - startRow;
    }

    @Override
    void readTerms(int[] ordinals, int count, TermBatch batch) {
        int[] records = batch.ordinals;
        for (int term = 0; term < count; term++) {
            records[term] = getRecord(ordinals[term]);
        }
        for (int term = 0; term < count; term++) {
            batch.byteCounts[term] = data.get(INT, records[term]);
        }
        batch.clear();
        for (int term = 0; term < count; term++) {
            long words = (long) records[term] + RECORD_HEADER_BYTES;
            int byteCount = batch.byteCounts[term];
            for (int i = 1; i < TermBatch.countWords(byteCount); i++) {
                batch.addTailWord(data.get(LONG, words + (long) Long.BYTES * i));
            }
            batch.finishTerm(data.get(LONG, words), byteCount);
        }
    }

    @Override
    void readTermVector(int row, TermVector vector) {
        long offset = vectorsStart + (long) Integer.BYTES * getTermVectorKey(row);
        vector.resize(data.get(INT, offset));
        vector.length = getLength(row);
        MemorySegment.copy(data, INT, offset + Integer.BYTES, vector.entries, 0, vector.entryCount);
    }

    @Override
    int getTermVectorKey(int row) {
        return data.get(INT, rowsStart + (long) Long.BYTES * row);
    }

    /** Returns a row whose term vector occurs twice in a sample of {@code count} candidates, or -1. */
    int sampleDuplicateRow(int[] candidates, int count) {
        int[] keys = new int[Math.min(count, DUPLICATE_SAMPLE_SIZE)];
        int stride = count / keys.length;
        for (int i = 0; i < keys.length; i++) {
            keys[i] = getTermVectorKey(ImpactKernels.getRow(candidates[i * stride]));
        }
        for (int i = 0; i < keys.length; i++) {
            if (Ints.indexOf(keys, keys[i]) < i) {
                return ImpactKernels.getRow(candidates[i * stride]);
            }
        }
        return -1;
    }

    /** Removes those of {@code count} candidates that share the term vector of {@code row}. Returns how many remain. */
    int removeDuplicates(int row, int[] candidates, int count) {
        int key = getTermVectorKey(row);
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            int candidate = candidates[i];
            candidates[retainedCount] = candidate;
            retainedCount += -(getTermVectorKey(ImpactKernels.getRow(candidate)) ^ key) >>> 31;
        }
        return retainedCount;
    }

    void prefetchRow(int row, Prefetcher prefetcher) {
        prefetcher.addLine(data, rowsStart + (long) Long.BYTES * row);
    }

    /** Follows {@link #prefetchRow}. A row has at most one entry for each token. */
    void prefetchTermVector(int row, Prefetcher prefetcher) {
        prefetcher.addRange(
                data,
                vectorsStart + (long) Integer.BYTES * getTermVectorKey(row),
                Integer.BYTES * Math.min(1 + getLength(row), MAX_PREFETCHED_ENTRY_COUNT));
    }

    /** Returns the only frequency that gives {@code impact} in a row of {@code length}, or 0 if it is not certain. */
    int findFrequency(int impact, int length) {
        float lengthNorm = Bm25.computeLengthNorm(length, inverseReferenceLength);
        // The frequency factor is in [impact - 1, impact) / 255. The margins cover float32 rounding.
        float lowest = lengthNorm * (impact - 1.01f) / (Bm25.MAX_IMPACT - impact + 1.01f);
        float highest = lengthNorm * (impact + 0.01f) / (Bm25.MAX_IMPACT - impact - 0.01f);
        return impact < Bm25.MAX_IMPACT && (int) highest - (int) lowest == 1 ? (int) highest : 0;
    }

    int getLength(int row) {
        return data.get(INT, rowsStart + (long) Long.BYTES * row + Integer.BYTES);
    }

    @Override
    int countSearchedRows(long snapshotTs) {
        return rowCount;
    }

    void prefetchSlots(TermBatch keys, Prefetcher prefetcher) {
        for (int term = 0; term < keys.count; term++) {
            // Most probe sequences end within three slots.
            long offset = HEADER_BYTES
                    + (long) Long.BYTES * TermBatch.getFirstSlot(keys.computeHash(term, hashSeed), slotCount);
            prefetcher.addLine(data, offset);
            prefetcher.addLine(data, offset + 2 * Long.BYTES);
        }
    }

    /** Follows {@link #prefetchSlots}. It queues each term's likely record, and keeps its slot in {@code slots}. */
    void prefetchRecords(TermBatch keys, int[] slots, int firstIndex, Prefetcher prefetcher) {
        for (int term = 0; term < keys.count; term++) {
            int hash = keys.computeHash(term, hashSeed);
            int slot = findSlot(hash, TermBatch.getFirstSlot(hash, slotCount));
            slots[firstIndex + term] = slot;
            long record = readSlot(slot) >>> Integer.SIZE;
            prefetcher.addLine(data, record);
            prefetcher.addLine(data, record + RECORD_HEADER_BYTES + 2 * Long.BYTES);
        }
    }

    /** Follows {@link #prefetchRecords}. */
    void findTerms(TermBatch keys, int[] slots, int firstIndex, BlockTerms terms) {
        for (int term = 0; term < keys.count; term++) {
            int slot = slots[firstIndex + term];
            long value = readSlot(slot);
            while (value != 0 && !hasBytes(value >>> Integer.SIZE, keys, term)) {
                slot = findSlot(keys.computeHash(term, hashSeed), TermBatch.getNextSlot(slot, slotCount));
                value = readSlot(slot);
            }
            if (value != 0) {
                int record = (int) (value >>> Integer.SIZE);
                int counts = data.get(INT, record + (long) Integer.BYTES);
                int offset = record + RECORD_HEADER_BYTES + Long.BYTES * TermBatch.countWords(keys.byteCounts[term]);
                terms.setTerm(term, (int) value >>> Byte.SIZE, offset, counts & 0xFFFF, counts >>> Character.SIZE);
            }
        }
    }

    /** Returns the first slot from {@code start} that is empty or has the low bits of {@code hash}. */
    private int findSlot(int hash, int start) {
        int slot = start;
        for (long value = readSlot(slot); value != 0 && (byte) value != (byte) hash; value = readSlot(slot)) {
            slot = TermBatch.getNextSlot(slot, slotCount);
        }
        return slot;
    }

    private long readSlot(int slot) {
        return data.get(LONG, HEADER_BYTES + (long) Long.BYTES * slot);
    }

    private boolean hasBytes(long record, TermBatch keys, int term) {
        long words = record + RECORD_HEADER_BYTES;
        boolean isEqual =
                data.get(INT, record) == keys.byteCounts[term] && data.get(LONG, words) == keys.firstWords[term];
        for (int i = 1; isEqual && i < TermBatch.countWords(keys.byteCounts[term]); i++) {
            isEqual = data.get(LONG, words + (long) Long.BYTES * i) == keys.getWord(term, i);
        }
        return isEqual;
    }

    @Override
    void visitUncommittedRows(BlockTerms terms, IntConsumer visitor) {
        long snapshotTs = terms.snapshotTs;
        if (snapshotTs >= rows.getMaxCommitTs()) {
            return;
        }
        if (snapshotTs < recentRowsTs) {
            recentRows = IntStream.range(0, rowCount)
                    .filter(row -> rows.getCommitTs(startRow + row) > snapshotTs)
                    .toArray();
            recentRowsTs = snapshotTs;
        }
        for (int row : recentRows) {
            if (rows.getCommitTs(startRow + row) > snapshotTs) {
                visitor.accept(row);
            }
        }
    }

    /** Intersects the postings with the corrections if that is cheaper, as it is for an old snapshot. */
    @Override
    void applyCorrections(BlockTerms terms, RowCorrections corrections, CollectionCounts counts) {
        long cost = rowCount / 16;
        for (int term = 0; term < terms.getTermCount(); term++) {
            int postingCount = terms.getPostingCount(term);
            cost += isDense(postingCount, rowCount) ? corrections.getCount() : postingCount;
        }
        if (cost > (long) POSTINGS_PER_TERM_VECTOR * corrections.getCount()) {
            super.applyCorrections(terms, corrections, counts);
            return;
        }
        byte[] signs = new byte[rowCount];
        for (int i = 0; i < corrections.getCount(); i++) {
            int row = corrections.getRow(i);
            signs[row] = (byte) corrections.getSign(i);
            counts.totalLength += (long) signs[row] * getLength(row);
        }
        for (int term = 0; term < terms.getTermCount(); term++) {
            int offset = terms.getPostingOffset(term);
            int sum = 0;
            if (isDense(terms.getPostingCount(term), rowCount)) {
                for (int i = 0; i < corrections.getCount(); i++) {
                    int impact = ImpactKernels.readDenseImpact(data, offset, corrections.getRow(i));
                    sum += corrections.getSign(i) * Integer.signum(impact);
                }
            } else {
                for (int i = 0; i < terms.getPostingCount(term); i++) {
                    sum += signs[ImpactKernels.readPosting(data, offset, i) & 0xFFFF];
                }
            }
            counts.documentFrequencies[term] += sum;
        }
    }

    @Override
    double getReferenceLength(double averageLength) {
        return computeReferenceLength(totalLength, rowCount);
    }

    @Override
    int decodePostings(BlockTerms terms, int term, int weight, double averageLength, int[] output, int start) {
        return PostingKernels.decodePostings(
                data, terms.getPostingOffset(term), terms.getPostingCount(term), weight, output, start);
    }

    /** Loads the start of the records of {@code count} ordinals into the CPU cache. */
    void prefetchTerms(int[] ordinals, int count) {
        Prefetcher prefetcher = Prefetcher.getForThread();
        for (int i = 0; i < count; i++) {
            prefetcher.addLine(data, recordOffsetsStart + (long) Integer.BYTES * ordinals[i]);
        }
        prefetcher.loadLines();
        for (int i = 0; i < count; i++) {
            prefetcher.addRange(data, getRecord(ordinals[i]), Prefetcher.LINE_BYTES / 2);
        }
        prefetcher.loadLines();
    }

    @Override
    void addTermRows(int ordinal, FixedBitSet bits) {
        long record = getRecord(ordinal);
        int postingCount = data.get(INT, record + Integer.BYTES) & 0xFFFF;
        long offset = record + RECORD_HEADER_BYTES + (long) Long.BYTES * TermBatch.countWords(data.get(INT, record));
        long[] words = bits.getBits();
        if (isDense(postingCount, rowCount)) {
            ImpactKernels.addDenseRows(data, offset, words);
            return;
        }
        for (int i = 0; i < postingCount; i++) {
            int row = ImpactKernels.readPosting(data, offset, i) & 0xFFFF;
            words[row >>> 6] |= 1L << row;
        }
    }

    @Override
    int[] listPrefixKeys() {
        int[] keys = new int[termCount];
        for (int ordinal = 0; ordinal < termCount; ordinal++) {
            keys[ordinal] = PrefixExpansion.createKey(data.get(LONG, getRecord(ordinal) + RECORD_HEADER_BYTES));
        }
        return keys;
    }

    private int getRecord(int ordinal) {
        return data.get(INT, recordOffsetsStart + (long) Integer.BYTES * ordinal);
    }
}
