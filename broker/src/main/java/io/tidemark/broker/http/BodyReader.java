package io.tidemark.broker.http;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.LongPredicate;

/**
 * Reads the body of an HTTP request within the size limit and the memory budget.
 *
 * @param prefix what {@link #readPrefix} has already taken from {@code body}
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record BodyReader(RequestBody body, byte[] prefix, Reservation memory) {
    /** The body, its parsed form and its serialized record are on the heap together. */
    static final int BODY_MEMORY_FACTOR = 4;

    /** Enough for the first line of a batch with the longest collection name. */
    private static final int PREFIX_BYTES = 256;

    private static final int CHUNKED_PREFIX_BYTES = 16 << 10;
    /** Few steps, because bodies that have filled the memory together can only grow one at a time. */
    private static final int CHUNKED_GROWTH_FACTOR = 16;

    static TidemarkException createPayloadFailure() {
        return new TidemarkException(
                ErrorCode.PAYLOAD_TOO_LARGE,
                "The request body exceeds the limit of " + Limits.MAX_REQUEST_BYTES + " bytes; split the request");
    }

    /** Reads too few bytes to need a reservation. */
    static byte[] readPrefix(RequestBody body) {
        checkDeclaredLength(body);
        try {
            return body.readNBytes(PREFIX_BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void checkDeclaredLength(RequestBody body) {
        if (body.getDeclaredLength().orElse(0) > Limits.MAX_REQUEST_BYTES) {
            throw createPayloadFailure();
        }
    }

    /** Reserves memory before it reads, and reads nothing if the declared length is over the limit. */
    byte[] readBody() {
        return readWhileReserved(sizeBytes -> {
            memory.reserveBytes(sizeBytes);
            return true;
        });
    }

    /** {@code reserver} adds to {@link #memory}. Once it returns false instead, the result is only the bytes so far. */
    byte[] readWhileReserved(LongPredicate reserver) {
        OptionalLong declaredLength = body.getDeclaredLength();
        checkDeclaredLength(body);
        if (body.isConsumed()) {
            memory.reserveBytes((long) BODY_MEMORY_FACTOR * prefix.length);
            return prefix;
        }
        if (!reserver.test(BODY_MEMORY_FACTOR * declaredLength.orElse(CHUNKED_PREFIX_BYTES))) {
            return prefix;
        }
        try {
            return declaredLength.isPresent()
                    ? readDeclaredBody((int) declaredLength.getAsLong())
                    : readChunkedBody(new SequenceInputStream(new ByteArrayInputStream(prefix), body), reserver);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] readDeclaredBody(int length) throws IOException {
        byte[] content = Arrays.copyOf(prefix, length);
        ByteStreams.readFully(body, content, prefix.length, length - prefix.length);
        return content;
    }

    private byte[] readChunkedBody(InputStream input, LongPredicate reserver) throws IOException {
        int maxLength = CHUNKED_PREFIX_BYTES;
        byte[] content = input.readNBytes(maxLength);
        while (content.length == maxLength && maxLength < Limits.MAX_REQUEST_BYTES) {
            maxLength = Math.min(CHUNKED_GROWTH_FACTOR * maxLength, Limits.MAX_REQUEST_BYTES);
            if (!reserver.test((long) BODY_MEMORY_FACTOR * (maxLength - content.length))) {
                return content;
            }
            content = Bytes.concat(content, input.readNBytes(maxLength - content.length));
        }
        if (input.read() >= 0) {
            throw createPayloadFailure();
        }
        memory.releaseBytes((long) BODY_MEMORY_FACTOR * (maxLength - content.length));
        return content;
    }
}
