package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.index.spi.Rows;
import io.tidemark.text.Analyzer;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.apache.lucene.util.FixedBitSet;

/** An append-only block on the heap, in commit order. Its monitor is held for one row or one term at a time. */
final class HeadBlock extends Block {
    /** A posting has the row in its high half and the frequency, saturated at this value, in its low half. */
    private static final int SATURATED_FREQUENCY = 0xFFFF;

    // The fields of a term in termStates. They are adjacent, so that a token costs one cache miss here.
    private static final int POSTINGS_START = 0;
    private static final int POSTING_COUNT = 1;
    /** The term's frequency in the row that is being appended. */
    private static final int PENDING_FREQUENCY = 2;

    private static final int STATE_INTS = 3;

    private static final int MIN_POSTINGS_CAPACITY = 2;
    private static final ThreadLocal<TermBatch> TOKENS = ThreadLocal.withInitial(TermBatch::new);

    private final TermTable dictionary = new TermTable(32);
    private int[] termStates = new int[32 * STATE_INTS];

    /** Each term has a slice whose capacity is a power of two. A full one is copied to the end, and not reused. */
    private int[] postings = new int[64];

    private int postingsEnd;
    private int[] entries = new int[64];
    private int entryCount;
    private int[] entryStarts = new int[4];
    private int[] sourceRows = new int[4];
    private int[] lengths = new int[4];
    private int rowCount;
    private long totalLength;

    /** The distinct terms of the row that is being appended. */
    private int[] pendingOrdinals = new int[32];

    private int pendingCount;

    HeadBlock(Rows rows) {
        super(rows);
    }

    synchronized boolean isFull() {
        return rowCount == MAX_ROW_COUNT || entryCount + dictionary.getSizeInWords() >= MAX_SIZE;
    }

    synchronized void appendRow(int sourceRow, AnalyzerKind analyzer, ByteString text) {
        TermBatch tokens = TOKENS.get();
        tokens.count = 0;
        Analyzer.tokenizeText(analyzer, text, (buffer, offset, byteCount) -> {
            tokens.keys[tokens.count++].setBytes(buffer, offset, byteCount);
            if (tokens.count == TermBatch.CAPACITY) {
                countTokens(tokens);
            }
        });
        countTokens(tokens);
        int length = 0;
        for (int i = 0; i < pendingCount; i++) {
            int state = STATE_INTS * pendingOrdinals[i];
            int frequency = termStates[state + PENDING_FREQUENCY];
            termStates[state + PENDING_FREQUENCY] = 0;
            length += frequency;
            appendPosting(state, frequency);
            appendEntries(pendingOrdinals[i], frequency);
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

    /** Moves {@code tokens} to the pending terms. */
    private void countTokens(TermBatch tokens) {
        dictionary.internTerms(tokens);
        termStates = Buffers.ensureCapacity(termStates, STATE_INTS * dictionary.getTermCount());
        pendingOrdinals = Buffers.ensureCapacity(pendingOrdinals, pendingCount + tokens.count);
        int count = pendingCount;
        for (int i = 0; i < tokens.count; i++) {
            int ordinal = tokens.ordinals[i];
            pendingOrdinals[count] = ordinal;
            count += (termStates[STATE_INTS * ordinal + PENDING_FREQUENCY]++ - 1) >>> 31;
        }
        pendingCount = count;
        tokens.count = 0;
    }

    private void appendPosting(int state, int frequency) {
        int start = termStates[state + POSTINGS_START];
        int count = termStates[state + POSTING_COUNT]++;
        if (count != 1 && Integer.bitCount(count) <= 1) {
            int capacity = Math.max(MIN_POSTINGS_CAPACITY, 2 * count);
            if (postingsEnd + capacity > postings.length) {
                postings = Buffers.ensureCapacity(postings, postingsEnd + capacity);
            }
            if (count > 0) {
                System.arraycopy(postings, start, postings, postingsEnd, count);
            }
            start = postingsEnd;
            termStates[state + POSTINGS_START] = start;
            postingsEnd += capacity;
        }
        postings[start + count] = (rowCount << Character.SIZE) | Math.min(frequency, SATURATED_FREQUENCY);
    }

    private void appendEntries(int ordinal, int frequency) {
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
    synchronized void readTerms(TermBatch batch) {
        for (int term = 0; term < batch.count; term++) {
            batch.keys[term].byteCount = dictionary.getByteCount(batch.ordinals[term]);
        }
        for (int term = 0; term < batch.count; term++) {
            TermKey key = batch.keys[term];
            for (int i = 0, wordCount = key.resize(key.byteCount); i < wordCount; i++) {
                key.words[i] = dictionary.getWord(batch.ordinals[term], i);
            }
            key.updateHash();
        }
    }

    @Override
    synchronized void readTermVector(int row, TermVector vector) {
        vector.resize(entryStarts[row + 1] - entryStarts[row]);
        vector.length = lengths[row];
        System.arraycopy(entries, entryStarts[row], vector.entries, 0, vector.entryCount);
    }

    @Override
    int getTermVectorKey(int row) {
        return row;
    }

    @Override
    synchronized void findTerms(TermKey[] keys, BlockTerms terms) {
        // Every term of the rows that `terms` counts is already in the dictionary.
        dictionary.findTerms(keys, keys.length, terms.ordinals);
        for (int term = 0; term < keys.length; term++) {
            int ordinal = terms.ordinals[term];
            if (ordinal >= 0) {
                terms.postingCounts[term] = termStates[STATE_INTS * ordinal + POSTING_COUNT];
                terms.postingOffsets[term] = termStates[STATE_INTS * ordinal + POSTINGS_START];
                terms.maxImpacts[term] = Bm25.MAX_IMPACT;
            }
        }
    }

    @Override
    synchronized int countSearchedRows(long snapshotTs) {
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
        return termStates[STATE_INTS * terms.ordinals[term] + POSTING_COUNT];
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
    synchronized int copyPostings(BlockTerms terms, int term, double averageLength, byte[] output, int outputStart) {
        int start = terms.postingOffsets[term];
        float inverseAverageLength = (float) (1 / averageLength);
        int end = start + terms.postingCounts[term];
        while (end > start && postings[end - 1] >>> Character.SIZE >= terms.rowCount) {
            end--;
        }
        for (int i = start; i < end; i++) {
            int row = postings[i] >>> Character.SIZE;
            int frequency = postings[i] & SATURATED_FREQUENCY;
            int impact = frequency == SATURATED_FREQUENCY
                    ? Bm25.MAX_IMPACT
                    : Bm25.computeImpact((float) frequency, Bm25.computeLengthNorm(lengths[row], inverseAverageLength));
            PostingKernels.writePosting(output, outputStart + SegmentBlock.POSTING_BYTES * (i - start), row, impact);
        }
        return outputStart + SegmentBlock.POSTING_BYTES * (end - start);
    }

    @Override
    synchronized void addTermRows(int ordinal, FixedBitSet bits) {
        int start = termStates[STATE_INTS * ordinal + POSTINGS_START];
        int end = start + termStates[STATE_INTS * ordinal + POSTING_COUNT];
        for (int i = start; i < end && postings[i] >>> Character.SIZE < bits.length(); i++) {
            bits.set(postings[i] >>> Character.SIZE);
        }
    }

    @Override
    synchronized int[] listPrefixKeys() {
        int[] keys = new int[dictionary.getTermCount()];
        Arrays.setAll(keys, ordinal -> PrefixExpansion.createKey(dictionary.getWord(ordinal, 0)));
        return keys;
    }
}
