package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.index.spi.Rows;
import io.tidemark.text.Analyzer;
import java.util.Arrays;
import java.util.function.IntConsumer;

/** An append-only block on the heap, in commit order. Its monitor is held for one row or one term at a time. */
final class HeadBlock extends Block {
    /** A posting has the row in its high half and the frequency, saturated at this value, in its low half. */
    private static final int SATURATED_FREQUENCY = 0xFFFF;

    private final TermTable dictionary = new TermTable(32);
    private final TermKey token = new TermKey();
    private int[][] postings = new int[32][];
    private int[] postingCounts = new int[32];

    private int[] entries = new int[64];
    private int entryCount;
    private int[] entryStarts = new int[4];
    private int[] sourceRows = new int[4];
    private int[] lengths = new int[4];
    private int rowCount;
    private long totalLength;

    /** The terms of the row that is being appended, and their frequencies by ordinal. */
    private int[] pendingOrdinals = new int[32];

    private int[] pendingFrequencies = new int[32];
    private int pendingCount;

    HeadBlock(Rows rows) {
        super(rows);
    }

    synchronized boolean isFull() {
        return rowCount == MAX_ROW_COUNT || entryCount + dictionary.getSizeInWords() >= MAX_SIZE;
    }

    synchronized void appendRow(int sourceRow, ByteString text) {
        Analyzer.tokenizeText(text, this::countToken);
        int length = 0;
        for (int i = 0; i < pendingCount; i++) {
            int ordinal = pendingOrdinals[i];
            length += pendingFrequencies[ordinal];
            appendPosting(ordinal, pendingFrequencies[ordinal]);
            pendingFrequencies[ordinal] = 0;
        }
        pendingCount = 0;
        entryStarts = Buffers.ensureCapacity(entryStarts, rowCount + 2);
        sourceRows = Buffers.ensureCapacity(sourceRows, rowCount + 1);
        lengths = Buffers.ensureCapacity(lengths, rowCount + 1);
        sourceRows[rowCount] = sourceRow;
        lengths[rowCount] = length;
        entryStarts[++rowCount] = entryCount;
        totalLength += length;
    }

    private void countToken(byte[] buffer, int offset, int length) {
        token.setBytes(buffer, offset, length);
        int ordinal = dictionary.internTerm(token);
        if (ordinal == postings.length) {
            postings = Arrays.copyOf(postings, 2 * ordinal);
            postingCounts = Arrays.copyOf(postingCounts, 2 * ordinal);
            pendingFrequencies = Arrays.copyOf(pendingFrequencies, 2 * ordinal);
        }
        if (pendingFrequencies[ordinal]++ == 0) {
            pendingOrdinals = Buffers.ensureCapacity(pendingOrdinals, pendingCount + 1);
            pendingOrdinals[pendingCount++] = ordinal;
        }
    }

    private void appendPosting(int ordinal, int frequency) {
        int index = postingCounts[ordinal]++;
        if (index == 0) {
            postings[ordinal] = new int[2];
        } else if (index == postings[ordinal].length) {
            postings[ordinal] = Arrays.copyOf(postings[ordinal], 2 * index);
        }
        postings[ordinal][index] = (rowCount << Character.SIZE) | Math.min(frequency, SATURATED_FREQUENCY);
        for (int remaining = frequency; remaining >= 0; remaining -= TermVector.CONTINUATION) {
            if (entryCount == entries.length) {
                entries = Arrays.copyOf(entries, 2 * entryCount);
            }
            entries[entryCount++] = TermVector.createEntry(ordinal, Math.min(remaining, TermVector.CONTINUATION));
        }
    }

    @Override
    synchronized int getRowCount() {
        return rowCount;
    }

    @Override
    synchronized int getTermCount() {
        return dictionary.getTermCount();
    }

    @Override
    synchronized long getTotalLength() {
        return totalLength;
    }

    @Override
    synchronized int toSourceRow(int row) {
        return sourceRows[row];
    }

    @Override
    synchronized int fromSourceRow(int sourceRow) {
        return Arrays.binarySearch(sourceRows, 0, rowCount, sourceRow);
    }

    @Override
    synchronized void readTerm(int ordinal, TermKey key) {
        for (int i = 0, wordCount = key.resize(dictionary.getByteCount(ordinal)); i < wordCount; i++) {
            key.words[i] = dictionary.getWord(ordinal, i);
        }
        key.updateHash();
    }

    @Override
    synchronized void readTermVector(int row, TermVector vector) {
        vector.resize(entryStarts[row + 1] - entryStarts[row]);
        System.arraycopy(entries, entryStarts[row], vector.entries, 0, vector.entryCount);
    }

    @Override
    int getTermVectorKey(int row) {
        return row;
    }

    @Override
    int prefetchTermVector(int key) {
        return 0;
    }

    @Override
    synchronized BlockTerms findTerms(TermKey[] keys, long snapshotTs) {
        BlockTerms terms = new BlockTerms(this, snapshotTs, countCommittedRows(snapshotTs), keys.length);
        for (int term = 0; term < keys.length; term++) {
            int ordinal = dictionary.findTerm(keys[term]);
            terms.ordinals[term] = ordinal;
            if (ordinal >= 0) {
                terms.postingCounts[term] = postingCounts[ordinal];
                terms.maxImpacts[term] = Bm25.MAX_IMPACT;
            }
        }
        return terms;
    }

    private int countCommittedRows(long snapshotTs) {
        int publishedCount = rows.getRowCount();
        int count = rowCount;
        while (count > 0
                && (sourceRows[count - 1] >= publishedCount || rows.getCommitTs(sourceRows[count - 1]) > snapshotTs)) {
            count--;
        }
        return count;
    }

    @Override
    int getPostingCount(BlockTerms terms, int term) {
        return postingCounts[terms.ordinals[term]];
    }

    @Override
    void visitUncommittedRows(BlockTerms terms, IntConsumer visitor) {
        for (int row = terms.rowCount; row < rowCount; row++) {
            visitor.accept(row);
        }
    }

    @Override
    double getReferenceLength(double averageLength) {
        return averageLength;
    }

    @Override
    synchronized void addImpacts(BlockTerms terms, int term, int weight, double averageLength, ScanBuffers buffers) {
        short[] sums = buffers.sums;
        int[] termPostings = postings[terms.ordinals[term]];
        float inverseAverageLength = (float) (1 / averageLength);
        int count = terms.postingCounts[term];
        while (count > 0 && termPostings[count - 1] >>> Character.SIZE >= terms.rowCount) {
            count--;
        }
        for (int i = 0; i < count; i++) {
            int row = termPostings[i] >>> Character.SIZE;
            int frequency = termPostings[i] & SATURATED_FREQUENCY;
            int impact = frequency == SATURATED_FREQUENCY
                    ? Bm25.MAX_IMPACT
                    : Bm25.computeImpact((float) frequency, Bm25.computeLengthNorm(lengths[row], inverseAverageLength));
            sums[row] = (short) (sums[row] + ImpactKernels.weighImpact(impact, weight));
        }
    }
}
