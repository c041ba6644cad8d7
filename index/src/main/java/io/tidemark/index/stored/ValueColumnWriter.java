package io.tidemark.index.stored;

import io.tidemark.index.io.NativeLongList;
import io.tidemark.index.io.PackedColumn;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** Writes one {@link ValueColumn}. Its memory for each row is native. */
final class ValueColumnWriter {
    /** At most one row in this many is in the dictionary. */
    private static final int MIN_SAMPLE_INTERVAL = 32;

    private static final int MAX_SAMPLE_COUNT = 128;

    /** A copied input keeps its dictionaries, so each must serve at least this fraction of the rows. */
    private static final int MAX_COPIED_DICTIONARY_COUNT = 12;

    /** A smaller input has a short dictionary, or one that is a large part of its size. */
    private static final int MIN_COPIED_BYTES = 512 << 10;

    private static final int COPY_CHUNK_BYTES = 64 << 10;

    private final MergedValues values;
    private final Compression compression;
    private final IndexOutput output;
    private final long start;
    private final NativeLongList locations;
    private final NativeLongList sizes;
    private final NativeLongList blockStarts;
    private final NativeLongList blockDictionaryStarts;

    /** By input, the index here of its first block; -1 unless its blocks are copied. */
    private final int[] firstCopiedBlocks;

    private final BytesRefBuilder value = new BytesRefBuilder();
    private final BytesRefBuilder compressed = new BytesRefBuilder();

    /** The dictionary, then the values of the unfinished block. */
    private final BytesRefBuilder window = new BytesRefBuilder();

    private @Nullable Lz4Encoder encoder;
    private long dictionaryCount;
    private long dictionaryStart;
    private int dictionaryBytes;

    ValueColumnWriter(MergedValues values, Compression compression, IndexOutput output, Arena arena) {
        this.values = values;
        this.compression = compression;
        this.output = output;
        start = output.getFilePointer();
        locations = new NativeLongList(arena);
        sizes = new NativeLongList(arena);
        blockStarts = new NativeLongList(arena);
        blockDictionaryStarts = new NativeLongList(arena);
        firstCopiedBlocks = new int[values.inputs().size()];
        Arrays.fill(firstCopiedBlocks, -1);
    }

    void writeColumn() throws IOException {
        if (compression != Compression.NONE) {
            copyWholeInputs();
            writeDictionary();
        }
        for (int row = 0; row < values.rowCount(); row++) {
            appendRow(row);
        }
        finishBlock();
        List<Long> trailer = new ArrayList<>();
        for (NativeLongList column : List.of(locations, sizes, blockStarts, blockDictionaryStarts)) {
            trailer.add(getPosition());
            PackedColumn.writeColumn(column.size(), column::get, /* isAscending= */ !column.equals(sizes), output);
        }
        trailer.add(dictionaryCount);
        for (long field : trailer) {
            output.writeLong(field);
        }
    }

    /** An input that loses a row is compressed again, because its blocks and its dictionary can hold that row's value. */
    private void copyWholeInputs() throws IOException {
        int[] retainedCounts = new int[firstCopiedBlocks.length];
        for (int row = 0; row < values.rowCount(); row++) {
            retainedCounts[values.getInput(row)]++;
        }
        for (int input = 0; input < retainedCounts.length; input++) {
            if (values.inputs().get(input) instanceof ValueColumn.SequentialReader(ValueColumn column, var _)
                    && retainedCounts[input] == column.locations.size()
                    && column.dictionaryCount > 0
                    && column.data.byteSize() >= MIN_COPIED_BYTES
                    && column.dictionaryCount * values.rowCount()
                            <= (long) MAX_COPIED_DICTIONARY_COUNT * retainedCounts[input]) {
                firstCopiedBlocks[input] = blockStarts.size();
                copyBlocks(column);
            }
        }
    }

    private void copyBlocks(ValueColumn column) throws IOException {
        for (int block = 0; block < column.blockStarts.size(); block++) {
            blockStarts.add(getPosition() + column.blockStarts.getLong(block));
            blockDictionaryStarts.add(getPosition() + column.blockDictionaryStarts.getLong(block));
        }
        for (long offset = 0; offset < column.data.byteSize(); offset += COPY_CHUNK_BYTES) {
            int length = (int) Math.min(COPY_CHUNK_BYTES, column.data.byteSize() - offset);
            value.growNoCopy(length);
            column.copyData(offset, value.bytes(), length);
            output.writeBytes(value.bytes(), length);
        }
        dictionaryCount += column.dictionaryCount;
    }

    private void writeDictionary() throws IOException {
        int sampleCount = Math.min(MAX_SAMPLE_COUNT, values.rowCount() / MIN_SAMPLE_INTERVAL);
        for (int sample = 0; sample < sampleCount && window.length() < compression.maxDictionaryBytes; sample++) {
            int row = (int) ((long) sample * values.rowCount() / sampleCount);
            if (firstCopiedBlocks[values.getInput(row)] < 0) {
                values.copyValue(row, value);
                int limitBytes = Math.min(compression.blockBytes / 4, compression.maxDictionaryBytes - window.length());
                window.append(value.bytes(), 0, Math.min(limitBytes, value.length()));
            }
        }
        dictionaryCount++;
        dictionaryStart = getPosition();
        dictionaryBytes = window.length();
        output.writeShort((short) dictionaryBytes);
        output.writeBytes(window.bytes(), dictionaryBytes);
    }

    private void appendRow(int row) throws IOException {
        int input = values.getInput(row);
        if (firstCopiedBlocks[input] >= 0
                && values.inputs().get(input) instanceof ValueColumn.SequentialReader(ValueColumn column, var _)) {
            int inputRow = values.getInputRow(row);
            locations.add(
                    ((long) firstCopiedBlocks[input] << ValueColumn.OFFSET_BITS) + column.locations.getLong(inputRow));
            sizes.add(column.getSizeBytes(inputRow));
            return;
        }
        values.copyValue(row, value);
        sizes.add(value.length());
        if (compression == Compression.NONE) {
            locations.add(getPosition());
            output.writeBytes(value.bytes(), value.length());
            return;
        }
        if (value.length() >= compression.blockBytes) {
            // A read of the previous value would copy this one too.
            finishBlock();
        }
        locations.add(((long) blockStarts.size() << ValueColumn.OFFSET_BITS) + window.length() - dictionaryBytes);
        window.append(value);
        if (window.length() - dictionaryBytes >= compression.blockBytes) {
            finishBlock();
        }
    }

    private void finishBlock() throws IOException {
        int blockBytes = window.length() - dictionaryBytes;
        if (blockBytes == 0) {
            return;
        }
        if (encoder == null) {
            encoder = new Lz4Encoder(window.bytes(), dictionaryBytes);
        }
        window.grow(window.length() + Lz4Decoder.PADDING_BYTES);
        compressed.growNoCopy(Lz4Encoder.computeOutputCapacity(blockBytes));
        int compressedBytes = encoder.compressBlock(window.bytes(), window.length(), compressed.bytes());
        blockStarts.add(getPosition());
        blockDictionaryStarts.add(dictionaryStart);
        output.writeInt(compressedBytes);
        output.writeInt(blockBytes);
        output.writeBytes(compressed.bytes(), compressedBytes);
        window.setLength(dictionaryBytes);
    }

    private long getPosition() {
        return output.getFilePointer() - start;
    }
}
