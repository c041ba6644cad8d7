package io.tidemark.index.keyword;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.IdentityHashMap;
import org.apache.lucene.store.IndexOutput;

/**
 * Builds one {@link SegmentBlock}: copies term vectors with new ordinals, then inverts them with a counting sort. No
 * text is tokenized again and no postings are merged.
 */
final class BlockWriter {
    private final TermTable dictionary;
    private final TermBatch batch;

    /** The input block's ordinal of each term in batch. */
    private final int[] batchInputOrdinals = new int[TermBatch.CAPACITY];

    private final TermVector vector = new TermVector();
    /** For each input block, the new ordinal plus 1 of each ordinal that has been seen. */
    private final IdentityHashMap<Block, int[]> ordinalMaps = new IdentityHashMap<>(4);

    private int[] postingCounts = new int[64];
    private int[] vectors;
    private int vectorIntCount;
    /** A direct-mapped cache from a term vector's hash to its index in vectors, plus 1. */
    private final int[] vectorsByHash;
    /** For each row, its index in vectors and its length. */
    private final int[] rowTable;

    private int rowCount;
    private int entryCount;
    private long totalLength;

    BlockWriter(int maxRowCount, TermBatch batch) {
        this.batch = batch;
        // Initial capacities for rows of about 50 tokens, whose vocabulary grows by Heaps' law.
        dictionary = new TermTable((int) (64 * Math.pow(maxRowCount, 0.75)));
        vectors = new int[48 * maxRowCount];
        vectorsByHash = new int[2 * Integer.highestOneBit(maxRowCount)];
        rowTable = new int[2 * maxRowCount];
    }

    boolean isFull() {
        return Block.exceedsSizeLimit(entryCount, dictionary);
    }

    void copyRow(Block block, int row) {
        block.readTermVector(row, vector);
        int[] ordinalMap = ordinalMaps.computeIfAbsent(block, input -> new int[input.getTermCount()]);
        vectors = Buffers.ensureCapacity(vectors, vectorIntCount + 1 + vector.entryCount);
        for (int start = 0; start < vector.entryCount; start += TermBatch.CAPACITY) {
            mapNewTerms(block, start, Math.min(vector.entryCount, start + TermBatch.CAPACITY), ordinalMap);
        }
        postingCounts = Buffers.ensureCapacity(postingCounts, dictionary.getTermCount());
        vectors[vectorIntCount] = vector.entryCount;
        int hash = 0;
        for (int i = 0; i < vector.entryCount; i++) {
            int entry = vector.entries[i];
            int ordinal = ordinalMap[TermVector.getOrdinal(entry)] - 1;
            postingCounts[ordinal] += TermVector.isFinal(entry) ? 1 : 0;
            vectors[vectorIntCount + 1 + i] = TermVector.createEntry(ordinal, TermVector.getFrequency(entry));
            hash = 31 * hash + ordinal;
        }
        int length = vector.length;
        rowTable[2 * rowCount] = internVector(hash + length, 1 + vector.entryCount);
        rowTable[2 * rowCount + 1] = length;
        rowCount++;
        entryCount += vector.entryCount;
        totalLength += length;
    }

    /** Completes {@code ordinalMap} for entries [start, end) of the current term vector. */
    private void mapNewTerms(Block block, int start, int end, int[] ordinalMap) {
        int count = 0;
        for (int i = start; i < end; i++) {
            int inputOrdinal = TermVector.getOrdinal(vector.entries[i]);
            batchInputOrdinals[count] = inputOrdinal;
            count += (ordinalMap[inputOrdinal] - 1) >>> 31;
        }
        block.readTerms(batchInputOrdinals, count, batch);
        dictionary.internTerms(batch);
        for (int i = 0; i < count; i++) {
            ordinalMap[batchInputOrdinals[i]] = batch.ordinals[i] + 1;
        }
    }

    /** Returns the index of an earlier vector that equals the one at vectorIntCount, or else retains that one. */
    private int internVector(int hash, int intCount) {
        int start = vectorIntCount;
        int slot = TermBatch.getFirstSlot(hash * 0x9E3779B1, vectorsByHash.length);
        int earlier = vectorsByHash[slot] - 1;
        if (earlier >= 0 && Arrays.equals(vectors, earlier, earlier + intCount, vectors, start, start + intCount)) {
            return earlier;
        }
        vectorsByHash[slot] = start + 1;
        vectorIntCount += intCount;
        return start;
    }

