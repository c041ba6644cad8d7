package io.tidemark.broker.http;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.helidon.webserver.http.ServerRequest;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.security.ApiKey;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.fanout.Deadline;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * What a handler may know about its request.
 *
 * @param pathParameter the path segment in place of the route's {@code *}, or the empty string
 * @param key the caller, which has passed the operation's {@link AccessPolicy}
 */
record Exchange(ServerRequest request, String pathParameter, ApiKey key, long arrivalNanos, Reservation memory) {
    /** The body, its parsed form and its serialized record are on the heap together. */
    private static final int BODY_MEMORY_FACTOR = 4;

    private static final int CHUNKED_PREFIX_BYTES = 16 << 10;
    private static final int CONTROLLER_TIMEOUT_MS = 5_000;
    private static final Pattern COLLECTION_NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}");

    static TidemarkException createPayloadFailure() {
        return new TidemarkException(
                ErrorCode.PAYLOAD_TOO_LARGE,
                "The request body exceeds the limit of " + Limits.MAX_REQUEST_BYTES + " bytes; split the request");
    }

    String getCollectionName() {
        if (!COLLECTION_NAME.matcher(pathParameter).matches()) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "A collection name must have 1 to 128 ASCII letters, digits, '_', '-' or '.', and must not start"
                            + " with '-' or '.', but is '" + pathParameter + "'");
        }
        return pathParameter;
    }

    Deadline createDeadline(int timeoutMs) {
        return new Deadline(arrivalNanos, timeoutMs);
    }

    /** Returns the deadline of a request that has no {@code timeout_ms}. */
    Deadline createDefaultDeadline() {
        return createDeadline(CONTROLLER_TIMEOUT_MS);
    }

    OptionalLong getIntegerParameter(String name, long minimum, long maximum) {
        if (!request.query().contains(name)) {
            return OptionalLong.empty();
        }
        List<String> values = request.query().all(name);
        Long value = values.size() == 1 ? Longs.tryParse(values.getFirst()) : null;
        if (value == null || value < minimum || value > maximum) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "Parameter '" + name + "' must be one integer from " + minimum + " to " + maximum + ", but is "
                            + values);
        }
        return OptionalLong.of(value);
    }

    /** Reserves memory before it reads, and reads nothing if the declared length is over the limit. */
    byte[] readBody() {
        OptionalLong declaredLength = request.headers().contentLength();
        if (declaredLength.orElse(0) > Limits.MAX_REQUEST_BYTES) {
            throw createPayloadFailure();
        }
        if (!request.content().hasEntity()) {
            return new byte[0];
        }
        memory.reserveBytes(BODY_MEMORY_FACTOR * declaredLength.orElse(CHUNKED_PREFIX_BYTES));
        try (InputStream input = request.content().inputStream()) {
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
        byte[] prefix = input.readNBytes(CHUNKED_PREFIX_BYTES);
        if (prefix.length < CHUNKED_PREFIX_BYTES) {
            return prefix;
        }
        // One reservation for the largest body: requests that grew theirs in steps could block each other.
        memory.reserveBytes((long) BODY_MEMORY_FACTOR * Limits.MAX_REQUEST_BYTES);
        byte[] rest = input.readNBytes(Limits.MAX_REQUEST_BYTES - prefix.length);
        if (input.read() >= 0) {
            ByteStreams.exhaust(input);
            throw createPayloadFailure();
        }
        return Bytes.concat(prefix, rest);
    }
}
