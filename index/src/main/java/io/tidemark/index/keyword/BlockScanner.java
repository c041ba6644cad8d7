package io.tidemark.index.keyword;

import io.tidemark.text.Bm25Formula;

/**
 * Finds the rows whose upper bound reaches the collector's threshold, one block at a time. Not thread-safe.
 *
 * <p>If the {@link PresentTerms essential terms} are sparse and have few postings, only their rows are candidates.
 * Otherwise {@link SumScanner} finds the candidates. Either way, each remaining term then narrows them.
 */
final class BlockScanner {
    /** Comparing and clearing this many sums costs about as much as visiting one posting again. */
    private static final int ROWS_PER_POSTING = 10;

    /** With this many postings for each candidate, searching the decoded list is faster than visiting its postings. */
    private static final int POSTINGS_PER_SEARCH = 24;

    /** With this many, searching the list in place is faster than decoding it. */
    private static final int POSTINGS_PER_PROBE = 128;

    /** Candidates are pruned only before a list with at least this many postings for each of them. */
    private static final int POSTINGS_PER_PRUNED_ROW = 8;

    /** With fewer candidates or remaining terms, probing costs less than looking for duplicates. */
    private static final int MIN_DUPLICATE_TEST_SIZE = 6;

    /** Without a threshold every match is a candidate, so the scan starts with a short range. */
    private static final int FIRST_RANGE_ROWS = 256;

    private final ScanBuffers buffers = ScanBuffers.getForThread();
    private final int[] candidates = buffers.candidates;
    private final Bm25 bm25;
    private final HitCollector collector;
    private final PresentTerms present;
    private final SumScanner sumScanner;
    private int blockIndex;

    BlockScanner(Bm25 bm25, int[] termsByIdf, HitCollector collector) {
        this.bm25 = bm25;
        this.collector = collector;
        present = new PresentTerms(bm25, termsByIdf);
        sumScanner = new SumScanner(buffers, present);
    }

    void scanBlock(int index, QueryBlock block) {
        blockIndex = index;
        boolean hasPrefixRows = block.selection().getPrefixRows() != null;
        double prefixScore = hasPrefixRows ? Bm25Formula.PREFIX_SCORE : 0;
        if (!present.selectBlock(block.terms(), prefixScore, collector.getThreshold())) {
            return;
        }
        RowMask mask = block.selection().getMask(block.terms());
        if (!hasPrefixRows && present.count == 1) {
            collectFromSoleTerm(block, mask);
        } else if (!hasPrefixRows && hasFewEssentialPostings(block)) {
            collectFromPostings(block, mask);
        } else {
            collectFromSums(block, mask);
        }
    }

    private boolean hasFewEssentialPostings(QueryBlock block) {
        if (present.isEssential(present.sparseCount)) {
            return false;
        }
        int postingCount = 0;
        for (int index = 0; present.isEssential(index); index++) {
            postingCount += present.postingCounts[index];
        }
        return postingCount <= FIRST_RANGE_ROWS + block.terms().rowCount / ROWS_PER_POSTING
                && (collector.getThreshold() > 0 || block.estimateRows(postingCount) <= 4 * FIRST_RANGE_ROWS);
    }

    private int findRangeEnd(BlockTerms terms, int startRow) {
        return collector.getThreshold() == 0 || blockIndex == 0
                ? Math.min(terms.rowCount, 4 * startRow + FIRST_RANGE_ROWS)
                : terms.rowCount;
    }

    /** The sum of each candidate is its impact, from which {@link CandidateScorer} can derive its frequency. */
    private void collectFromSoleTerm(QueryBlock block, RowMask mask) {
        BlockTerms terms = block.terms();
        terms.soleTerm = present.queryTerms[0];
        present.useUnitWeight(terms, collector.getThreshold());
        if (present.sparseCount == 1) {
            int count = present.decodePostings(block, 0, candidates, 0);
            collectCandidates(block, 1, mask.retainCandidates(candidates, 0, count), terms.rowCount);
            return;
        }
        SegmentBlock segmentBlock = (SegmentBlock) terms.block;
        if (isOutranked(segmentBlock, terms)) {
            return;
        }
        for (int startRow = 0, endRow; startRow < terms.rowCount && present.isEssential(0); startRow = endRow) {
            endRow = findRangeEnd(terms, startRow);
            int count = DenseKernels.listImpacts(
                    segmentBlock.data, present.offsets[0], startRow, endRow, present.minimumSum, mask, candidates);
            collectCandidates(block, 1, count, endRow);
        }
    }

    /**
     * Returns true if the best rows of the block's only term, a dense one, lose to the hits so far. The shortest rows with
     * a common term tie in every block, so no bound that is rounded up can skip them.
     */
    private boolean isOutranked(SegmentBlock block, BlockTerms terms) {
        if (present.minimumSum < BestPostings.computeMinimumImpact(terms, terms.soleTerm)) {
            return false;
        }
        BestPostings best = block.bestPostings.computeIfAbsent(
                terms.getOrdinal(terms.soleTerm),
                _ -> BestPostings.findPostings(block, terms, terms.soleTerm, candidates));
        return collector.isOutranked(block, best.computeMaxScore(bm25, terms.soleTerm));
    }