    void writeBlock(IndexOutput output) throws IOException {
        int termCount = dictionary.getTermCount();
        int slotCount = termCount + termCount / 2 + 1;
        int recordOffsetsStart = SegmentBlock.HEADER_BYTES + Long.BYTES * slotCount;
        int size = recordOffsetsStart + Integer.BYTES * (termCount + 2 * rowCount + vectorIntCount);
        int[] recordOffsets = new int[termCount];
        // For each term, the offset of its next sparse posting or the complement of its dense offset, and its maximum
        // impact.
        int[] cursors = new int[2 * termCount];
        for (int ordinal = 0; ordinal < termCount; ordinal++) {
            recordOffsets[ordinal] = size;
            size += SegmentBlock.RECORD_HEADER_BYTES
                    + Long.BYTES * TermBatch.countWords(dictionary.getByteCount(ordinal));
            boolean isDense = SegmentBlock.isDense(postingCounts[ordinal], rowCount);
            cursors[2 * ordinal] = isDense ? ~size : size;
            size += isDense
                    ? ImpactKernels.roundUpToGroup(rowCount)
                    : SegmentBlock.POSTING_BYTES * postingCounts[ordinal];
        }
        ByteBuffer data = ByteBuffer.allocate(size + Long.BYTES).order(LITTLE_ENDIAN);
        data.putInt(rowCount)
                .putInt(termCount)
                .putInt(slotCount)
                .putInt(vectorIntCount)
                .putLong(totalLength);
        data.position(recordOffsetsStart)
                .asIntBuffer()
                .put(recordOffsets)
                .put(rowTable, 0, 2 * rowCount)
                .put(vectors, 0, vectorIntCount);
        writePostings(data.array(), cursors);
        for (int ordinal = 0; ordinal < termCount; ordinal++) {
            writeTerm(data, ordinal, recordOffsets[ordinal], cursors[2 * ordinal + 1]);
        }
        dictionary.visitHashes((hash, ordinal) -> writeSlot(data, slotCount, hash, ordinal, recordOffsets[ordinal]));
        output.writeLong(data.capacity());
        output.writeBytes(data.array(), data.capacity());
    }

    private void writePostings(byte[] data, int[] cursors) {
        float inverseReferenceLength = SegmentBlock.computeInverseReferenceLength(totalLength, rowCount);
        for (int row = 0; row < rowCount; row++) {
            int start = rowTable[2 * row] + 1;
            float lengthNorm = Bm25.computeLengthNorm(rowTable[2 * row + 1], inverseReferenceLength);
            int denseIndex = ImpactKernels.getDenseIndex(row);
            int frequency = 0;
            for (int i = start, end = start + vectors[start - 1]; i < end; i++) {
                frequency += TermVector.getFrequency(vectors[i]);
                if (!TermVector.isFinal(vectors[i])) {
                    continue;
                }
                int impact = Bm25.computeImpact((float) frequency, lengthNorm);
                frequency = 0;
                int cursor = 2 * TermVector.getOrdinal(vectors[i]);
                int offset = cursors[cursor];
                cursors[cursor + 1] = Math.max(cursors[cursor + 1], impact);
                if (offset < 0) {
                    data[~offset + denseIndex] = (byte) impact;
                } else {
                    data[offset] = (byte) row;
                    data[offset + 1] = (byte) (row >>> Byte.SIZE);
                    data[offset + 2] = (byte) impact;
                    cursors[cursor] = offset + SegmentBlock.POSTING_BYTES;
                }
            }
        }
    }

    private void writeTerm(ByteBuffer data, int ordinal, int record, int maxImpact) {
        int byteCount = dictionary.getByteCount(ordinal);
        data.putInt(record, byteCount);
        data.putInt(record + Integer.BYTES, (maxImpact << Character.SIZE) | postingCounts[ordinal]);
        for (int i = 0, wordCount = TermBatch.countWords(byteCount); i < wordCount; i++) {
            data.putLong(record + SegmentBlock.RECORD_HEADER_BYTES + Long.BYTES * i, dictionary.getWord(ordinal, i));
        }
    }

    private static void writeSlot(ByteBuffer data, int slotCount, int hash, int ordinal, int record) {
        int slot = TermBatch.getFirstSlot(hash, slotCount);
        while (data.getLong(SegmentBlock.HEADER_BYTES + Long.BYTES * slot) != 0) {
            slot = TermBatch.getNextSlot(slot, slotCount);
        }
        data.putLong(
                SegmentBlock.HEADER_BYTES + Long.BYTES * slot,
                ((long) record << Integer.SIZE) | ((long) ordinal << Byte.SIZE) | (hash & 0xFF));
    }
}
