package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;
import static io.tidemark.text.Embedding.DIMENSION_COUNT;

import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.spi.Rows.RowRange;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.store.IndexOutput;

/** Builds and opens vector indexes. A row is embedded and encoded once, in a head; seals and merges copy its bytes. */
public final class VectorComponent implements IndexComponent<VectorIndex> {
    public static final VectorComponent INSTANCE = new VectorComponent(1 << 20);

    private final int minListRowCount;

    /** @param minListRowCount a collection with this many rows in a segment gets {@link InvertedLists}; part of the format */
    VectorComponent(int minListRowCount) {
        this.minListRowCount = minListRowCount;
    }

    @Override
    public String getFileExtension() {
        return "vec";
    }

    /** The version covers the layout, the rotation and both codebooks. */
    @Override
    public int getFormatVersion() {
        return 4;
    }

    @Override
    public Head<VectorIndex> createHead(Rows rows) {
        return new VectorHead();
    }

    @Override
    public void writeSegment(Rows rows, List<Input<VectorIndex>> inputs, IndexOutput output) throws IOException {
        int rowCount = rows.getRowCount();
        RowOrigins origins = new RowOrigins(rowCount, inputs);
        origins.writeCodes(rowCount, row -> row, output);
        byte[] vectors = new byte[BLOCK_ROW_COUNT * DIMENSION_COUNT];
        for (int firstRow = 0; firstRow < rowCount; firstRow += BLOCK_ROW_COUNT) {
            int blockRowCount = Math.min(BLOCK_ROW_COUNT, rowCount - firstRow);
            for (int i = 0; i < blockRowCount; i++) {
                origins.readVector(firstRow + i, vectors, i * DIMENSION_COUNT);
            }
            output.writeBytes(vectors, blockRowCount * DIMENSION_COUNT);
        }
        Map<Long, Integer> dimensionCounts =
                inputs.stream().anyMatch(input -> input.index().hasFloatTables())
                        ? FloatSection.findDimensionCounts(rows, origins)
                        : Map.of();
        for (RowRange range : listLargeRanges(rows, dimensionCounts.keySet())) {
            InvertedLists.writeLists(range, origins, output);
        }
        FloatSection.writeSection(rows, dimensionCounts, origins, output);
    }

    @Override
    public VectorIndex openSegment(Rows rows, MemorySegment body) {
        Map<Long, FloatTable> floatTables = FloatSection.openTables(rows, body);
        VectorStorage storage = VectorStorage.wrapBody(body, rows.getRowCount());
        Map<RowRange, InvertedLists> listsByRange = new HashMap<>();
        long offset = VectorStorage.computeBodyBytes(rows.getRowCount());
        for (RowRange range : listLargeRanges(rows, floatTables.keySet())) {
            listsByRange.put(range, new InvertedLists(body.asSlice(offset), range));
            offset += InvertedLists.computeSizeBytes(range.getRowCount());
        }
        return new VectorIndex(storage, /* sortedByCollection= */ true, listsByRange, floatTables);
    }

    /** Every range of {@code minListRowCount} rows contains a multiple of that number. */
    private List<RowRange> listLargeRanges(Rows rows, Set<Long> floatCollectionIds) {
        return IntStream.range(0, Math.ceilDiv(rows.getRowCount(), minListRowCount))
                .mapToObj(i -> rows.getCollectionId(i * minListRowCount))
                .filter(collectionId -> !floatCollectionIds.contains(collectionId))
                .map(rows::getRange)
                .filter(range -> range.getRowCount() >= minListRowCount)
                .distinct()
                .toList();
    }
}
