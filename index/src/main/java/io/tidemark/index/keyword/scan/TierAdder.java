package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.DecodedPostings;
import io.tidemark.index.keyword.postings.Gains;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.MappedPostings;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.memory.Prefetcher;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds the tiers of a {@link RangePlan} to the sums. Not thread-safe. */
final class TierAdder {
    /** The hardware follows fewer lists from one range to the next by itself. */
    private static final int MIN_PREFETCHED_LIST_COUNT = 4;

    private final Bm25 bm25;
    private final RangePlan plan;
    private final ScanBuffers buffers;
    private final Prefetcher prefetcher = Prefetcher.getForThread();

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

    /** Moves the postings from the buffer to the tiles whenever it has more than {@code maxPendingCount}. */
    private void decodeLists(@Nullable Postings[] postings, LengthRange range, int maxPendingCount) {
        prefetchLists(postings, range);
        DecodedPostings decoded = buffers.postings;
        decoded.count = 0;
        for (int i = 0; i < plan.countedListCount; i++) {
            int term = plan.countedListTerms[i];
            Postings termPostings = Objects.requireNonNull(postings[term]);
            int summand = plan.isHalfOpen(term) || termPostings.hasBitmap(range) ? 0 : plan.getSingleWeight(term);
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

    void addListsToTiles(@Nullable Postings[] postings, LengthRange range) {
        decodeLists(postings, range, DecodedPostings.MAX_PENDING_COUNT);
        drainPostings(0);
    }

    private void drainPostings(int maxPendingCount) {
        DecodedPostings decoded = buffers.postings;
        if (decoded.count > maxPendingCount) {
            TileKernels.splitPostings(decoded.values, decoded.count, buffers.addends);
            TileKernels.addPostings(decoded.values, buffers.addends, decoded.count, buffers.sums);
            decoded.count = 0;
        }
    }

    /** Passes the bitmaps to the chunk, which adds them while it drains the tiles. */
    void selectBitmaps(@Nullable Postings[] postings, LengthRange range) {
        buffers.chunk.clearBitmaps();
        for (int i = 0; i < plan.denseCount; i++) {
            int term = plan.denseTerms[i];
            if (postings[term] instanceof MappedPostings mapped && mapped.hasBitmap(range)) {
                buffers.chunk.addBitmap(mapped.getSingleAddress(range), plan.getSingleWeight(term));
            }
        }
    }

    /** Adds the columns to the tiles of offsets [start, end). */
    void addColumns(@Nullable Postings[] postings, LengthRange range, int start, int end) {
        for (int first = 0; first < plan.columnCount; first += RangePlan.COLUMN_GROUP_SIZE) {
            int unit = sumColumns(postings, range, start, end, first);
            TileKernels.transposeBytes(buffers.chunk.columnSums, end - start, buffers.chunk.columnPairs);
            TileKernels.addBytes(buffers.chunk.columnPairs, start, end, unit, buffers.sums);
        }
    }

    /** Writes the sums of the group of columns from {@code firstColumn} to the chunk, and returns their unit. */
    private int sumColumns(@Nullable Postings[] postings, LengthRange range, int start, int end, int firstColumn) {
        float maxNorm = bm25.approximateNorm(range.getMaxLength(Math.min(end, range.rowCount()) - 1));
        int endColumn = Math.min(plan.columnCount, firstColumn + RangePlan.COLUMN_GROUP_SIZE);
        float maxSum = 0;
        for (int i = firstColumn; i < endColumn; i++) {
            int term = plan.columnTerms[i];
            maxSum += plan.getWeight(term)
                    * Gains.computeGain(Objects.requireNonNull(postings[term]).getMaxFrequency(range), maxNorm);
        }
        int unit = (int) (maxSum / RangePlan.MAX_COLUMN_UNITS) + 1;
        int storedRowCount = Math.min(end, Long.SIZE * range.getWordCount()) - start;
        Chunk chunk = buffers.chunk;
        Arrays.fill(chunk.columnSums, 0, end - start, (byte) 0);
        for (int i = firstColumn; i < endColumn; i++) {
            int term = plan.columnTerms[i];
            MappedPostings column = (MappedPostings) Objects.requireNonNull(postings[term]);
            ColumnKernels.fillTable(
                    plan.getWeight(term) / (float) unit, maxNorm, column.getMaxFrequency(range), chunk.columnTable);
            ColumnKernels.addColumn(
                    column.getSingleAddress(range) + start, storedRowCount, chunk.columnTable, chunk.columnSums);
        }
        return unit;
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
