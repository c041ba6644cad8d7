package io.tidemark.index.stored;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.io.BytePool;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.work.WorkMeter;
import java.util.Arrays;

/** The text and the vectors of a head. */
final class HeadText implements IndexComponent.Head<StoredText>, StoredText {
    private final BytePool values = new BytePool();
    /** For each row, the handles of its text and its vector. */
    private volatile long[] handles = new long[16];

    private int handleCount;

    @Override
    public void appendRow(long collectionId, Operation upsert) {
        if (handleCount == handles.length) {
            handles = Arrays.copyOf(handles, 2 * handleCount);
        }
        long[] current = handles;
        current[handleCount++] = values.appendValue(upsert.getText());
        current[handleCount++] = values.appendValue(upsert.getVector());
    }

    @Override
    public StoredText getIndex() {
        return this;
    }

    @Override
    public ByteString getText(int row) {
        return WorkMeter.recordValue(values.getValue(handles[2 * row]));
    }

    @Override
    public ValueReader getTexts() {
        return (row, destination) -> values.copyValue(handles[2 * row], destination);
    }

    @Override
    public ByteString getVector(int row) {
        return values.getValue(handles[2 * row + 1]);
    }

    @Override
    public ValueReader getVectors() {
        return (row, destination) -> values.copyValue(handles[2 * row + 1], destination);
    }

    @Override
    public int getSizeBytes(int row) {
        return BytePool.getLength(handles[2 * row]) + BytePool.getLength(handles[2 * row + 1]);
    }
}
