package io.tidemark.index.keyword.segment;

import com.google.protobuf.ByteString;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.filter.RowOrder;
import io.tidemark.index.io.PackedColumn;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.block.FieldTerms;
import io.tidemark.index.keyword.block.TermCursor;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.term.SimilarWords.TermPattern;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.spi.Rows;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * One collection's rows in a segment, ordered by length and then by id. Its sections are:
 *
 * <pre>
 * rows     {@link PackedColumn}: for each row, {@code length << rowBits | rank}
 * ranks    {@link PackedColumn}: for each rank, its row
 * records  the terms in byte order, each with its postings: see {@link TermDictionary}
 * slots    a hash table of the records: see {@link SlotFormat}
 * samples  {@link PackedColumn}: the offset of every 32nd record
 * footer   {@link BlockFooter}
 * </pre>
 */
public final class SegmentBlock extends Block {
    private static final AtomicLong NEXT_BLOCK_ID = new AtomicLong();

    /** Unique in the process. */
    public final long blockId = NEXT_BLOCK_ID.getAndIncrement();

    /** By field mask. {@link FieldViews} adds and evicts them. */
    final Map<Integer, SegmentBlock> fieldViews = new ConcurrentHashMap<>();

    private final RowRange sourceRange;
    private final int startRow;
    private final int rowBits;
    private final long totalLength;
    private final PackedColumn rowEntries;
    private final PackedColumn rowsByRank;
    private final LengthRange[] ranges;
    private final SegmentTerms dictionary;
    private final RowOrder rowOrder = new LengthRowOrder();

    /** Guarded by the monitor. */
    private @Nullable RecentCommits recentCommits;

    SegmentBlock(Rows rows, RowRange sourceRange, MemorySegment body, BlockFooter footer, long hashSeed) {
        super(rows);
        this.sourceRange = sourceRange;
        startRow = sourceRange.startRow();
        rowBits = computeRowBits(sourceRange.getRowCount());
        totalLength = footer.totalLength();
        rowEntries = PackedColumn.openColumn(body.asSlice(footer.rowsOffset()));
        rowsByRank = PackedColumn.openColumn(body.asSlice(footer.ranksOffset()));
        ranges =
                RangeLayout.createRanges(footer.rangeStarts(), sourceRange.getRowCount(), totalLength, this::getLength);
        dictionary = new TermDictionary(body, footer, ranges, hashSeed);
    }

    /** Creates the view of {@code fields} of {@code stored}. */
    SegmentBlock(SegmentBlock stored, FieldTerms fields, FieldViews.RowLayout layout) {
        super(stored.rows);
        sourceRange = stored.sourceRange;
        startRow = stored.startRow;
        rowBits = stored.rowBits;
        totalLength = layout.totalLength();
        rowEntries = layout.rowEntries();
        rowsByRank = layout.rowsByRank();
        int[] rangeStarts = RangeLayout.splitRows(getRowCount(), totalLength, this::getLength);
        ranges = RangeLayout.createRanges(rangeStarts, getRowCount(), totalLength, this::getLength);
        dictionary = new FieldViewTerms(stored, fields, this, rangeStarts);
    }

    /** Returns the number of bits that a row or a rank takes. */
    static int computeRowBits(int rowCount) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(rowCount - 1);
    }

    @Override
    public RowOrder getRowOrder() {
        return rowOrder;
    }

    @Override
    public LengthRange[] listRanges(long snapshotTs) {
        return ranges;
    }

    @Override
    public long sumLengths(int searchedRowCount) {
        return totalLength;
    }

    @Override
    public MemorySegment listCommittedRanks(long afterTs, long throughTs) {
        return afterTs >= Math.min(throughTs, rows.getMaxCommitTs())
                ? MemorySegment.NULL
                : findRecentCommits(afterTs).listRanks(afterTs, throughTs);
    }

    private synchronized RecentCommits findRecentCommits(long afterTs) {
        if (recentCommits == null || afterTs < recentCommits.afterTs) {
            // Twice the needed interval, so that ever older snapshots rebuild it only a logarithmic number of times.
            recentCommits = new RecentCommits(rows, sourceRange, afterTs - (rows.getMaxCommitTs() - afterTs));
        }
        return recentCommits;
    }

    @Override
    public void readEndLog(int firstEntry, int count, int[] endedRows) {
        for (int i = 0; i < count; i++) {
            endedRows[i] = rows.getEndedRow(sourceRange, firstEntry + i);
        }
        rowOrder.convertToPositions(endedRows, count);
    }

    @Override
    public int getRowCount() {
        return sourceRange.getRowCount();
    }

    @Override
    public int getLength(int row) {
        return (int) (rowEntries.getLong(row) >>> rowBits);
    }

    @Override
    public int toRank(int row) {
        return rowEntries.getInt(row) & ~(-1 << rowBits);
    }

    @Override
    public int fromRank(int rank) {
        return Objects.checkIndex(rowsByRank.getInt(rank), getRowCount());
    }

    @Override
    public int getSourceRowAtRank(int rank) {
        return startRow + rank;
    }

    @Override
    public void readRows(int[] blockRows, int start, int end, int[] sourceRows, int[] lengths) {
        for (int i = start; i < end; i++) {
            long entry = rowEntries.getLong(blockRows[i]);
            sourceRows[i] = startRow + ((int) entry & ~(-1 << rowBits));
            lengths[i] = (int) (entry >>> rowBits);
        }
    }

    @Override
    protected int prefetchFields(int step) {
        return step == 0 ? rowBits : dictionary.prefetchFields(step - 1);
    }

    @Override
    public void prefetchSlots(TermBatch keys, Prefetcher prefetcher) {
        dictionary.prefetchSlots(keys, prefetcher);
    }

    @Override
    public @Nullable Postings[] findTerms(TermBatch keys, LengthRange[] searchedRanges) {
        return dictionary.findTerms(keys);
    }

    @Override
    public int addPrefixRows(ByteString prefix, FixedBitSet bits) {
        return dictionary.addPrefixRows(prefix, bits);
    }

    @Override
    public int[] listNonAsciiInitials() {
        return dictionary.listNonAsciiInitials();
    }

    @Override
    public Block selectFields(int fieldMask) {
        return FieldViews.getView(this, fieldMask);
    }

    @Override
    public void visitSimilarTerms(List<TermPattern> patterns, Consumer<List<ByteString>> visitor) {
        dictionary.visitSimilarTerms(patterns, visitor);
    }

    @Override
    public TermCursor iterateTerms() {
        return dictionary.iterateTerms();
    }

    private final class LengthRowOrder extends RowOrder {
        @Override
        public int getPositionCount() {
            return getRowCount();
        }

        @Override
        public void convertToRows(int[] values, int count) {
            for (int i = 0; i < count; i++) {
                values[i] = startRow + toRank(values[i]);
            }
        }

        @Override
        public void convertToPositions(int[] values, int count) {
            for (int i = 0; i < count; i++) {
                values[i] = fromRank(values[i] - startRow);
            }
        }
    }
}
