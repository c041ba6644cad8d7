package io.tidemark.broker.http;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.json.JsonBody;
import java.io.ByteArrayOutputStream;

/** Holds one response of a batch, so that it can be refused for its size before any of it is sent. */
final class LimitedResponseBuffer extends ByteArrayOutputStream {
    private final int maxBytes;

    private LimitedResponseBuffer(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Throws {@code payload_too_large} as soon as the body exceeds {@code maxBytes}. */
    static LimitedResponseBuffer encodeBody(JsonBody body, int maxBytes) {
        LimitedResponseBuffer buffer = new LimitedResponseBuffer(maxBytes);
        body.writeObject(buffer);
        return buffer;
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (length > maxBytes - count) {
            throw new TidemarkException(
                    ErrorCode.PAYLOAD_TOO_LARGE,
                    "The response exceeds max_response_bytes " + maxBytes + "; send the request alone");
        }
        super.write(bytes, offset, length);
    }
}
