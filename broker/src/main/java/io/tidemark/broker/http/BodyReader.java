package io.tidemark.broker.http;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.OptionalLong;

/** Reads the body of an HTTP request within the size limit and the memory budget. */
record BodyReader(RequestBody body, Reservation memory) {
    /** The body, its parsed form and its serialized record are on the heap together. */
    static final int BODY_MEMORY_FACTOR = 4;

    private static final int CHUNKED_PREFIX_BYTES = 16 << 10;
    /** Few steps, because bodies that have filled the memory together can only grow one at a time. */
    private static final int CHUNKED_GROWTH_FACTOR = 16;

    static TidemarkException createPayloadFailure() {
        return new TidemarkException(
                ErrorCode.PAYLOAD_TOO_LARGE,
                "The request body exceeds the limit of " + Limits.MAX_REQUEST_BYTES + " bytes; split the request");
    }

    /** Reserves memory before it reads, and reads nothing if the declared length is over the limit. */
    byte[] readBody() {
        OptionalLong declaredLength = body.getDeclaredLength();
        if (declaredLength.orElse(0) > Limits.MAX_REQUEST_BYTES) {
            throw createPayloadFailure();
        }
        if (body.isConsumed()) {
            return new byte[0];
        }
        memory.reserveBytes(BODY_MEMORY_FACTOR * declaredLength.orElse(CHUNKED_PREFIX_BYTES));
        try (InputStream input = ClientConnection.CURRENT.get().monitorInput(body)) {
            return declaredLength.isPresent()
                    ? readDeclaredBody(input, (int) declaredLength.getAsLong())
                    : readChunkedBody(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] readDeclaredBody(InputStream input, int length) throws IOException {
        byte[] body = new byte[length];
        ByteStreams.readFully(input, body);
        return body;
    }

    private byte[] readChunkedBody(InputStream input) throws IOException {
        int maxLength = CHUNKED_PREFIX_BYTES;
        byte[] content = input.readNBytes(maxLength);
        while (content.length == maxLength && maxLength < Limits.MAX_REQUEST_BYTES) {
            maxLength = Math.min(CHUNKED_GROWTH_FACTOR * maxLength, Limits.MAX_REQUEST_BYTES);
            memory.reserveBytes((long) BODY_MEMORY_FACTOR * (maxLength - content.length));
            content = Bytes.concat(content, input.readNBytes(maxLength - content.length));
        }
        if (input.read() >= 0) {
            throw createPayloadFailure();
        }
        memory.releaseBytes((long) BODY_MEMORY_FACTOR * (maxLength - content.length));
        return content;
    }
}
