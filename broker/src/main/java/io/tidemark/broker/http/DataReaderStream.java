package io.tidemark.broker.http;

import io.helidon.common.buffers.BufferData;
import io.helidon.common.buffers.DataReader;
import java.io.InputStream;

/** A connection's input as a stream, which holds the bytes of one socket read. */
final class DataReaderStream extends InputStream {
    private final DataReader reader;
    private BufferData buffer = BufferData.empty();

    DataReaderStream(DataReader reader) {
        this.reader = reader;
    }

    @Override
    public int read() {
        return fillBuffer() ? buffer.read() & 0xFF : -1;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
        return fillBuffer() ? buffer.read(bytes, offset, length) : -1;
    }

    private boolean fillBuffer() {
        try {
            if (buffer.consumed()) {
                buffer = reader.readBuffer();
            }
            return true;
        } catch (DataReader.InsufficientDataAvailableException _) {
            return false;
        }
    }
}
