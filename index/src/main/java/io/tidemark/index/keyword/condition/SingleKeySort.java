package io.tidemark.index.keyword.condition;

import com.google.protobuf.ByteString;
import io.tidemark.api.NumberRange;
import io.tidemark.api.SortKey;
import io.tidemark.api.proto.Sort;
import io.tidemark.index.keyword.scan.SearchTimeout;
import io.tidemark.index.sort.NonNumberField;
import io.tidemark.index.sort.NumberField;
import io.tidemark.index.spi.RowSet;
import io.tidemark.index.spi.Rows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Collects the first matches by one field, then by id. Not thread-safe. */
final class SingleKeySort {
    private final String fieldName;
    private final NumberField field;
    private final boolean isAscending;
    private final Comparator<SortKey> keyOrder;
    private final int hitCount;

    /** The key of the previous page's last hit; null on page one. */
    private final @Nullable SortKey afterKey;

    /** Null if all rows with {@link #afterKey} precede the page. */
    private final @Nullable ByteString afterId;
    /** The last hit is at the head. */
    private final PriorityQueue<Hit> hits = new PriorityQueue<>((left, right) -> compareHits(right, left));

    /** At least one of the matches of a block. */
    record BlockRows(BlockMatches block, RowSet ranks) {}

    record Hit(BlockMatches block, int rank, SortKey key) {
        Rows getRows() {
            return block.terms.getBlock().rows;
        }

        int getSourceRow() {
            return block.terms.getBlock().getSourceRowAtRank(rank);
        }

        int getRow() {
            return block.terms.getBlock().fromRank(rank);
        }

        ByteString getId() {
            return getRows().getId(getSourceRow());
        }
    }

    SingleKeySort(Sort sort, int hitCount, @Nullable SortKey afterKey, @Nullable ByteString afterId) {
        isAscending = sort.getIsAscending();
        keyOrder = SortKey.getOrder(isAscending);
        fieldName = sort.getField();
        field = new NumberField(fieldName, isAscending);
        this.hitCount = hitCount;
        this.afterKey = afterKey;
        this.afterId = afterId;
    }

    /** Returns the hits in order. */
    List<Hit> collectHits(List<BlockRows> blocks, BooleanSupplier isAbandoned) {
        // Ids often grow with the sort value, as with a creation time. The best blocks then come first.
        List<BlockRows> bestFirst = isAscending ? blocks : blocks.reversed();
        if (afterKey == null || afterKey.type() == SortKey.Type.NUMBER) {
            bestFirst.forEach(this::collectNumberRows);
        }
        if (hits.size() < hitCount) {
            collectOtherRows(bestFirst, isAbandoned);
        }
        return hits.stream().sorted(this::compareHits).toList();
    }

    private void collectNumberRows(BlockRows rows) {
        NumberRange range = NumberRange.ALL;
        if (afterKey != null) {
            range = range.addBound(afterKey.toNumber(), isAscending, afterId != null);
        }
        if (hits.size() == hitCount) {
            range = range.addBound(hits.element().key().toNumber(), !isAscending, true);
        }
        field.visitValues(rows.ranks(), range, (rank, key) -> offerHit(new Hit(rows.block(), rank, key)));
    }

    private void collectOtherRows(List<BlockRows> blocks, BooleanSupplier isAbandoned) {
        NonNumberField otherValues = new NonNumberField(fieldName, isAscending);
        List<FixedBitSet> remainingRows = new ArrayList<>(blocks.size());
        for (BlockRows blockRows : blocks) {
            BlockMatches block = blockRows.block();
            SearchTimeout.checkTimeout(isAbandoned, "sorted strings; raise it, or add a filter");
            RowSet rows = findRowsWithoutNumber(blockRows.ranks());
            otherValues.drainRows(rows, new NonNumberField.KeyCollector() {
                @Override
                public int compareWithPage(int rank, SortKey key) {
                    return compareHitWithPage(new Hit(block, rank, key));
                }

                @Override
                public void collectRow(int rank, SortKey key) {
                    offerHit(new Hit(block, rank, key));
                }
            });
            remainingRows.add(rows.bits());
        }
        if (hits.size() == hitCount || (afterId == null && SortKey.MISSING.equals(afterKey))) {
            return;
        }
        for (int index = 0; index < blocks.size(); index++) {
            BlockMatches block = blocks.get(index).block();
            block.visitById(
                    remainingRows.get(index),
                    SortKey.MISSING.equals(afterKey) ? afterId : null,
                    rank -> offerHit(new Hit(block, rank, SortKey.MISSING)));
        }
    }

    private RowSet findRowsWithoutNumber(RowSet matches) {
        FixedBitSet rows = matches.bits().clone();
        field.visitValues(matches, NumberRange.ALL, (rank, _) -> {
            rows.clear(rank);
            return true;
        });
        return new RowSet(matches.rows(), rows, matches.toSourceRow());
    }

    /** Returns false if the page is full of earlier hits. */
    private boolean offerHit(Hit hit) {
        int position = compareHitWithPage(hit);
        if (position == 0 && hit.block().verifyRow(hit.getRow())) {
            hits.add(hit);
            if (hits.size() > hitCount) {
                hits.remove();
            }
        }
        return position <= 0;
    }

    /** Returns -1 for a hit of an earlier page, 1 if the page is full of earlier hits, and otherwise 0. */
    private int compareHitWithPage(Hit hit) {
        if (hits.size() == hitCount && compareHits(hit, hits.element()) > 0) {
            return 1;
        }
        if (afterKey == null) {
            return 0;
        }
        int order = keyOrder.compare(hit.key(), afterKey);
        return order < 0
                        || (order == 0
                                && (afterId == null || hit.getRows().compareId(hit.getSourceRow(), afterId) <= 0))
                ? -1
                : 0;
    }

    private int compareHits(Hit left, Hit right) {
        int order = keyOrder.compare(left.key(), right.key());
        return order != 0 ? order : left.getRows().compareId(left.getSourceRow(), right.getId());
    }
}
