package io.tidemark.index.keyword.condition;

import com.google.common.collect.ImmutableSortedSet;
import com.google.protobuf.ByteString;
import io.tidemark.index.io.Columns;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.block.BlockSnapshot;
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
    FixedBitSet findVisibleRows(BlockSnapshot snapshot) {
        if (ids.isEmpty()) {
            return snapshot.findVisibleRows();
        }
        Block block = snapshot.block;
        IntStream ranks = block.hasSourceRowsInIdOrder()
                ? ids.subSet(getId(block, 0), true, getId(block, snapshot.rowCount - 1), true).stream()
                        .flatMapToInt(id -> findRanks(block, id))
                : IntStream.range(0, snapshot.rowCount).filter(rank -> ids.contains(getId(block, rank)));
        FixedBitSet rows = new FixedBitSet(snapshot.rowCount);
        ranks.filter(rank -> block.rows.isVisible(block.getSourceRowAtRank(rank), snapshot.snapshotTs))
                .map(block::fromRank)
                .forEach(rows::set);
        return rows;
    }

    private static IntStream findRanks(Block block, ByteString id) {
        int start = Columns.findFirst(0, block.getRowCount(), rank -> compareId(block, rank, id) >= 0);
        return IntStream.range(
                start, Columns.findFirst(start, block.getRowCount(), rank -> compareId(block, rank, id) > 0));
    }

    private static ByteString getId(Block block, int rank) {
        return block.rows.getId(block.getSourceRowAtRank(rank));
    }

    private static int compareId(Block block, int rank, ByteString id) {
        return block.rows.compareId(block.getSourceRowAtRank(rank), id);
    }
}
