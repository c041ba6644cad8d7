package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;
import static io.tidemark.text.Embedding.DIMENSION_COUNT;

import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.spi.Rows.RowRange;
import io.tidemark.text.Embedding;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        return 2;
    }

    @Override
    public Head<VectorIndex> createHead(Rows rows) {
        return new VectorHead(Embedding::embedText);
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
        for (RowRange range : listLargeRanges(rows)) {
            InvertedLists.writeLists(range, origins, output);
        }
    }

    @Override
    @SuppressWarnings("restricted")
    public VectorIndex openSegment(Rows rows, MemorySegment mappedBody) {
        // The same memory and scope, but the class of a head's storage. With two classes, the compiler allocates the
        // slice of each scanned block.
        MemorySegment body = mappedBody.reinterpret(mappedBody.byteSize());
        Map<RowRange, InvertedLists> listsByRange = new HashMap<>();
        long offset = VectorStorage.computeBodyBytes(rows.getRowCount());
        for (RowRange range : listLargeRanges(rows)) {
            listsByRange.put(range, new InvertedLists(body.asSlice(offset), range.getRowCount()));
            offset += InvertedLists.computeSizeBytes(range.getRowCount());
        }
        return new VectorIndex(
                VectorStorage.wrapBody(body, rows.getRowCount()), /* sortedByCollection= */ true, listsByRange);
    }

    /** Every range of {@code minListRowCount} rows contains a multiple of that number. */
    private List<RowRange> listLargeRanges(Rows rows) {
        return IntStream.range(0, Math.ceilDiv(rows.getRowCount(), minListRowCount))
                .mapToObj(i -> rows.getRange(rows.getCollectionId(i * minListRowCount)))
                .filter(range -> range.getRowCount() >= minListRowCount)
                .distinct()
                .toList();
    }
}