    private void collectFromPostings(QueryBlock block, RowMask mask) {
        int count = present.decodeSelectedPostings(block, mask, 0, candidates, 0);
        int index = 1;
        if (present.isEssential(1)) {
            for (; present.isEssential(index); index++) {
                count = present.decodeSelectedPostings(block, mask, index, candidates, count);
            }
            moveToSums(count);
            for (; isShortList(index, count) && !present.rulesOutMostPostings(index); index++) {
                present.addPostings(block, index, buffers, count);
            }
            count = PostingKernels.drainSums(candidates, count, present.computeCutoff(index), buffers.sums);
        }
        collectCandidates(block, index, mask.retainCandidates(candidates, 0, count), block.terms().rowCount);
    }

    private void collectFromSums(QueryBlock block, RowMask mask) {
        sumScanner.startBlock(block);
        for (int startRow = 0, endRow; startRow < block.terms().rowCount; startRow = endRow) {
            endRow = findRangeEnd(block.terms(), startRow);
            int count = sumScanner.findCandidates(block, mask, startRow, endRow);
            collectCandidates(block, sumScanner.getAddedCount(), count, endRow);
        }
    }

    /** Adds the terms from {@code firstIndex} on, and passes the remaining candidates to the collector. */
    private void collectCandidates(QueryBlock block, int firstIndex, int candidateCount, int endRow) {
        int count = addSparseTerms(block, firstIndex, removeOutrankedDuplicates(block, firstIndex, candidateCount));
        for (int index = Math.max(firstIndex, present.sparseCount); index < present.count && count > 0; index++) {
            ImpactKernels.probeDenseImpacts(
                    PresentTerms.getData(block), present.offsets[index], present.weights[index], candidates, count);
            count = PostingKernels.retainSums(candidates, 0, count, present.computeCutoff(index + 1));
        }
        if (count > 0) {
            count = block.selection().retainEligible(block.terms(), candidates, count);
            collector.addCandidates(blockIndex, candidates, count, present.boundPerSum, present.scorePerSum, endRow);
            present.setThreshold(collector.getThreshold());
        }
    }

    /**
     * A pasted canned reply has many candidates with one text, which survive every probe. If sampled candidates share a
     * term vector whose exact score loses, this removes all that have it. Returns how many remain.
     */
    private int removeOutrankedDuplicates(QueryBlock queryBlock, int firstIndex, int count) {
        if (Math.min(count, present.count - firstIndex) < MIN_DUPLICATE_TEST_SIZE
                || !(queryBlock.terms().block instanceof SegmentBlock block)) {
            return count;
        }
        int row = block.sampleDuplicateRow(candidates, count);
        if (row < 0
                || queryBlock.selection().getPrefixRows() != null
                || !collector.isOutranked(block, bm25.scoreRow(queryBlock.terms(), row, 0))) {
            return count;
        }
        return block.removeDuplicates(row, candidates, count);
    }

    /** Adds the sparse terms from {@code firstIndex} on to candidates with positive sums. Returns how many remain. */
    private int addSparseTerms(QueryBlock block, int firstIndex, int candidateCount) {
        int index = firstIndex;
        int count = candidateCount;
        while (index < present.sparseCount && count > 0) {
            int postingCount = present.postingCounts[index];
            if (postingCount < count * POSTINGS_PER_SEARCH) {
                moveToSums(count);
                do {
                    present.addPostings(block, index++, buffers, count);
                } while (isShortList(index, count));
                count = PostingKernels.drainSums(candidates, count, present.computeCutoff(index), buffers.sums);
                continue;
            }
            if (postingCount > count * POSTINGS_PER_PROBE && block.terms().block instanceof SegmentBlock segmentBlock) {
                PostingKernels.probePostings(
                        segmentBlock, present.offsets[index], postingCount, present.weights[index], candidates, count);
            } else {
                int end = present.decodePostings(block, index, candidates, count);
                PostingKernels.searchPostings(candidates, count, end, buffers.positions);
            }
            count = PostingKernels.retainSums(candidates, 0, count, present.computeCutoff(++index));
        }
        return count;
    }

    private void moveToSums(int count) {
        PostingKernels.clearSums(candidates, count, buffers.sums);
        PostingKernels.addToSums(candidates, 0, count, buffers.sums);
    }

    /** Returns true for a sparse term that has too few postings to be worth pruning {@code count} candidates first. */
    private boolean isShortList(int index, int count) {
        return index < present.sparseCount && present.postingCounts[index] < POSTINGS_PER_PRUNED_ROW * count;
    }
}
