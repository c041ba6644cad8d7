package io.tidemark.index.keyword.scan;

import static io.tidemark.index.keyword.scan.GroupSums.TILE_ROW_COUNT;

import io.tidemark.index.keyword.postings.GroupGains;
import io.tidemark.index.keyword.postings.LengthRange;
import java.util.Arrays;

/**
 * Visits all rows of a range, 8 at a time. A group's bound is its highest sum of lists plus the dense terms' {@link GroupGains}.
 * Only the groups that reach the cutoff get a bound for each row, from one term's masks after another. Not thread-safe.
 */
final class GroupScanner {
    /** The codes of the last dense terms are not added while their maxima stay below this share of the cutoff. */
    private static final double MAX_ASSUMED_SHARE = Integer.getInteger("as", 12) / 100.0;

    /** Masks are applied to at least this many groups at once, so that their cache misses overlap. */
    private static final int MIN_BATCH_GROUP_COUNT = 128;

    private final RangePlan plan;
    private final TierAdder adder;
    private final CandidatePruner pruner;
    private final GroupSums sums;
    private final int[] candidates;

    /** In the order of {@link RangePlan#denseTerms}. */
    private final GroupWeight[] weights;

    /** The sum of their {@link GroupWeight#assumedSum}. */
    private int assumedSum;

    GroupScanner(RangePlan plan, TierAdder adder, CandidatePruner pruner, ScanBuffers buffers) {
        this.plan = plan;
        this.adder = adder;
        this.pruner = pruner;
        sums = buffers.groupSums;
        candidates = buffers.candidates;
        weights = new GroupWeight[plan.denseTerms.length];
        Arrays.setAll(weights, _ -> new GroupWeight());
    }

    /** @param minCutoff 1 if the plan has all essential tiers, and otherwise 0 */
    void scanGroups(QueryBlock block, LengthRange range, int minCutoff) {
        double minBound = pruner.computeMinTermBound(block);
        RangePlan.Cutoff line = plan.computeCutoff(minBound);
        adder.addListsToGroups(block.terms.postings(), range);
        addCodes(MAX_ASSUMED_SHARE * line.computeSum((float) range.minLength()));
        int endTile = Math.ceilDiv(range.rowCount(), TILE_ROW_COUNT);
        // Without a threshold, every group with a posting is selected.
        int step = minBound > 0 ? GroupSums.MAX_TILE_COUNT / 4 : 1;
        int groupCount = 0;
        for (int tile = 0; tile < endTile; step = Math.min(GroupSums.MAX_TILE_COUNT, 2 * step)) {
            int tileCount = Math.min(step, endTile - tile);
            setCutoffs(range, tile, tileCount, line, minCutoff);
            long markedTiles = GroupKernels.markGroups(sums, tile, tileCount);
            if (block.maskShare < 1) {
                retainMaskGroups(block, range, tile, markedTiles);
            }
            groupCount = GroupKernels.selectGroups(sums, tile, markedTiles, groupCount);
            tile += tileCount;
            if (groupCount >= (tile == endTile ? 1 : MIN_BATCH_GROUP_COUNT)) {
                pruneGroups(block, range, groupCount);
                groupCount = 0;
                line = plan.computeCutoff(pruner.computeMinTermBound(block));
            }
        }
        adder.clearRowSums(range);
        sums.clearGroupSums(GroupGains.countGroups(range));
    }

    private void addCodes(double maxAssumedSum) {
        assumedSum = 0;
        for (int i = plan.denseCount - 1; i >= 0; i--) {
            GroupGains gains = plan.denseGains[i];
            GroupWeight weight = weights[i];
            float sumPerCode = plan.getWeight(plan.denseTerms[i]) / gains.codesPerGain();
            weight.setAssumed(sumPerCode, gains.maxCode());
            if (assumedSum + weight.assumedSum > maxAssumedSum) {
                weight.setAdded(sumPerCode);
                GroupKernels.addCodes(gains, weight.factor, weight.shift, sums.codeSums);
            }
            assumedSum += weight.assumedSum;
        }
    }

    private void setCutoffs(LengthRange range, int startTile, int tileCount, RangePlan.Cutoff line, int minCutoff) {
        for (int tile = 0; tile < tileCount; tile++) {
            int cutoff = (int) line.computeSum(range.getMinLengthFrom(TILE_ROW_COUNT * (startTile + tile)));
            sums.tileCutoffs[tile] = (short) (Math.min(Short.MAX_VALUE, Math.max(minCutoff, cutoff)) - assumedSum);
        }
    }

    /** Unmarks the groups that have no row of the block's mask. */
    private void retainMaskGroups(QueryBlock block, LengthRange range, int startTile, long markedTiles) {
        long[] excludedWords = block.getExcludedWords(range);
        for (long tiles = markedTiles; tiles != 0; tiles &= tiles - 1) {
            int tile = Long.numberOfTrailingZeros(tiles);
            int startWord = (startTile + tile) * (TILE_ROW_COUNT / Long.SIZE);
            int wordCount = Math.min(TILE_ROW_COUNT / Long.SIZE, range.getWordCount() - startWord);
            int groups = 0;
            for (int i = 0; i < wordCount; i++) {
                groups |= findNonzeroBytes(block.getMaskWord(range, excludedWords, startWord + i)) << (Byte.SIZE * i);
            }
            sums.tileMarks[tile] &= groups;
        }
    }

    /** Sets bit {@code i} of the result if byte {@code i} of {@code word} is not 0. */
    private static int findNonzeroBytes(long word) {
        long lowBits = 0x7F7F_7F7F_7F7F_7F7FL;
        return (int) ((((((word & lowBits) + lowBits) | word) & ~lowBits) * 0x0002_0408_1020_4081L) >>> 56);
    }

    private void pruneGroups(QueryBlock block, LengthRange range, int selectedCount) {
        int count = 0;
        for (int start = 0; start < selectedCount; start += Long.SIZE) {
            long selected = -1L >>> -Math.min(Long.SIZE, selectedCount - start);
            for (int i = 0; i < plan.denseCount && selected != 0; i++) {
                selected = GroupKernels.applyMasks(sums, start, selected, plan.denseGains[i], weights[i]);
            }
            count = GroupKernels.listRows(sums, start, selected, assumedSum, candidates, count);
        }
        // A cutoff of 0 also admits the padding.
        while (count > 0 && (char) candidates[count - 1] >= range.rowCount()) {
            count--;
        }
        pruner.pruneCandidates(block, range, candidates, block.retainMaskRows(range, candidates, 0, count));
    }
}
