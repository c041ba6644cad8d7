package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.GainWeights;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.MappedPostings;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.memory.Prefetcher;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds the tiers of a {@link RangePlan} to the sums. Not thread-safe. */
final class TierAdder {
    /** The hardware follows fewer lists from one range to the next by itself. */
    private static final int MIN_PREFETCHED_LIST_COUNT = 12;

    private final Bm25 bm25;
    private final RangePlan plan;
    private final ScanBuffers buffers;
    private final Prefetcher prefetcher = Prefetcher.getForThread();

    TierAdder(Bm25 bm25, RangePlan plan, ScanBuffers buffers) {
        this.bm25 = bm25;
        this.plan = plan;
        this.buffers = buffers;
    }

    /** Decodes the lists to the buffer, and returns the number of postings.  */
    int decodeLists(@Nullable Postings[] postings, LengthRange range) {
        prefetchLists(postings, range);
        int count = 0;
        for (int i = 0; i < plan.listCount; i++) {
            count = decodeList(postings, range, plan.listTiers[i], count);
        }

        return count;
    }

    void addPackedLists(@Nullable Postings[] postings, LengthRange range) {
        prefetchLists(postings, range);
        int count = 0;
        for (int i = 0; i < plan.listCount; i++) {
            count = decodeList(postings, range, plan.listTiers[i], count);
            if (count > ScanBuffers.MAX_PENDING_POSTING_COUNT || i == plan.listCount - 1) {
                SumKernels.splitPostings(buffers.postings, count, buffers.addends);
                SumKernels.addPacked(buffers.postings, buffers.addends, count, buffers.sums);
                count = 0;
            }
        }
    }

    /** Adds the bitmaps and the columns to the packed sums of offsets [start, end). */
    void addDenseTiers(@Nullable Postings[] postings, LengthRange range, int start, int end) {
        for (int i = 0; i < plan.denseCount; i++) {
            int term = plan.denseTerms[i];
            MappedPostings mapped = (MappedPostings) Objects.requireNonNull(postings[term]);
            if (mapped.hasBitmap(range)) {
                SumKernels.addBitmap(
                        mapped.getSingleAddress(range), start, end, plan.getSingleWeight(term), buffers.sums);
            } else {
                float maxNorm = bm25.approximateNorm(range.getMaxLength(Math.min(end, range.rowCount()) - 1));
                GainCurve curve = GainCurve.createCurve(plan.getWeight(term), maxNorm, mapped.getMaxFrequency(range));
                SumKernels.addColumn(mapped.getSingleAddress(range), start, end, curve, buffers.sums);
            }
        }
    }

    private void prefetchLists(@Nullable Postings[] postings, LengthRange range) {
        if (plan.listCount < MIN_PREFETCHED_LIST_COUNT) {
            return;
        }
        for (int i = 0; i < plan.listCount; i++) {
            if (postings[TierOrder.getTerm(plan.listTiers[i])] instanceof MappedPostings mapped) {
                if (TierOrder.isSingle(plan.listTiers[i])) {
                    mapped.prefetchSingleList(range, prefetcher);
                } else {
                    mapped.prefetchCountedList(range, prefetcher);
                }
            }
        }
        prefetcher.loadLines();
    }

    /** Decodes a list to {@code start} in the buffer, and returns its end. */
    private int decodeList(@Nullable Postings[] postings, LengthRange range, int tier, int start) {
        int term = TierOrder.getTerm(tier);
        Postings termPostings = Objects.requireNonNull(postings[term]);
        if (TierOrder.isSingle(tier)) {
            return ((MappedPostings) termPostings)
                    .decodeSingleList(range, plan.getSingleWeight(term), buffers.postings, start);
        }
        int includedSum = plan.isHalfOpen(term) || termPostings.hasBitmap(range) ? plan.getSingleWeight(term) : 0;
        return termPostings.decodeCountedList(
                range, new GainWeights(plan.getWeight(term), includedSum, bm25.normPerToken), buffers.postings, start);
    }
}
