package io.tidemark.index.vector;

/**
 * The layout of every source's embeddings: a slot's number is its row's, so the filter's bit set selects blocks.
 *
 * @param usesLists whether other sources of the partition can have a {@link ListLayout}, whose levels must be equalled
 */
record RowLayout(SourceRows source, EmbeddingScorer scorer, boolean usesLists) implements BlockLayout {
    @Override
    public ScanRange getScanRange() {
        return source.createScanRange(BlockMasks.CAPACITY);
    }

    @Override
    public double scanBlocks(
            int firstBlock, int endBlock, int minimumLevel, RowBuffer buffer, CandidateList candidates) {
        int matchCount = source.selectRows(firstBlock, endBlock, buffer.selection);
        CodeScanKernel.scanBlocks(
                source.getStorage().codes(), scorer.getTableAddress(buffer), (byte) minimumLevel, buffer);
        candidates.addSlots(buffer);
        return matchCount;
    }

    @Override
    public void resolveSlots(CandidateList candidates, int startIndex, int minimumLevel) {
        if (usesLists) {
            // Finding a row's list costs far more than testing the row.
            candidates.retainRows(
                    startIndex,
                    i -> source.isMatch(candidates.rows[i])
                            && candidates.limitLevel(i, scorer.computeListLevel(source, candidates.rows[i]))
                                    >= minimumLevel);
        }
    }
}
