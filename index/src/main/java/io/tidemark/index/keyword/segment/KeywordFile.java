package io.tidemark.index.keyword.segment;

import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.io.NativeLongList;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.index.spi.IndexComponent.Input;
import io.tidemark.index.spi.Rows;
import io.tidemark.text.UnicodeVersion;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.store.IndexOutput;
import org.jspecify.annotations.Nullable;

/**
 * The body of a keyword file: the blocks in row order, then a little-endian trailer. A block is opened on first use, so a segment
 * with thousands of collections costs little for those that get no query.
 *
 * <pre>
 * blocks     (int first source row, long offset of the block's footer)[blockCount]
 * int        blockCount
 * int, int   the major and minor Unicode version of the tokens
 * long       the seed of the term hash
 * </pre>
 */
public final class KeywordFile {
    private static final int FIXED_TRAILER_BYTES = 3 * Integer.BYTES + Long.BYTES;
    private static final int BLOCK_ENTRY_BYTES = Integer.BYTES + Long.BYTES;

    private final Rows rows;
    private final MemorySegment body;
    private final MemoryReader memoryReader;
    private final long hashSeed;
    private final long entriesOffset;
    private final int[] startRows;
    private final AtomicReferenceArray<@Nullable SegmentBlock> blocks;

    /** The blocks of one head or segment. */
    @FunctionalInterface
    public interface BlockSource {
        List<? extends Block> listBlocks(long collectionId);
    }

    public KeywordFile(Rows rows, MemorySegment body) throws IOException {
        this.rows = rows;
        this.body = body;
        memoryReader = MemoryReader.forMemory(body);
        MemorySegment trailer = body.asSlice(body.byteSize() - FIXED_TRAILER_BYTES);
        int blockCount = Objects.checkIndex(memoryReader.readIntAtIndex(trailer, 0), rows.getRowCount() + 1);
        new UnicodeVersion(memoryReader.readIntAtIndex(trailer, 1), memoryReader.readIntAtIndex(trailer, 2))
                .checkCurrent();
        hashSeed = memoryReader.readLong(trailer, 3 * Integer.BYTES);
        entriesOffset = body.byteSize() - FIXED_TRAILER_BYTES - (long) BLOCK_ENTRY_BYTES * blockCount;
        startRows = new int[blockCount];
        Arrays.setAll(startRows, index -> memoryReader.readInt(body, entriesOffset + (long) BLOCK_ENTRY_BYTES * index));
        blocks = new AtomicReferenceArray<>(blockCount);
    }

    /** Writes the body for a new segment's {@code rows}, each of which one of the {@code inputs} has. */
    public static void writeFile(Rows rows, List<Input<BlockSource>> inputs, IndexOutput output) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            BlockWriter writer = new BlockWriter(rows.getRowCount(), output);
            NativeLongList entries = new NativeLongList(arena);
            for (int startRow = 0; startRow < rows.getRowCount(); ) {
                long collectionId = rows.getCollectionId(startRow);
                List<Input<Block>> inputBlocks = new ArrayList<>();
                for (Input<BlockSource> input : inputs) {
                    for (Block block : input.index().listBlocks(collectionId)) {
                        inputBlocks.add(new Input<>(block, input.rowMap()));
                    }
                }
                RowRange range = rows.getRange(collectionId);
                entries.add(startRow);
                entries.add(writer.writeBlock(range, inputBlocks));
                startRow = range.endRow();
            }
            for (int index = 0; index < entries.size(); index += 2) {
                output.writeInt((int) entries.get(index));
                output.writeLong(entries.get(index + 1));
            }
            output.writeInt(entries.size() / 2);
        }
        output.writeInt(UnicodeVersion.CURRENT.major());
        output.writeInt(UnicodeVersion.CURRENT.minor());
        output.writeLong(TermBatch.PROCESS_HASH_SEED);
    }

    /** Returns the ids of the collections that have at least {@code minRowCount} rows. */
    public LongStream streamCollectionIds(int minRowCount) {
        return IntStream.range(0, startRows.length)
                .filter(index ->
                        (index + 1 < startRows.length ? startRows[index + 1] : rows.getRowCount()) - startRows[index]
                                >= minRowCount)
                .mapToLong(index -> rows.getCollectionId(startRows[index]));
    }

    /** Returns null if the segment has no row of the collection. */
    public @Nullable SegmentBlock findBlock(long collectionId) {
        RowRange range = rows.getRange(collectionId);
        if (range.getRowCount() == 0) {
            return null;
        }
        int index = Arrays.binarySearch(startRows, range.startRow());
        if (blocks.get(index) == null) {
            long footerOffset =
                    memoryReader.readLong(body, entriesOffset + (long) BLOCK_ENTRY_BYTES * index + Integer.BYTES);
            blocks.compareAndSet(
                    index,
                    null,
                    new SegmentBlock(rows, range, body, BlockFooter.readFooter(body, footerOffset), hashSeed));
        }
        return blocks.get(index);
    }
}
