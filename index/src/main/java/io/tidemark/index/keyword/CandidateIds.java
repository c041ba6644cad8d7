package io.tidemark.index.keyword;

import com.google.common.collect.ImmutableSortedSet;
import com.google.protobuf.ByteString;
import io.tidemark.index.io.Columns;
import java.util.List;
import java.util.NavigableSet;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;

/** Restricts a search to the documents with given ids. */
final class CandidateIds {
    private final NavigableSet<ByteString> ids;

    CandidateIds(List<ByteString> ids) {
        this.ids = ImmutableSortedSet.copyOf(ByteString.unsignedLexicographicalComparator(), ids);
    }

    /** Returns the block's visible rows that have one of the ids, or all visible rows if there are no ids. */
    FixedBitSet findVisibleRows(BlockTerms terms) {
        Block block = terms.block;
        if (ids.isEmpty()) {
            return block.liveCounts.findVisibleRows(terms);
        }
        FixedBitSet rows = new FixedBitSet(terms.rowCount);
        if (block instanceof SegmentBlock) {
            for (ByteString id : ids.subSet(getId(block, 0), true, getId(block, terms.rowCount - 1), true)) {
                int startRow = Columns.findFirst(0, terms.rowCount, row -> compareId(block, row, id) >= 0);
                rows.set(startRow, Columns.findFirst(startRow, terms.rowCount, row -> compareId(block, row, id) > 0));
            }
        } else {
            IntStream.range(0, terms.rowCount)
                    .filter(row -> ids.contains(getId(block, row)))
                    .forEach(rows::set);
        }
        rows.and(block.liveCounts.findVisibleRows(terms));
        return rows;
    }

    private static ByteString getId(Block block, int row) {
        return block.rows.getId(block.toSourceRow(row));
    }

    private static int compareId(Block block, int row, ByteString id) {
        return block.rows.compareId(block.toSourceRow(row), id);
    }
}
