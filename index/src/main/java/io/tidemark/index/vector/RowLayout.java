package io.tidemark.index.vector;

import io.tidemark.index.spi.Rows.RowRange;

/**
 * The layout of every source's embeddings: a slot's number is its row's, so the filter's bit set selects blocks.
 *
 * @param usesLists whether other sources of the partition can have a {@link ListLayout}, whose levels must be equalled
 */
record RowLayout(SourceRows source, EmbeddingScorer scorer, boolean usesLists) implements BlockLayout {
    private record ScanKey(VectorIndex index, RowRange range) {}

    @Override
    public Object getScanKey() {
        return new ScanKey(source.getIndex(), source.getRange());
    }

    @Override
    public int getFirstBlock() {
        return source.getFirstBlock();
    }

    @Override
    public int getEndBlock() {
        return source.getEndBlock();
    }

    @Override
    public double scanBlocks(int firstBlock, int endBlock, int minimumLevel, RowBuffer buffer) {
        int matchCount = source.selectRows(firstBlock, endBlock, buffer.selection);
        CodeScanKernel.scanBlocks(source.getStorage().codes(), scorer.getTables(), (byte) minimumLevel, buffer);
        buffer.expandSelection();
        if (usesLists) {
            applyListLevels(minimumLevel, buffer);
        }
        return matchCount;
    }

    private void applyListLevels(int minimumLevel, RowBuffer buffer) {
        int keptCount = 0;
        for (int i = 0; i < buffer.count; i++) {
            int row = buffer.rows[i];
            // Finding a row's list costs far more than testing the row.
            if (source.isMatch(row)) {
                int level = Math.min(buffer.levels[i], scorer.computeListLevel(source.getStorage(), row));
                buffer.rows[keptCount] = row;
                buffer.levels[keptCount] = (byte) level;
                keptCount += level >= minimumLevel ? 1 : 0;
            }
        }
        buffer.count = keptCount;
    }
}
