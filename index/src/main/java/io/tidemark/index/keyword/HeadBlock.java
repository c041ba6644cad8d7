package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.index.io.Columns;
import io.tidemark.index.spi.Rows;
import io.tidemark.text.Analyzer;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.apache.lucene.util.FixedBitSet;

/**
 * An append-only block on the heap, in commit order. Appending a row only stores its term vector. A query first inverts
 * the rows since the last one, so a head that is written to a segment unsearched never has postings.
 */
final class HeadBlock extends Block {
    private static final ThreadLocal<TermBatch> TOKENS =
            ThreadLocal.withInitial(() -> new TermBatch(TermBatch.CAPACITY));

    private final TermTable dictionary = new TermTable(32);
    private final HeadPostings postings = new HeadPostings();
    private int invertedRowCount;

    private int[] entries = new int[64];
    private int entryCount;
    private int[] entryStarts = new int[4];
    private int[] sourceRows = new int[4];
    /** For each row count, the total length of that many rows. */
    private long[] lengthSums = new long[4];

    private int rowCount;

    /** By ordinal, the frequencies in the row that is being appended. Its distinct terms follow the entries. */
    private int[] pendingFrequencies = new int[32];

    private int pendingCount;

    HeadBlock(Rows rows) {
        super(rows);
    }

    synchronized boolean isFull() {
        return rowCount == MAX_ROW_COUNT || exceedsSizeLimit(entryCount, dictionary);
    }

    synchronized void appendRow(int sourceRow, AnalyzerKind analyzer, ByteString text) {
        TermBatch tokens = TOKENS.get();
        tokens.clear();
        Analyzer.tokenizeText(analyzer, text, (buffer, offset, byteCount) -> {
            tokens.addTerm(buffer, offset, byteCount);
            if (tokens.count == TermBatch.CAPACITY) {
                countTokens(tokens);
            }
        });
        countTokens(tokens);
        int length = finishEntries();
        if (rowCount + 2 > entryStarts.length) {
            entryStarts = Buffers.ensureCapacity(entryStarts, rowCount + 2);
            sourceRows = Buffers.ensureCapacity(sourceRows, rowCount + 2);
            lengthSums = Buffers.ensureCapacity(lengthSums, rowCount + 2);
        }
        sourceRows[rowCount] = sourceRow;
        lengthSums[rowCount + 1] = lengthSums[rowCount] + length;
        entryStarts[++rowCount] = entryCount;
    }

    /** Moves {@code tokens} to the pending terms. */
    private void countTokens(TermBatch tokens) {
        dictionary.internTerms(tokens);
        int end = entryCount + pendingCount;
        if (pendingFrequencies.length < dictionary.getTermCount() || entries.length < end + tokens.count) {
            pendingFrequencies = Buffers.ensureCapacity(pendingFrequencies, dictionary.getTermCount());
            entries = Buffers.ensureCapacity(entries, end + tokens.count);
        }
        for (int i = 0; i < tokens.count; i++) {
            int ordinal = tokens.ordinals[i];
            entries[end] = ordinal;
            end += (pendingFrequencies[ordinal]++ - 1) >>> 31;
        }
        pendingCount = end - entryCount;
        tokens.clear();
    }

    /** Turns the pending terms into entries, and returns the sum of their frequencies. */
    private int finishEntries() {
        int length = 0;
        int end = entryCount + pendingCount;
        for (int i = entryCount; i < end; i++) {
            int ordinal = entries[i];
            int frequency = pendingFrequencies[ordinal];
            pendingFrequencies[ordinal] = 0;
            length += frequency;
            if (frequency >= TermVector.CONTINUATION) {
                int extraCount = frequency / TermVector.CONTINUATION;
                entries = Buffers.ensureCapacity(entries, end + extraCount);
                System.arraycopy(entries, i, entries, i + extraCount, end - i);
                Arrays.fill(entries, i, i + extraCount, TermVector.createEntry(ordinal, TermVector.CONTINUATION));
                frequency %= TermVector.CONTINUATION;
                i += extraCount;
                end += extraCount;
            }
            entries[i] = TermVector.createEntry(ordinal, frequency);
        }
        entryCount = end;
        pendingCount = 0;
        return length;
    }

    @Override
    int prefetchFields() {
        return dictionary.getSlotCount() + postings.prefetchFields() + liveCounts.prefetchFields();
    }

