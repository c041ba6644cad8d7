package io.tidemark.index.keyword.head;

import com.google.protobuf.ByteString;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Texts;
import io.tidemark.index.filter.RowOrder;
import io.tidemark.index.io.Columns;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.block.BlockSnapshot;
import io.tidemark.index.keyword.block.FieldTerms;
import io.tidemark.index.keyword.block.TermCursor;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.term.Buffers;
import io.tidemark.index.keyword.term.SimilarWords.TermPattern;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.index.keyword.term.TermTable;
import io.tidemark.index.keyword.term.TermWords;
import io.tidemark.index.keyword.term.Vocabulary;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.spi.Rows;
import io.tidemark.text.Analyzer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * An append-only block. Appending a row only stores its term vector. A query first inverts the rows since the last one, so a head
 * that is written to a segment unsearched never has searchable postings.
 */
public final class HeadBlock extends Block {
    /**
     * A block accepts no more rows once its term vector entries and its terms, which count as {@link #TERM_SIZE} entries, reach
     * this number. That leaves 24-bit ordinals room for the largest permitted text.
     */
    private static final int MAX_SIZE = 6 << 20;

    private static final int TERM_SIZE = 12;
    /** A term's dictionary slots, bytes, counters and postings array, with the slack of arrays that double. */
    private static final int HEAP_BYTES_PER_TERM = 112;

    private static final int MAX_FIELD_VIEW_COUNT = 16;

    private static final ThreadLocal<TermBatch> TOKENS =
            ThreadLocal.withInitial(() -> new TermBatch(TermBatch.CAPACITY));

    private final TermTable dictionary = new TermTable(32);
    private final TermVectors vectors = new TermVectors();
    private final PostingSlices slices = new PostingSlices();
    private int rowCount;
    private int[] sourceRows = new int[4];

    /** For each row count, the total length of that many rows. */
    private long[] lengthSums = new long[4];

    private float[] floatLengths = new float[4];
    private int minLength = Integer.MAX_VALUE;
    private int maxLength;

    /** The block's part of the head's end log: the index in the whole log in the high half, the row in the low half. */
    private long[] endLog = {};

    private int endLogSize;

    /** By field mask. */
    private final Map<Integer, HeadFieldView> fieldViews = new HashMap<>();

    /** Acquired before the monitor, and never by the thread that appends. */
    private final Object vocabularyLock = new Object();

    /** Has the terms that the dictionary had at the last correction. Guarded by {@link #vocabularyLock}. */
    private @Nullable Vocabulary vocabulary;

    public HeadBlock(Rows rows) {
        super(rows);
    }

    public synchronized boolean isFull() {
        return rowCount == LengthRange.MAX_ROW_COUNT
                || vectors.getEntryCount() + TERM_SIZE * dictionary.getTermCount() + 2 * dictionary.countTailWords()
                        >= MAX_SIZE;
    }

    public synchronized long estimateHeapBytes() {
        return (long) HEAP_BYTES_PER_TERM * dictionary.getTermCount() + vectors.estimateHeapBytes();
    }

    public synchronized void appendRow(int sourceRow, AnalyzerKind analyzer, ByteString storedText) {
        TermBatch tokens = TOKENS.get();
        tokens.clear();
        if (TextFields.hasFields(storedText)) {
            int length = 0;
            for (Texts.Entry field : TextFields.listFields(storedText)) {
                length += addField(analyzer, field, tokens);
            }
            vectors.finishRow();
            finishRow(sourceRow, length);
            return;
        }
        Analyzer.tokenizeText(analyzer, storedText, (buffer, offset, byteCount) -> {
            tokens.addTerm(buffer, offset, byteCount);
            if (tokens.count == TermBatch.CAPACITY) {
                drainTokens(tokens, 1);
            }
        });
        drainTokens(tokens, 1);
        finishRow(sourceRow, vectors.finishRow());
    }

    /** Adds the field's ordinary terms and its {@link FieldTerms} to the next row, and returns its weighted length. */
    private int addField(AnalyzerKind analyzer, Texts.Entry field, TermBatch tokens) {
        byte tag = FieldTerms.getTag(field.getNumber());
        int[] length = {0};
        Analyzer.tokenizeText(analyzer, field.getText(), (buffer, offset, byteCount) -> {
            tokens.addTerm(buffer, offset, byteCount);
            tokens.addTaggedTerm(tag, buffer, offset, byteCount);
            length[0] += field.getWeight();
            if (tokens.count + 2 > TermBatch.CAPACITY) {
                drainTokens(tokens, field.getWeight());
            }
        });
        drainTokens(tokens, field.getWeight());
        FieldTerms.visitLengthTerms(length[0], (term, frequency) -> {
            tokens.addTaggedTerm(tag, term, 0, term.length);
            drainTokens(tokens, frequency);
        });
        return length[0];
    }

