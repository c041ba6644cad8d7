package io.tidemark.index.keyword.condition;

import com.google.protobuf.ByteString;
import io.tidemark.api.SortKey;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.keyword.scan.Bm25;
import io.tidemark.index.keyword.scan.SearchTimeout;
import io.tidemark.index.sort.IntegerField;
import io.tidemark.index.sort.NonIntegerField;
import io.tidemark.index.spi.RowSet;
import io.tidemark.index.spi.Rows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Collects the first matches by {@link SortKey}, then by id. Not thread-safe. */
final class SortedHits {
    private final String fieldName;
    private final IntegerField field;
    private final boolean isAscending;
    private final Comparator<SortKey> keyOrder;
    private final int hitCount;

    /** The key of the previous page's last hit; null on page one. */
    private final @Nullable SortKey afterKey;

    private final ByteString afterId;
    /** The last hit is at the head. */
    private final PriorityQueue<Hit> hits = new PriorityQueue<>((left, right) -> compareHits(right, left));

    private record Hit(BlockMatches block, int rank, SortKey key) {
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

    SortedHits(KeywordRequest request) {
        isAscending = request.getSort().getIsAscending();
        keyOrder = SortKey.getOrder(isAscending);
        fieldName = request.getSort().getField();
        field = new IntegerField(fieldName, isAscending);
        hitCount = request.getHitCount();
        afterKey = request.hasAfter() ? SortKey.fromSearchAfter(request.getAfter()) : null;
        afterId = request.getAfter().getId();
    }

    Hits collectHits(List<BlockMatches> blocks, Bm25 scorer, BooleanSupplier isAbandoned) {
        // Ids often grow with the sort value, as with a creation time. The best blocks then come first.
        List<BlockMatches> bestFirst = isAscending ? blocks : blocks.reversed();
        if (afterKey == null || afterKey.type() == SortKey.Type.INTEGER) {
            bestFirst.forEach(this::collectIntegerRows);
        }
        if (hits.size() < hitCount) {
            collectOtherRows(bestFirst, isAbandoned);
        }
        Hits.Builder result = Hits.newBuilder();
        for (Hit hit : hits.stream().sorted(this::compareHits).toList()) {
            result.addIds(hit.getId())
                    .addScores(scorer.scoreRow(
                            hit.block().terms, hit.getRow(), hit.block().getPrefixScore(hit.getRow())))
                    .addCommitTimestamps(hit.getRows().getCommitTs(hit.getSourceRow()));
            hit.key().appendTo(result);
        }
        return result.build();
    }

    private void collectIntegerRows(BlockMatches block) {
        long start = isAscending ? Long.MIN_VALUE : Long.MAX_VALUE;
        long first = afterKey == null ? start : afterKey.number();
        long last = hits.size() < hitCount ? ~start : hits.element().key().number();
        field.visitValues(
                block.toRowSet(),
                Math.min(first, last),
                Math.max(first, last),
                (rank, value) -> offerHit(new Hit(block, rank, SortKey.ofInteger(value))));
    }

    private void collectOtherRows(List<BlockMatches> blocks, BooleanSupplier isAbandoned) {
        NonIntegerField otherValues = new NonIntegerField(fieldName, isAscending);
        List<FixedBitSet> remainingRows = new ArrayList<>(blocks.size());
        for (BlockMatches block : blocks) {
            SearchTimeout.checkTimeout(isAbandoned, "sorted strings; raise it, or add a filter");
            RowSet rows = findRowsWithoutInteger(block);
            otherValues.drainRows(rows, new NonIntegerField.KeyCollector() {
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
        if (hits.size() == hitCount) {
            return;
        }
        for (int index = 0; index < blocks.size(); index++) {
            BlockMatches block = blocks.get(index);
            block.visitById(
                    remainingRows.get(index),
                    SortKey.MISSING.equals(afterKey) ? afterId : null,
                    rank -> offerHit(new Hit(block, rank, SortKey.MISSING)));
        }
    }

    private RowSet findRowsWithoutInteger(BlockMatches block) {
        RowSet matches = block.toRowSet();
        FixedBitSet rows = matches.bits().clone();
        field.visitValues(matches, Long.MIN_VALUE, Long.MAX_VALUE, (rank, _) -> {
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
        return order < 0 || (order == 0 && hit.getRows().compareId(hit.getSourceRow(), afterId) <= 0) ? -1 : 0;
    }

    private int compareHits(Hit left, Hit right) {
        int order = keyOrder.compare(left.key(), right.key());
        return order != 0 ? order : left.getRows().compareId(left.getSourceRow(), right.getId());
    }
}
