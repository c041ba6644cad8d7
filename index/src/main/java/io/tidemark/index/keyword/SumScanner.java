package io.tidemark.index.keyword;

import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;

/**
 * Finds candidates by summing a block's leading terms for every row. A sample at the start of each range decides how many
 * terms are summed. Not thread-safe.
 */
final class SumScanner {
    private static final int SAMPLE_ROWS = 2048;
    /** The sums of this many rows stay in the L1 cache while dense terms are added. */
    private static final int CHUNK_ROWS = 4096;
    /** Adding a dense term to this many rows costs about as much as extracting and probing one candidate. */
    private static final int ROWS_PER_CANDIDATE = 256;
    /** The same for the postings of a sparse term. */
    private static final int POSTINGS_PER_CANDIDATE = 48;

    private final ScanBuffers buffers;
    private final PresentTerms present;
    private int addedCount;

    SumScanner(ScanBuffers buffers, PresentTerms present) {
        this.buffers = buffers;
        this.present = present;
    }

    void startBlock(QueryBlock block) {
        addedCount = 0;
        Arrays.fill(buffers.sums, 0, ImpactKernels.roundUpToGroup(block.terms().rowCount), 0);
        FixedBitSet prefixRows = block.selection().getPrefixRows();
        if (prefixRows != null) {
            DenseKernels.addConstant(prefixRows.getBits(), present.prefixSum, buffers.sums);
        }
    }

    /** Returns the number of terms in the sums of the last range's candidates. */
    int getAddedCount() {
        return addedCount;
    }

    /** Writes the candidates of a range, which starts at a multiple of 64, to the buffer. Returns their number. */
    int findCandidates(QueryBlock block, RowMask mask, int startRow, int endRow) {
        int sampleEnd = Math.min(endRow, startRow + SAMPLE_ROWS);
        // Sparse terms are added to the whole block, and dense ones to a range.
        addedCount = Math.min(addedCount, present.sparseCount);
        // Searching a sparse term for candidates overwrites the sums, which a later range would need.
        addSparseTerms(block, mask, startRow, sampleEnd, /* maySkip= */ endRow == block.terms().rowCount);
        while (addedCount >= present.sparseCount
                && addedCount < present.count
                && countCandidates(mask, startRow, sampleEnd) > (sampleEnd - startRow) / ROWS_PER_CANDIDATE) {
            int firstIndex = addedCount;
            addedCount = Math.min(addedCount + 2, present.count);
            addDenseTerms(block, firstIndex, startRow, sampleEnd);
        }
        int cutoff = present.computeCutoff(addedCount);
        int count = DenseKernels.listCandidates(buffers, startRow, sampleEnd, cutoff, mask, 0);
        int chunkRows = addedCount > present.sparseCount ? CHUNK_ROWS : endRow;
        for (int chunkStart = sampleEnd; chunkStart < endRow; chunkStart += chunkRows) {
            int chunkEnd = Math.min(endRow, chunkStart + chunkRows);
            addDenseTerms(block, present.sparseCount, chunkStart, chunkEnd);
            count = DenseKernels.listCandidates(buffers, chunkStart, chunkEnd, cutoff, mask, count);
        }
        return count;
    }

    /** Adds sparse terms until it is cheaper to search the next one for the remaining candidates. */
    private void addSparseTerms(QueryBlock block, RowMask mask, int sampleStart, int sampleEnd, boolean maySkip) {
        int postingsPerSampledRow = POSTINGS_PER_CANDIDATE * block.terms().rowCount / (sampleEnd - sampleStart);
        for (; addedCount < present.sparseCount; addedCount++) {
            int candidateLimit = present.postingCounts[addedCount] / postingsPerSampledRow;
            if (maySkip
                    && candidateLimit > 0
                    && !present.isEssential(addedCount)
                    && countCandidates(mask, sampleStart, sampleEnd) < candidateLimit) {
                return;
            }
            present.addPostings(block, addedCount, buffers, 0);
        }
    }

    private int countCandidates(RowMask mask, int startRow, int endRow) {
        return DenseKernels.countCandidates(buffers.sums, startRow, endRow, present.computeCutoff(addedCount), mask);
    }

    private void addDenseTerms(QueryBlock block, int firstIndex, int startRow, int endRow) {
        for (int index = firstIndex; index < addedCount; index += DenseKernels.TERMS_PER_PASS) {
            DenseKernels.addImpacts(
                    PresentTerms.getData(block),
                    present.offsets,
                    present.weights,
                    index,
                    addedCount - index,
                    startRow,
                    endRow,
                    buffers.sums);
        }
    }
}
