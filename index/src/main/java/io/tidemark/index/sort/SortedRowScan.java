package io.tidemark.index.sort;

import static io.tidemark.index.attribute.FieldColumn.ZONE_SLOT_COUNT;

import io.tidemark.index.attribute.FieldColumn;
import io.tidemark.index.attribute.FieldIndex;
import io.tidemark.index.attribute.FieldPostings;
import io.tidemark.index.attribute.RowBatch;
import io.tidemark.index.spi.RowSet;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.LongHeap;

/**
 * Visits the rows of a set that can be among the first by a field's value and then by row. An array has the value of its element
 * that sorts first. The scan follows the postings in sort order, which ends soon if the set has many of the first rows. Otherwise it
 * reads the set's rows from the column, best zone first. Not thread-safe.
 */
public final class SortedRowScan {
    /** Following one posting takes about as long as reading this many rows from the column. */
    private static final int ROWS_PER_POSTING = 8;

    /** Following this many postings takes about as long as ordering the zones of a full partition. */
    private static final int MAX_POSTING_COUNT = 1 << 15;

    private final FieldPostings postings;
    private final FieldColumn column;
    private final FixedBitSet bits;
    private final int startRow;
    private final int endRow;
    private final boolean isAscending;
    private final OrdinalVisitor visitor;

    // The rows that remain to be visited have keys in [minKey, endKey). A key is a rank above a row.
    private long minKey;
    private long endKey;

    private int currentOrdinal;
    private int remainingPostingCount;

    @FunctionalInterface
    public interface OrdinalVisitor {
        /** Returns false if no row is needed that follows this one. May clear {@code bit} in the set. */
        boolean visitRow(int bit, int ordinal);
    }

    public SortedRowScan(FieldIndex field, RowSet rowSet, boolean isAscending, OrdinalVisitor visitor) {
        postings = field.postings();
        column = field.column();
        bits = rowSet.bits();
        startRow = rowSet.getSourceRow(0);
        endRow = startRow + bits.length();
        this.isAscending = isAscending;
        this.visitor = visitor;
    }

    /** Visits, at most once each and in no particular order, the needed rows whose ordinal is in [firstOrdinal, endOrdinal). */
    public void visitRows(int firstOrdinal, int endOrdinal) {
        minKey = computeKey(isAscending ? firstOrdinal : endOrdinal - 1, 0);
        endKey = computeKey(isAscending ? endOrdinal : firstOrdinal - 1, 0);
        remainingPostingCount = Math.min(MAX_POSTING_COUNT, bits.approximateCardinality() / ROWS_PER_POSTING);
        RowBatch batch = new RowBatch(this::visitPostings);
        while (minKey < endKey && remainingPostingCount-- > 0) {
            currentOrdinal = convertRank((int) (minKey >> Integer.SIZE));
            FieldPostings.Slice slice = postings.slicePostings(currentOrdinal, currentOrdinal + 1);
            postings.listRows(postings.narrowSlice(slice, startRow, endRow), startRow, endRow, batch);
            if (batch.flush()) {
                minKey = computeKey(currentOrdinal + (isAscending ? 1 : -1), 0);
            }
        }
        if (minKey < endKey) {
            visitZones();
        }
    }

    /** Converts an ordinal to its rank, which ascends in sort order, and back. */
    private int convertRank(int value) {
        return isAscending ? value : -value;
    }

    private long computeKey(int ordinal, int row) {
        return ((long) convertRank(ordinal) << Integer.SIZE) + row;
    }

    private boolean visitPostings(int[] rows, int count) {
        for (int i = 0; i < count && minKey < endKey; i++) {
            int row = rows[i];
            if (bits.get(row - startRow)
                    && column.getExtremeOrdinal(column.findSlot(row), isAscending) == currentOrdinal) {
                visitKey(computeKey(currentOrdinal, row));
            } else {
                remainingPostingCount--;
            }
            minKey = computeKey(currentOrdinal, row + 1);
        }
        return minKey < endKey && remainingPostingCount > 0;
    }

    private void visitKey(long key) {
        if (key < endKey && !visitor.visitRow((int) key - startRow, convertRank((int) (key >> Integer.SIZE)))) {
            endKey = key;
        }
    }

    private void visitZones() {
        int startSlot = column.countSlotsBelow(startRow);
        int endSlot = column.countSlotsBelow(endRow);
        // Holds the lowest key that each zone can have.
        LongHeap zones = new LongHeap(Math.max(0, endSlot - startSlot) / ZONE_SLOT_COUNT + 2);
        for (int slot = startSlot, end; slot < endSlot; slot = end) {
            int zone = slot / ZONE_SLOT_COUNT;
            end = FieldColumn.findZoneEnd(slot, endSlot);
            int row = column.getRow(slot);
            if (bits.nextSetBit(row - startRow, column.getRow(end - 1) + 1 - startRow) < bits.length()) {
                zones.push(computeKey(
                        isAscending ? column.getZoneFirstOrdinal(zone) : column.getZoneEndOrdinal(zone) - 1, row));
            }
        }
        long[] keys = new long[RowBatch.CAPACITY];
        RowBatch batch = new RowBatch((slots, count) -> visitSlots(slots, count, keys));
        while (zones.size() > 0 && zones.top() < endKey) {
            int slot = column.findSlot((int) zones.pop());
            column.listSlots(slot, FieldColumn.findZoneEnd(slot, endSlot), startRow, bits, batch);
            batch.flush();
        }
    }

    private boolean visitSlots(int[] slots, int count, long[] keys) {
        int keyCount = 0;
        for (int i = 0; i < count; i++) {
            // The key of the missing ordinal is outside [minKey, endKey) in both directions.
            long key = computeKey(column.getExtremeOrdinal(slots[i], isAscending), column.getRow(slots[i]));
            if (key >= minKey && key < endKey) {
                keys[keyCount++] = key;
            }
        }
        // In row order, each row of an ascending column would displace a hit of a descending sort.
        Arrays.sort(keys, 0, keyCount);
        for (int i = 0; i < keyCount; i++) {
            visitKey(keys[i]);
        }
        return true;
    }
}