    /** Appends the terms of {@code originalSourceRow} in {@code original}, which may be this block, without tokenizing. */
    public void appendCopy(int sourceRow, HeadBlock original, int originalSourceRow) {
        TermBatch terms;
        int[] frequencies;
        int length;
        synchronized (original) {
            int row = original.fromSourceRow(originalSourceRow);
            length = original.getLength(row);
            int start = original.vectors.getEntryStart(row);
            frequencies = new int[original.vectors.getEntryStart(row + 1) - start];
            terms = frequencies.length <= TermBatch.CAPACITY ? TOKENS.get() : new TermBatch(frequencies.length);
            terms.clear();
            for (int i = 0; i < frequencies.length; i++) {
                int entry = original.vectors.getEntry(start + i);
                int ordinal = TermVectors.getOrdinal(entry);
                frequencies[i] =
                        original.vectors.findExactFrequency(row, ordinal, TermVectors.getSaturatedFrequency(entry));
                original.dictionary.copyTerm(ordinal, terms);
            }
        }
        synchronized (this) {
            dictionary.internTerms(terms);
            vectors.reserveTerms(terms.count, dictionary.getTermCount());
            for (int i = 0; i < terms.count; i++) {
                vectors.addOccurrences(terms.ordinals[i], frequencies[i]);
            }
            vectors.finishRow();
            finishRow(sourceRow, length);
        }
    }

    private void drainTokens(TermBatch tokens, int weight) {
        dictionary.internTerms(tokens);
        vectors.reserveTerms(tokens.count, dictionary.getTermCount());
        for (int i = 0; i < tokens.count; i++) {
            vectors.addOccurrences(tokens.ordinals[i], weight);
        }
        tokens.clear();
    }

    private void finishRow(int sourceRow, int length) {
        if (rowCount + 2 > sourceRows.length) {
            sourceRows = Buffers.ensureCapacity(sourceRows, rowCount + 2);
            lengthSums = Arrays.copyOf(lengthSums, sourceRows.length);
            floatLengths = Arrays.copyOf(floatLengths, sourceRows.length);
        }
        sourceRows[rowCount] = sourceRow;
        floatLengths[rowCount] = (float) length;
        lengthSums[rowCount + 1] = lengthSums[rowCount] + length;
        minLength = Math.min(minLength, length);
        maxLength = Math.max(maxLength, length);
        rowCount++;
    }

    /** Receives the block's entries of the head's end log, in order. */
    public synchronized void addEndedRow(int headLogIndex, int sourceRow) {
        endLog = Buffers.ensureCapacity(endLog, endLogSize + 1);
        endLog[endLogSize++] = ((long) headLogIndex << Integer.SIZE) | fromSourceRow(sourceRow);
    }

    /** Requires that the block has received its part of the first {@code headEndedCount} entries of the head's end log. */
    public synchronized BlockSnapshot captureSnapshot(long snapshotTs, int headEndedCount) {
        int endedCount = Columns.findFirst(0, endLogSize, index -> endLog[index] >>> Integer.SIZE >= headEndedCount);
        return new BlockSnapshot(this, snapshotTs, endedCount);
    }

    private int fromSourceRow(int sourceRow) {
        // Without other collections, the rows are consecutive.
        int row = sourceRow - sourceRows[0];
        return row < rowCount && sourceRows[row] == sourceRow
                ? row
                : Arrays.binarySearch(sourceRows, 0, rowCount, sourceRow);
    }

    @Override
    public @Nullable RowOrder getRowOrder() {
        return null;
    }

    @Override
    public synchronized LengthRange[] listRanges(long snapshotTs) {
        return new LengthRange[] {
            LengthRange.createUnsorted(countCommittedRows(snapshotTs), minLength, maxLength, floatLengths)
        };
    }

