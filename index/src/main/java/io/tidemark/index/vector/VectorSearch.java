package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;
import static io.tidemark.text.Embedding.DIMENSION_COUNT;

import io.tidemark.api.proto.Hits;
import io.tidemark.index.spi.Rows.RowRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Searches vector indexes. Thread-safe. */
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

    /**
     * Runs every kernel on synthetic rows, often enough to queue it for the optimizing compiler. Before it is compiled,
     * Vector API code is about 100 times slower. Call this once before serving.
     */
    public static void warmUpKernels() {
        int blockCount = 8;
        SplittableRandom random = new SplittableRandom(1);
        VectorStorage storage = VectorStorage.allocateRows(blockCount * BLOCK_ROW_COUNT);
        byte[] vector = new byte[DIMENSION_COUNT];
        long[] masks = new long[blockCount];
        Candidates candidates = new Candidates();
        for (int iteration = 0; iteration < 20_000; iteration++) {
            for (int i = 0; i < DIMENSION_COUNT; i++) {
                vector[i] = (byte) random.nextInt(-20, 21);
            }
            storage.writeRow(iteration % storage.getRowCapacity(), vector);
            QueryScorer scorer = new QueryScorer(vector);
            CodeScanKernel.scanBlocks(
                    storage.codes(), 0, blockCount, scorer.getTables(), QueryScorer.computeMinimumSum(0.4f), masks, 0);
            candidates.scoreRows(
                    storage.vectors(), scorer, masks, 0, blockCount, Float.POSITIVE_INFINITY, (_, _) -> {});
        }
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
