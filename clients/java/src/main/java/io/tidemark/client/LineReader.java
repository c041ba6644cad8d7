package io.tidemark.client;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Splits a stream at line feeds without decoding it, and returns each line as soon as it has arrived. */
final class LineReader {
    private final InputStream input;
    private byte[] buffer = new byte[32 << 10];
    private int start;
    private int end;

    LineReader(InputStream input) {
        this.input = input;
    }

    /** @throws EOFException if the stream ends before the next line feed */
    byte[] readLine() throws IOException {
        int searchedCount = 0;
        while (true) {
            for (int index = start + searchedCount; index < end; index++) {
                if (buffer[index] == '\n') {
                    byte[] line = Arrays.copyOfRange(buffer, start, index);
                    start = index + 1;
                    return line;
                }
            }
            searchedCount = end - start;
            fillBuffer();
        }
    }

    private void fillBuffer() throws IOException {
        System.arraycopy(buffer, start, buffer, 0, end - start);
        end -= start;
        start = 0;
        if (end == buffer.length) {
            buffer = Arrays.copyOf(buffer, 2 * end);
        }
        int byteCount = input.read(buffer, end, buffer.length - end);
        if (byteCount < 0) {
            throw new EOFException("the response ended early");
        }
        end += byteCount;
    }
}
