package io.tidemark.broker.http;

import io.helidon.webserver.http.ServerResponse;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Sends a small body in one write with a Content-Length, and streams a large one so that it is not held twice. */
final class ResponseStream extends OutputStream {
    private static final int MAX_BUFFER_BYTES = 64 << 10;

    private final ServerResponse response;
    private byte[] buffer = new byte[0];
    private int size;
    private @Nullable OutputStream chunkedOutput;

    ResponseStream(ServerResponse response) {
        this.response = response;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (chunkedOutput == null && size + length > MAX_BUFFER_BYTES) {
            // Each write is a system call and a TCP segment, and the JSON generator's writes are small.
            chunkedOutput = new BufferedOutputStream(
                    ClientConnection.CURRENT.get().monitorOutput(response.outputStream()), MAX_BUFFER_BYTES);
            chunkedOutput.write(buffer, 0, size);
            buffer = new byte[0];
        }
        if (chunkedOutput != null) {
            chunkedOutput.write(bytes, offset, length);
            return;
        }
        if (size + length > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(size + length, 2 * size));
        }
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
    }

    /** Completes the response. Without this call, a failed body is never presented as complete. */
    void finishResponse() throws IOException {
        if (chunkedOutput != null) {
            chunkedOutput.close();
        } else {
            sendBytes(response, buffer, size);
        }
    }

    static void sendBytes(ServerResponse response, byte[] body) {
        sendBytes(response, body, body.length);
    }

    private static void sendBytes(ServerResponse response, byte[] bytes, int length) {
        try {
            ClientConnection.CURRENT.get().runTransfer(() -> {
                response.send(bytes, 0, length);
                return length;
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
