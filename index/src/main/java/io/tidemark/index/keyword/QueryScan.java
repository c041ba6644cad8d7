package io.tidemark.index.keyword;

import io.tidemark.api.proto.Candidates;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.spi.TopHits;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One pass of a query over its blocks, in which they share a threshold. Not thread-safe. */
final class QueryScan {
    /** The hardware prefetches the rest of a longer postings list. */
    private static final int MAX_PREFETCHED_LIST_BYTES = 2048;

    private static final int PREFETCH_BATCH_BYTES = 32 << 10;

    private final Prefetcher prefetcher = Prefetcher.getForThread();
    private final List<QueryBlock> blocks;
    private final Bm25 bm25;
    private final HitCollector collector;
    private final int[] termsByIdf;

    private QueryScan(List<QueryBlock> blocks, Bm25 bm25, HitCollector collector) {
        this.blocks = blocks;
        this.bm25 = bm25;
        this.collector = collector;
        termsByIdf = bm25.sortTermsByIdf();
    }

    /** Sorts {@code blocks}, large ones first, and returns the best of their rows that have a query term. */
    static TopHits findTopHits(
            List<QueryBlock> blocks, Bm25 bm25, KeywordRequest request, BooleanSupplier isAbandoned) {
        sortBlocks(blocks);
        TopHitSink sink = new TopHitSink(request);
        HitCollector firstPass = new HitCollector(blocks, bm25, request, sink);
        new QueryScan(blocks, bm25, firstPass).scanBlocks(isAbandoned);
        if (firstPass.isExact()) {
            return sink.topHits;
        }
        sink = new TopHitSink(request);
        HitCollector secondPass = new HitCollector(blocks, bm25, request, sink);
        secondPass.disablePrediction(firstPass);
        new QueryScan(blocks, bm25, secondPass).scanBlocks(isAbandoned);
        return sink.topHits;
    }

    /** As {@link #findTopHits}, for a request with a floor. A predicted threshold that is too high only raises that floor. */
    static Candidates findCandidates(List<QueryBlock> blocks, Bm25 bm25, KeywordRequest request) {
        sortBlocks(blocks);
        SignatureSink sink = new SignatureSink(bm25, request.getFloor(), request.getHitCount());
        HitCollector collector = new HitCollector(blocks, bm25, request, sink);
        new QueryScan(blocks, bm25, collector).scanBlocks(() -> false);
        return sink.toCandidates(collector.getThreshold());
    }

    private static void sortBlocks(List<QueryBlock> blocks) {
        // The sort is stable, so a segment's blocks usually stay in id order, which resolves ties early.
        blocks.sort((left, right) -> Integer.numberOfLeadingZeros(left.terms().rowCount)
                - Integer.numberOfLeadingZeros(right.terms().rowCount));
    }

    private void scanBlocks(BooleanSupplier isAbandoned) {
        if (termsByIdf.length < LongQueryScanner.MIN_TERM_COUNT) {
            scanWithPruning();
        } else {
            scanAllPostings(isAbandoned);
        }
        collector.scoreCandidates();
    }

    private void scanAllPostings(BooleanSupplier isAbandoned) {
        LongQueryScanner scanner = new LongQueryScanner(bm25, collector);
        for (int blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
            SearchTimeout.checkTimeout(isAbandoned, "scored a long query; raise it, or shorten 'query'");
            scanner.scanBlock(blockIndex, blocks.get(blockIndex));
            collector.finishBlock(blockIndex);
        }
    }

    private void scanWithPruning() {
        BlockScanner scanner = new BlockScanner(bm25, termsByIdf, collector);
        for (int blockIndex = 0, prefetchedEnd = 0; blockIndex < blocks.size(); blockIndex++) {
            if (blockIndex == prefetchedEnd) {
                prefetchedEnd = prefetchBlocks(blockIndex);
            }
            scanner.scanBlock(blockIndex, blocks.get(blockIndex));
            collector.finishBlock(blockIndex);
        }
    }

    /** Loads the sparse postings of several blocks together, and returns the next block's index. */
    private int prefetchBlocks(int firstIndex) {
        // Early batches are short, because the threshold still rises.
        int end = Math.min(blocks.size(), 4 * firstIndex + 1);
        int index = firstIndex;
        for (int byteCount = 0; byteCount < PREFETCH_BATCH_BYTES && index < end; index++) {
            BlockTerms terms = blocks.get(index).terms();
            if (terms.block instanceof SegmentBlock block) {
                byteCount += prefetchPostings(block, terms);
            }
        }
        prefetcher.loadLines();
        return index;
    }

    /** Skips the long lists that are probably not essential. Returns the number of bytes. */
    private int prefetchPostings(SegmentBlock block, BlockTerms terms) {
        int byteCount = 0;
        double missingScore = Bm25.MAX_IMPACT * collector.getThreshold();
        for (int rank = termsByIdf.length - 1; rank >= 0; rank--) {
            int term = termsByIdf[rank];
            missingScore -= bm25.getIdf(term) * terms.getMaxImpact(term);
            int listBytes = terms.isDense(term) ? 0 : SegmentBlock.POSTING_BYTES * terms.getPostingCount(term);
            if (listBytes > 0 && (missingScore <= 0 || (rank > 0 && listBytes <= MAX_PREFETCHED_LIST_BYTES))) {
                prefetcher.addRange(
                        block.data, terms.getPostingOffset(term), Math.min(MAX_PREFETCHED_LIST_BYTES, listBytes));
                byteCount += listBytes + Prefetcher.LINE_BYTES;
            }
        }
        return byteCount;
    }
}
