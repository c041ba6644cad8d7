package io.tidemark.index.spi;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Filter;
import io.tidemark.index.filter.AttributeIndex;
import io.tidemark.index.filter.AttributeTerms;
import io.tidemark.index.filter.CompiledFilter;
import java.util.function.IntPredicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The document versions of one head or segment, numbered from 0. A head is in commit order. A segment is ordered by
 * collection, id and commit timestamp.
 */
public interface Rows {
    /** Returns the number of published rows. It grows in a head, after every component has appended the row. */
    int getRowCount();

    long getCollectionId(int row);

    /** Returns a range that contains all rows of the collection: exactly those in a segment, every row in a head. */
    RowRange getRange(long collectionId);

    ByteString getId(int row);

    /** Compares the row's id with {@code id} as unsigned bytes, without allocating. */
    int compareId(int row, ByteString id);

    long getCommitTs(int row);

    /** Returns a serialized {@code Attributes} message. */
    ByteString getAttributes(int row);

    /** Returns the index of a segment's attributes; null in a head. */
    default @Nullable AttributeIndex getAttributeIndex() {
        return null;
    }

    /** Returns the row's attributes as {@link AttributeTerms#encodeTerms} encodes them. A head stores this array. */
    default byte[] getAttributeTerms(int row) {
        return AttributeTerms.encodeTerms(getAttributes(row));
    }

    /** Returns true if the row is the live version at {@code snapshotTs}. */
    boolean isVisible(int row, long snapshotTs);

    /** Sets bit {@code i} of the result if {@code rows[startIndex + i]} is visible, for a {@code count} of at most 64. */
    default long findVisibleRows(int[] rows, int startIndex, int count, long snapshotTs) {
        long visible = 0;
        for (int i = 0; i < count; i++) {
            visible |= isVisible(rows[startIndex + i], snapshotTs) ? 1L << i : 0;
        }
        return visible;
    }

    /** Returns the highest commit timestamp of any row. */
    long getMaxCommitTs();

    /**
     * Counts the entries through {@code snapshotTs} in the end log of the collection's {@linkplain #getRange range}: an
     * append-only list of its rows that have an end timestamp, each once, by end timestamp ascending. A component derives
     * exact statistics from it: at a snapshot at or above {@link #getMaxCommitTs()}, these are the invisible rows.
     */
    int countEndedRows(long collectionId, long snapshotTs);

    /** Returns the row of an entry in the end log of {@code range}, which is a result of {@link #getRange}. */
    int getEndedRow(RowRange range, int endLogIndex);

    /** Returns the number of the collection's rows that are visible at {@code snapshotTs}, in logarithmic time. */
    int countVisibleRows(long collectionId, long snapshotTs);

    /** Evaluates {@code filter} on the rows of one collection. It ignores visibility, so a segment can cache it. */
    RowFilter evaluateFilter(long collectionId, CompiledFilter filter);

    default RowFilter compileFilter(long collectionId, Filter filter) {
        return evaluateFilter(collectionId, CompiledFilter.compileFilter(filter));
    }

    record RowRange(int startRow, int endRow) {
        public int getRowCount() {
            return endRow - startRow;
        }
    }

    /** Defined on the rows of the collection's range. */
    interface RowFilter extends IntPredicate {
        /** Returns an upper estimate of the number of matching rows. */
        int estimateRowCount();

        /**
         * Returns the read-only matches, with bit 0 for the range's start row. In a head, they can include later rows, and
         * are null unless all rows are in the collection.
         */
        @Nullable
        FixedBitSet getBits();
    }
}
