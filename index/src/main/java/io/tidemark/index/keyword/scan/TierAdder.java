package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.GroupGains;
import io.tidemark.index.keyword.postings.DecodedPostings;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.MappedPostings;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.memory.Prefetcher;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds the lists of a {@link RangePlan} to the sums. Not thread-safe. */
final class TierAdder {
    /** The hardware follows fewer lists from one range to the next by itself. */
    private static final int MIN_PREFETCHED_LIST_COUNT = 4;

    /** Clearing the sums of this many rows costs about as much as clearing that of one posting. */
    private static final int ROWS_PER_CLEARED_POSTING = 24;

    private final Bm25 bm25;
    private final RangePlan plan;
    private final ScanBuffers buffers;
    private final Prefetcher prefetcher = Prefetcher.getForThread();

    /** The postings that the group sums have. */
    private long addedCount;

    TierAdder(Bm25 bm25, RangePlan plan, ScanBuffers buffers) {
        this.bm25 = bm25;
        this.plan = plan;
        this.buffers = buffers;
    }

    /** Decodes the lists to the buffer, and returns the number of postings. */
    int decodeLists(@Nullable Postings[] postings, LengthRange range) {
        decodeLists(postings, range, Integer.MAX_VALUE);
        return buffers.postings.count;
    }

    /** Moves the postings from the buffer to the group sums whenever it has more than {@code maxPendingCount}. */
    private void decodeLists(@Nullable Postings[] postings, LengthRange range, int maxPendingCount) {
        prefetchLists(postings, range);
        DecodedPostings decoded = buffers.postings;
        decoded.count = 0;
        for (int i = 0; i < plan.countedListCount; i++) {
            int term = plan.countedListTerms[i];
            Postings termPostings = Objects.requireNonNull(postings[term]);
            int summand = plan.isHalfOpen(term) ? 0 : plan.getSingleWeight(term);
            termPostings.decodeCountedList(range, summand, plan.getWeight(term), decoded);
            if (decoded.count > maxPendingCount || i == plan.countedListCount - 1) {
                decoded.weighPostings(range, bm25.normPerToken);
                drainPostings(maxPendingCount);
            }
        }
        for (int i = 0; i < plan.singleListCount; i++) {
            int term = plan.singleListTerms[i];
            ((MappedPostings) Objects.requireNonNull(postings[term]))
                    .decodeSingleList(range, plan.getSingleWeight(term), decoded);
            drainPostings(maxPendingCount);
        }
    }

    /** The buffer must then stay unchanged until {@link #clearRowSums}. */
    void addListsToGroups(@Nullable Postings[] postings, LengthRange range) {
        addedCount = 0;
        decodeLists(postings, range, DecodedPostings.MAX_PENDING_COUNT);
        drainPostings(0);
    }

    private void drainPostings(int maxPendingCount) {
        DecodedPostings decoded = buffers.postings;
        if (decoded.count > maxPendingCount) {
            GroupKernels.addPostings(decoded.values, decoded.count, buffers.groupSums);
            addedCount += decoded.count;
            decoded.count = 0;
        }
    }

    void clearRowSums(LengthRange range) {
        if (addedCount <= Math.min(DecodedPostings.MAX_PENDING_COUNT, range.rowCount() / ROWS_PER_CLEARED_POSTING)) {
            GroupKernels.clearPostings(buffers.postings.values, (int) addedCount, buffers.groupSums.rowSums);
        } else {
            buffers.groupSums.clearRowSums(GroupGains.countGroups(range));
        }
    }

    private void prefetchLists(@Nullable Postings[] postings, LengthRange range) {
        if (plan.countLists() < MIN_PREFETCHED_LIST_COUNT) {
            return;
        }
        int checksum = 0;
        for (int i = 0; i < plan.countedListCount; i++) {
            if (postings[plan.countedListTerms[i]] instanceof MappedPostings mapped) {
                checksum += mapped.prefetchCountedList(range);
            }
        }
        for (int i = 0; i < plan.singleListCount; i++) {
            checksum += ((MappedPostings) Objects.requireNonNull(postings[plan.singleListTerms[i]]))
                    .prefetchSingleList(range);
        }
        prefetcher.keepResult(checksum);
    }
}
