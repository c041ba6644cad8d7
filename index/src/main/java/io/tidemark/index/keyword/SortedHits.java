package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.index.filter.IntegerField;
import io.tidemark.index.spi.Rows;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Collects the first matches by an integer attribute, then those without one. Ties go by id. Not thread-safe. */
final class SortedHits {
    private final IntegerField field;
    private final boolean isAscending;
    private final int hitCount;
    private final @Nullable SearchAfter after;
    /** The last hit is at the head. */
    private final PriorityQueue<Hit> hits = new PriorityQueue<>((left, right) -> compareHits(right, left));

    private record Hit(BlockMatches block, int row, boolean hasValue, long value) {
        Rows getRows() {
            return block.terms.block.rows;
        }

        int getSourceRow() {
            return block.terms.block.toSourceRow(row);
        }

        ByteString getId() {
            return getRows().getId(getSourceRow());
        }
    }

    SortedHits(KeywordRequest request) {
        isAscending = request.getSort().getIsAscending();
        field = new IntegerField(request.getSort().getField(), isAscending);
        hitCount = request.getHitCount();
        after = request.hasAfter() ? request.getAfter() : null;
    }

    Hits collectHits(List<BlockMatches> blocks, Bm25 scorer) {
        if (after == null || after.hasSortValue()) {
            // Ids often grow with the sort value, as with a creation time. The best blocks then come first.
            (isAscending ? blocks : blocks.reversed()).forEach(this::collectRowsWithValue);
        }
        if (hits.size() < hitCount) {
            blocks.forEach(this::collectRowsWithoutValue);
        }
        Hits.Builder result = Hits.newBuilder();
        for (Hit hit : hits.stream().sorted(this::compareHits).toList()) {
            result.addIds(hit.getId())
                    .addScores(scorer.scoreRow(
                            hit.block().terms, hit.row(), hit.block().getPrefixScore(hit.row())))
                    .addCommitTimestamps(hit.getRows().getCommitTs(hit.getSourceRow()));
            if (hit.hasValue()) {
                result.addSortValues(hit.value());
            }
        }
        return result.build();
    }

    private void collectRowsWithValue(BlockMatches block) {
        long start = isAscending ? Long.MIN_VALUE : Long.MAX_VALUE;
        long first = after == null ? start : after.getSortValue();
        long last = hits.size() < hitCount ? ~start : hits.element().value();
        field.visitValues(block.toRowSet(), Math.min(first, last), Math.max(first, last), (row, value) -> {
            Hit hit = new Hit(block, row, true, value);
            boolean isOnEarlierPage =
                    after != null && value == first && hit.getRows().compareId(hit.getSourceRow(), after.getId()) <= 0;
            return isOnEarlierPage || offerHit(hit);
        });
    }

    private void collectRowsWithoutValue(BlockMatches block) {
        FixedBitSet rows = block.rows.clone();
        field.visitValues(block.toRowSet(), Long.MIN_VALUE, Long.MAX_VALUE, (row, _) -> {
            rows.clear(row);
            return true;
        });
        block.visitById(
                rows,
                after == null || after.hasSortValue() ? null : after.getId(),
                row -> offerHit(new Hit(block, row, false, 0)));
    }

    /** Returns false if the page is full of earlier hits. */
    private boolean offerHit(Hit hit) {
        if (hits.size() == hitCount && compareHits(hit, hits.element()) > 0) {
            return false;
        }
        if (hit.block().verifyRow(hit.row())) {
            hits.add(hit);
            if (hits.size() > hitCount) {
                hits.remove();
            }
        }
        return true;
    }

    private int compareHits(Hit left, Hit right) {
        if (left.hasValue() != right.hasValue()) {
            return left.hasValue() ? -1 : 1;
        }
        if (left.value() != right.value()) {
            return (left.value() < right.value()) == isAscending ? -1 : 1;
        }
        return left.getRows().compareId(left.getSourceRow(), right.getId());
    }
}
