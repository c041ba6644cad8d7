package io.tidemark.index.keyword.condition;

import com.google.protobuf.ByteString;
import io.tidemark.api.SortKey;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Sort;
import io.tidemark.index.attribute.AttributeIterator;
import io.tidemark.index.keyword.condition.SingleKeySort.BlockRows;
import io.tidemark.index.keyword.condition.SingleKeySort.Hit;
import io.tidemark.index.keyword.scan.Bm25;
import io.tidemark.index.keyword.scan.SearchTimeout;
import io.tidemark.index.sort.TiedRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the first matches by {@link SortKey}, then by id. Only the ties at the two ends of the page need a further key to decide
 * which rows are on it, so each such tie is sorted as a set of its own. See journal/attribute-features.md.
 */
final class SortedHits {
    private final KeywordRequest request;

    SortedHits(KeywordRequest request) {
        this.request = request;
    }

    Hits collectHits(List<BlockMatches> blocks, Bm25 scorer, BooleanSupplier isAbandoned) {
        Sort sort = request.getSort();
        List<BlockRows> rows = removeEmptyBlocks(blocks.stream().map(block -> new BlockRows(block, block.toRowSet())));
        SortKey afterKey = request.hasAfter() ? SortKey.fromSearchAfter(request.getAfter()) : null;
        List<Hit> hits = selectHits(sort, rows, request.getHitCount(), afterKey, isAbandoned);
        if (sort.hasNext()) {
            hits = hits.stream()
                    .map(hit -> readAllKeys(hit, isAbandoned))
                    .sorted(Comparator.comparing(Hit::key, SortKey.getOrder(sort))
                            .thenComparing(Hit::getId, ByteString.unsignedLexicographicalComparator()))
                    .toList();
        }
        Hits.Builder result = Hits.newBuilder();
        for (Hit hit : hits) {
            result.addIds(hit.getId())
                    .addScores(scorer.scoreRow(
                            hit.block().terms, hit.getRow(), hit.block().getPrefixScore(hit.getRow())))
                    .addCommitTimestamps(hit.getRows().getCommitTs(hit.getSourceRow()));
            hit.block().terms.releasePostings();
            hit.key().appendTo(result);
        }
        return result.build();
    }

    /** Returns the first {@code hitCount} rows after the cursor. They are in order only if {@code sort} has one key. */
    private List<Hit> selectHits(
            Sort sort, List<BlockRows> rows, int hitCount, @Nullable SortKey afterKeys, BooleanSupplier isAbandoned) {
        if (!sort.hasNext()) {
            return new SingleKeySort(
                            sort, hitCount, afterKeys, request.getAfter().getId())
                    .collectHits(rows, isAbandoned);
        }
        checkTimeout(isAbandoned);
        List<Hit> hits = new ArrayList<>();
        SortKey afterKey = afterKeys == null ? null : afterKeys.withoutNext();
        // The broker issues no cursor inside a tie of truncated keys.
        if (afterKeys != null && afterKey != null && !afterKey.isTruncated()) {
            hits.addAll(selectHits(
                    sort.getNext(),
                    findTiedRows(sort, rows, afterKey),
                    hitCount,
                    afterKeys.getNextOrMissing(),
                    isAbandoned));
        }
        int remainingCount = hitCount - hits.size();
        if (remainingCount == 0) {
            return hits;
        }
        // One further hit shows whether the page ends inside a tie.
        List<Hit> laterHits =
                new SingleKeySort(sort, remainingCount + 1, afterKey, null).collectHits(rows, isAbandoned);
        SortKey endKey = laterHits.size() > remainingCount ? laterHits.getLast().key() : null;
        laterHits.stream()
                .limit(remainingCount)
                .filter(hit -> hit.key().isTruncated() || !hit.key().equals(endKey))
                .forEach(hits::add);
        if (endKey != null && hits.size() < hitCount) {
            hits.addAll(selectHits(
                    sort.getNext(), findTiedRows(sort, rows, endKey), hitCount - hits.size(), null, isAbandoned));
        }
        return hits;
    }

    private static List<BlockRows> findTiedRows(Sort sort, List<BlockRows> blocks, SortKey key) {
        TiedRows tiedRows = new TiedRows(sort, key);
        return removeEmptyBlocks(
                blocks.stream().map(rows -> new BlockRows(rows.block(), tiedRows.selectRows(rows.ranks()))));
    }

    private static List<BlockRows> removeEmptyBlocks(Stream<BlockRows> blocks) {
        return blocks.filter(rows -> !rows.ranks().bits().scanIsEmpty()).toList();
    }

    private Hit readAllKeys(Hit hit, BooleanSupplier isAbandoned) {
        checkTimeout(isAbandoned);
        return new Hit(
                hit.block(),
                hit.rank(),
                readKeys(request.getSort(), hit.getRows().getAttributes(hit.getSourceRow())));
    }

    private static SortKey readKeys(Sort sort, ByteString serialized) {
        AttributeIterator attributes = new AttributeIterator(serialized);
        SortKey key = attributes.advanceToName(sort.getFieldBytes())
                ? SortKey.fromValue(attributes.decodeValue(), sort.getIsAscending())
                : SortKey.MISSING;
        return sort.hasNext() ? key.withNext(readKeys(sort.getNext(), serialized)) : key;
    }

    private static void checkTimeout(BooleanSupplier isAbandoned) {
        SearchTimeout.checkTimeout(isAbandoned, "sorted by several keys; raise it, or add a filter");
    }
}
