package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

/**
 * The slots of a {@link FloatTable}.
 *
 * @param slotCount excludes the rows that a head appended after the query read its row count
 */
record FloatLayout(SourceRows source, FloatTable table, int slotCount, SignQuantizer.QueryCode query)
        implements BlockLayout {
    private record TableKey(VectorIndex index, long collectionId) {}

    @Override
    public ScanRange getScanRange() {
        return new ScanRange(
                new TableKey(source.getIndex(), source.getCollectionId()),
                0,
                Math.ceilDiv(slotCount, BLOCK_ROW_COUNT),
                BlockMasks.CAPACITY);
    }

    @Override
    public double scanBlocks(
            int firstBlock, int endBlock, int minimumLevel, RowBuffer buffer, CandidateList candidates) {
        int matchCount = buffer.selection.selectSlots(firstBlock, endBlock, 0, slotCount, source.getFilterBits());
        SignScanKernel.scanBlocks(table.codes(), query, minimumLevel, buffer);
        candidates.addSlots(buffer);
        return matchCount;
    }

    @Override
    public void resolveSlots(CandidateList candidates, int startIndex, int minimumLevel) {
        for (int i = startIndex; i < candidates.count; i++) {
            candidates.rows[i] = table.getRow(candidates.rows[i]);
        }
    }
}