    /** As {@link #prefetchFields}, for the dictionary slots of {@code keys}. */
    int prefetchSlots(TermBatch keys) {
        return dictionary.prefetchSlots(keys);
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
    long sumLengths(int searchedRowCount) {
        return lengthSums[searchedRowCount];
    }

    @Override
    synchronized int toSourceRow(int row) {
        return sourceRows[row];
    }

    @Override
    synchronized int fromSourceRow(int sourceRow) {
        // Without other collections, the rows are consecutive.
        int row = sourceRow - sourceRows[0];
        return row < rowCount && sourceRows[row] == sourceRow
                ? row
                : Arrays.binarySearch(sourceRows, 0, rowCount, sourceRow);
    }

    @Override
    synchronized void readTerms(int[] ordinals, int count, TermBatch batch) {
        for (int term = 0; term < count; term++) {
            batch.ordinals[term] = dictionary.getByteCount(ordinals[term]);
        }
        batch.clear();
        for (int term = 0; term < count; term++) {
            int byteCount = batch.ordinals[term];
            for (int i = 1; i < TermBatch.countWords(byteCount); i++) {
                batch.addTailWord(dictionary.getWord(ordinals[term], i));
            }
            batch.finishTerm(dictionary.getWord(ordinals[term], 0), byteCount);
        }
    }

    @Override
    synchronized void readTermVector(int row, TermVector vector) {
        vector.resize(entryStarts[row + 1] - entryStarts[row]);
        vector.length = getLength(row);
        System.arraycopy(entries, entryStarts[row], vector.entries, 0, vector.entryCount);
    }

    @Override
    int getTermVectorKey(int row) {
        return row;
    }

    synchronized void findTerms(TermBatch keys, BlockTerms terms) {
        invertRows();
        dictionary.findTerms(keys, keys.ordinals);
        // The cache misses of this short loop overlap.
        int[] starts = new int[keys.count];
        for (int term = 0; term < keys.count; term++) {
            starts[term] = keys.ordinals[term] < 0 ? 0 : postings.getStart(keys.ordinals[term]);
        }
        for (int term = 0; term < keys.count; term++) {
            int ordinal = keys.ordinals[term];
            if (ordinal >= 0) {
                int postingCount = postings.countPostings(ordinal, terms.rowCount);
                terms.setTerm(term, ordinal, starts[term], postingCount, Bm25.MAX_IMPACT);
            }
        }
    }

    @Override
    synchronized int countSearchedRows(long snapshotTs) {
        int publishedCount = rows.getRowCount();
        IntPredicate isUncommitted =
                row -> sourceRows[row] >= publishedCount || rows.getCommitTs(sourceRows[row]) > snapshotTs;
        // A fresh snapshot is near the end.
        int start = rowCount - 1;
        for (int step = 8; start >= 0 && isUncommitted.test(start); step *= 8) {
            start = Math.max(-1, start - step);
        }
        return Columns.findFirst(start + 1, rowCount, isUncommitted);
    }

    @Override
    void visitUncommittedRows(BlockTerms terms, IntConsumer visitor) {
        // The searched rows are exactly the committed ones.
    }

    @Override
    double getReferenceLength(double averageLength) {
        return averageLength;
    }

    @Override
    synchronized int decodePostings(
            BlockTerms terms, int term, int weight, double averageLength, int[] output, int start) {
        postings.decodePostings(
                terms.getPostingOffset(term),
                terms.getPostingCount(term),
                weight,
                (float) (1 / averageLength),
                output,
                start);
        return start + terms.getPostingCount(term);
    }

    @Override
    synchronized void addTermRows(int ordinal, FixedBitSet bits) {
        invertRows();
        int start = postings.getStart(ordinal);
        for (int i = postings.countPostings(ordinal, bits.length()) - 1; i >= 0; i--) {
            bits.set(HeadPostings.getRow(postings.getPosting(start + i)));
        }
    }

    @Override
    synchronized int[] listPrefixKeys() {
        int[] keys = new int[dictionary.getTermCount()];
        Arrays.setAll(keys, ordinal -> PrefixExpansion.createKey(dictionary.getWord(ordinal, 0)));
        return keys;
    }

    private void invertRows() {
        for (; invertedRowCount < rowCount; invertedRowCount++) {
            postings.addRow(
                    invertedRowCount,
                    getLength(invertedRowCount),
                    entries,
                    entryStarts[invertedRowCount],
                    entryStarts[invertedRowCount + 1],
                    dictionary.getTermCount());
        }
    }

    private int getLength(int row) {
        return (int) (lengthSums[row + 1] - lengthSums[row]);
    }
}
