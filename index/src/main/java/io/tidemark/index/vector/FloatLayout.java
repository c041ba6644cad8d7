package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

/**
 * The slots of a {@link FloatTable}.
 *
 * @param slotCount excludes the rows that a head appended after the query read its row count
 */
record FloatLayout(SourceRows source, FloatTable table, int slotCount, SignQuantizer.QueryCode query)
        implements BlockLayout {
    private record ScanKey(VectorIndex index, long collectionId, int slotCount) {}

    @Override
    public Object getScanKey() {
        return new ScanKey(source.getIndex(), source.getCollectionId(), slotCount);
    }

    @Override
    public int getFirstBlock() {
        return 0;
    }

    @Override
    public int getEndBlock() {
        return Math.ceilDiv(slotCount, BLOCK_ROW_COUNT);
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
