package io.tidemark.index.vector;

import io.tidemark.api.proto.Hits;
import io.tidemark.index.spi.Rows.RowRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Searches vector indexes. Thread-safe.
 *
 * <p>Vector API code is slow until it is compiled, so warm up before serving. A large {@code collection_partition_count}
 * makes a partition of a few thousand rows take the approximate path, which runs every kernel.
 */
public final class VectorSearch {
    public static final int MAX_BATCH_SIZE = 64;

    /** The codes that all queries scan in turn; they must fit the level 1 cache. */
    private static final int CHUNK_BLOCK_COUNT = 24;

    private VectorSearch() {}

    /**
     * Returns the hits of each query, in order. Queries can differ in every respect; those that search the same source
     * and collection read its memory once.
     */
    public static List<Hits> searchBatch(List<VectorQuery> queries) {
        if (queries.size() > MAX_BATCH_SIZE) {
            throw new IllegalArgumentException(
                    "queries has " + queries.size() + " elements; the limit is " + MAX_BATCH_SIZE);
        }
        Candidates candidates = new Candidates();
        List<QuerySearch> searches = new ArrayList<>();
        Map<SharedRange, List<SourceSearch>> groups = new LinkedHashMap<>();
        for (VectorQuery query : queries) {
            QuerySearch search = new QuerySearch(query, candidates);
            searches.add(search);
            for (SourceSearch source : search.getSources()) {
                groups.computeIfAbsent(
                                new SharedRange(
                                        source.rows().getIndex(), source.rows().getRange()),
                                _ -> new ArrayList<>())
                        .add(source);
            }
        }
        groups.values().forEach(VectorSearch::searchGroup);
        return searches.stream().map(QuerySearch::finishSearch).toList();
    }

    private static void searchGroup(List<SourceSearch> group) {
        SourceRows rows = group.getFirst().rows();
        Stripe[] stripes = new Stripe[group.size()];
        for (int block = rows.getFirstBlock(); block < rows.getEndBlock(); ) {
            int blockCount = rows.getEndBlock() - block;
            for (SourceSearch source : group) {
                blockCount = Math.min(blockCount, source.query().getMaxStripeBlockCount());
            }
            for (int i = 0; i < stripes.length; i++) {
                stripes[i] = group.get(i).query().startStripe(group.get(i), block, blockCount);
            }
            for (int offset = 0; offset < blockCount; offset += CHUNK_BLOCK_COUNT) {
                for (Stripe stripe : stripes) {
                    stripe.source().query().scanCodes(stripe, offset, Math.min(CHUNK_BLOCK_COUNT, blockCount - offset));
                }
            }
            for (Stripe stripe : stripes) {
                stripe.source().query().finishStripe(stripe);
            }
            block += blockCount;
        }
    }

    /** Indexes are compared by identity. */
    private record SharedRange(VectorIndex index, RowRange range) {}
}
