package io.tidemark.cli.bulk;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.MSBRadixSorter;

/** Rows of all partitions in the format of a {@link Chunk}, before they are sorted. Not thread-safe. */
final class ShuffleBuffer {
    private static final int INITIAL_BYTES = 1 << 12;

    private final int inputIndex;

    /** By partition: each row's offset in the high half, and its size in the low half. */
    private final LongArrayList[] extents;

    private ByteBuffer rows = ByteBuffer.allocate(INITIAL_BYTES);
    private ByteBuffer sorted = ByteBuffer.allocate(0);

    interface ChunkConsumer {
        /** @param content is valid only during the call */
        void acceptChunk(int partitionIndex, Chunk chunk, ByteBuffer content) throws IOException;
    }

    ShuffleBuffer(int inputIndex, int partitionCount) {
        this.inputIndex = inputIndex;
        extents = new LongArrayList[partitionCount];
        Arrays.setAll(extents, _ -> new LongArrayList(0));
    }

    int getSizeBytes() {
        return rows.position();
    }

    void addRow(int partitionIndex, long sequence, long commitTs, Operation operation) throws IOException {
        ByteString id = operation.getId();
        int messageBytes = operation.getSerializedSize();
        int sizeBytes = Short.BYTES + id.size() + 2 * Long.BYTES + messageBytes;
        int offset = rows.position();
        if (rows.remaining() < sizeBytes) {
            rows = ByteBuffer.wrap(Arrays.copyOf(rows.array(), (offset + sizeBytes) / 2 * 3))
                    .position(offset);
        }
        id.copyTo(rows.putShort((short) id.size()));
        rows.putLong(sequence).putLong(commitTs);
        operation.writeTo(CodedOutputStream.newInstance(rows.array(), rows.position(), messageBytes));
        rows.position(offset + sizeBytes);
        extents[partitionIndex].add(((long) offset << Integer.SIZE) | sizeBytes);
    }

    /** Passes on a chunk for each partition that has rows, and empties the buffer. */
    void drainChunks(ChunkConsumer consumer) throws IOException {
        for (int partitionIndex = 0; partitionIndex < extents.length; partitionIndex++) {
            long[] partitionExtents = extents[partitionIndex].toArray();
            extents[partitionIndex].clear();
            if (partitionExtents.length > 0) {
                sortById(partitionExtents);
                copyRows(partitionExtents);
                consumer.acceptChunk(
                        partitionIndex,
                        new Chunk(inputIndex, partitionExtents.length, sorted.limit(), Chunk.computeChecksum(sorted)),
                        sorted);
            }
        }
        rows.clear();
    }

    private void copyRows(long[] rowExtents) {
        int sizeBytes = Arrays.stream(rowExtents)
                .mapToInt(extent -> (int) extent + Integer.BYTES)
                .sum();
        sorted = ByteBuffer.wrap(ArrayUtil.growNoCopy(sorted.array(), sizeBytes), 0, sizeBytes);
        int tableOffset = sizeBytes - Integer.BYTES * rowExtents.length;
        for (long extent : rowExtents) {
            sorted.putInt(tableOffset, sorted.position())
                    .put(rows.array(), (int) (extent >> Integer.SIZE), (int) extent);
            tableOffset += Integer.BYTES;
        }
        sorted.rewind();
    }

    private void sortById(long[] rowExtents) {
        new MSBRadixSorter(Limits.MAX_ID_BYTES) {
            @Override
            protected int byteAt(int row, int index) {
                int offset = (int) (rowExtents[row] >> Integer.SIZE);
                return index < rows.getShort(offset) ? Byte.toUnsignedInt(rows.get(offset + Short.BYTES + index)) : -1;
            }

            @Override
            protected void swap(int first, int second) {
                long extent = rowExtents[first];
                rowExtents[first] = rowExtents[second];
                rowExtents[second] = extent;
            }
        }.sort(0, rowExtents.length);
    }
}