    private int countCommittedRows(long snapshotTs) {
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
    public synchronized long sumLengths(int searchedRowCount) {
        return lengthSums[searchedRowCount];
    }

    @Override
    public synchronized void readEndLog(int firstEntry, int count, int[] endedRows) {
        for (int i = 0; i < count; i++) {
            endedRows[i] = (int) endLog[firstEntry + i];
        }
    }

    @Override
    public synchronized int getRowCount() {
        return rowCount;
    }

    @Override
    public synchronized int getLength(int row) {
        return (int) (lengthSums[row + 1] - lengthSums[row]);
    }

    @Override
    public int toRank(int row) {
        return row;
    }

    @Override
    public int fromRank(int rank) {
        return rank;
    }

    @Override
    public synchronized int getSourceRowAtRank(int rank) {
        return sourceRows[rank];
    }

    @Override
    public synchronized void readRows(int[] blockRows, int start, int end, int[] foundSourceRows, int[] lengths) {
        for (int i = start; i < end; i++) {
            int row = blockRows[i];
            foundSourceRows[i] = sourceRows[row];
            lengths[i] = (int) (lengthSums[row + 1] - lengthSums[row]);
        }
    }

    @Override
    protected int prefetchFields(int step) {
        return step == 0 ? maxLength : dictionary.getSlotCount() + slices.prefetchFields();
    }

    @Override
    public void prefetchSlots(TermBatch keys, Prefetcher prefetcher) {
        prefetcher.keepResult(dictionary.prefetchSlots(keys));
    }

    @Override
    public synchronized @Nullable Postings[] findTerms(TermBatch keys, LengthRange[] ranges) {
        slices.invertRows(vectors, rowCount, dictionary.getTermCount());
        dictionary.findTerms(keys);
        slices.prefetchTerms(keys);
        @Nullable Postings[] postings = new Postings[keys.count];
        for (int term = 0; term < keys.count; term++) {
            int ordinal = keys.ordinals[term];
            if (ordinal >= 0) {
                postings[term] =
                        slices.findPostings(ordinal, ranges[0].rowCount(), row -> findLargeFrequency(row, ordinal));
            }
        }
        return postings;
    }

    private synchronized int findLargeFrequency(int row, int ordinal) {
        return vectors.findExactFrequency(row, ordinal, Postings.SATURATED_FREQUENCY);
    }

    @Override
    public synchronized int addPrefixRows(ByteString prefix, FixedBitSet bits) {
        slices.invertRows(vectors, rowCount, dictionary.getTermCount());
        TermBatch key = TermBatch.copyOf(List.of(prefix));
        int termCount = 0;
        for (int ordinal = dictionary.findPrefix(key, 0);
                ordinal >= 0;
                ordinal = dictionary.findPrefix(key, ordinal + 1)) {
            slices.addRows(ordinal, bits);
            termCount++;
        }
        return termCount;
    }

    @Override
    public synchronized int[] listNonAsciiInitials() {
        BitSet initials = new BitSet();
        for (int ordinal = 0; ordinal < dictionary.getTermCount(); ordinal++) {
            initials.set(TermWords.decodeInitial(dictionary.getWord(ordinal, 0)));
        }
        return initials.stream().filter(initial -> initial > Byte.MAX_VALUE).toArray();
    }

    @Override
    public synchronized Block selectFields(int fieldMask) {
        if (fieldViews.size() == MAX_FIELD_VIEW_COUNT && !fieldViews.containsKey(fieldMask)) {
            fieldViews.clear();
        }
        return fieldViews.computeIfAbsent(fieldMask, _ -> new HeadFieldView(this, fieldMask));
    }

    @Override
    public void visitSimilarTerms(List<TermPattern> patterns, Consumer<List<ByteString>> visitor) {
        visitor.accept(findSimilarTerms(patterns));
    }

    private List<ByteString> findSimilarTerms(List<TermPattern> patterns) {
        synchronized (vocabularyLock) {
            if (vocabulary == null) {
                vocabulary = new Vocabulary(EnumSet.allOf(Vocabulary.TermKind.class));
            }
            addNewTerms(vocabulary);
            return vocabulary.findSimilarTerms(patterns);
        }
    }

    private synchronized void addNewTerms(Vocabulary target) {
        TermWords term = new TermWords();
        for (int ordinal = target.getAddedCount(); ordinal < dictionary.getTermCount(); ordinal++) {
            term.resize(dictionary.getByteCount(ordinal));
            for (int index = 0; index < term.getWordCount(); index++) {
                term.setWord(index, dictionary.getWord(ordinal, index));
            }
            target.addTerm(term);
        }
    }

    @Override
    public TermCursor iterateTerms() {
        // Sorting would block queries if it held the monitor. getRowCount acquires it, which publishes the contents.
        return new HeadTermCursor(dictionary, vectors, getRowCount());
    }
}
