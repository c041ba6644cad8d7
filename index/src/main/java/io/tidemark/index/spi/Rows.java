package io.tidemark.index.spi;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Filter;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.filter.AttributeIndex;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.filter.RowFilter;
import io.tidemark.index.filter.RowMatches;
import io.tidemark.index.filter.RowVisibility;
import org.jspecify.annotations.Nullable;

/**
 * The document versions of one head or segment, numbered from 0. A head is in commit order. A segment is ordered by
 * collection, id and commit timestamp.
 */
public interface Rows extends RowVisibility {
    /** Returns the number of published rows. It grows in a head, after every component has appended the row. */
    int getRowCount();

    long getCollectionId(int row);

    /** Returns a range that contains all rows of the collection: exactly those in a segment, every row in a head. */
    RowRange getRange(long collectionId);

    /**
     * Returns the collection's rows, ascending and whether or not they are visible; or null if its {@linkplain #getRange range} has
     * no others.
     *
     * @param endRow the end of a result of {@link #getRange}
     */
    default int @Nullable [] findCollectionRows(long collectionId, int endRow) {
        return null;
    }

    ByteString getId(int row);

    /** Compares the row's id with {@code id} as unsigned bytes, without allocating. */
    int compareId(int row, ByteString id);

    /** Returns the id's first 8 bytes, big-endian and padded with zeros. Unequal prefixes, as unsigned numbers, order their ids. */
    default long getIdPrefix(int row) {
        ByteString id = getId(row);
        long prefix = 0;
        for (int index = 0; index < Long.BYTES; index++) {
            prefix = (prefix << Byte.SIZE) | (index < id.size() ? Byte.toUnsignedLong(id.byteAt(index)) : 0);
        }
        return prefix;
    }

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

    /** In a segment, this only looks up the filter's values. */
    default RowMatches findMatches(long collectionId, CompiledFilter filter) {
        return RowMatches.wrapFilter(
                getRange(collectionId),
                evaluateFilter(collectionId, filter),
                row -> getCollectionId(row) == collectionId,
                filter);
    }

    default RowFilter compileFilter(long collectionId, Filter filter) {
        return evaluateFilter(collectionId, CompiledFilter.compileFilter(filter));
    }
}
