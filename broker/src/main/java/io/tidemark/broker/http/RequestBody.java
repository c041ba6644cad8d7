package io.tidemark.broker.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Ascii;
import io.helidon.common.buffers.BufferData;
import io.helidon.common.buffers.DataWriter;
import io.helidon.http.HeaderNames;
import io.helidon.http.HeaderValues;
import io.helidon.http.Headers;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The body of one request (RFC 9112, sections 6 and 7). It buffers no more than one line of the chunk framing. */
final class RequestBody extends InputStream {
    /** A refused body up to this size is discarded, so that its sender can read the error instead of a reset. */
    private static final long MAX_DISCARDED_BYTES = 1L << 30;

    private static final int MAX_LINE_BYTES = 4_096;
    private static final int MAX_TRAILER_COUNT = 100;
    private static final Pattern CHUNK_SIZE_LINE = Pattern.compile("0{0,16}(\\p{XDigit}{1,15})[ \t]*+(;.*)?");
    private static final byte[] CONTINUE_RESPONSE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);

    private final InputStream input;
    private final DataWriter output;
    private OptionalLong declaredLength = OptionalLong.empty();
    private @Nullable TidemarkException framingFailure;
    private boolean isContinuePending;
    private boolean hasMoreChunks;
    private long announcedBytes;
    private long remainingBytes;

    RequestBody(Headers headers, InputStream input, DataWriter output) {
        this.input = input;
        this.output = output;
        try {
            declaredLength = parseLength(headers);
            hasMoreChunks = declaredLength.isEmpty();
            announceBytes(declaredLength.orElse(0));
            isContinuePending = !isConsumed() && headers.containsToken(HeaderValues.EXPECT_100);
        } catch (TidemarkException e) {
            framingFailure = e;
        }
    }

    private static OptionalLong parseLength(Headers headers) {
        OptionalLong length = OptionalLong.empty();
        if (headers.contains(HeaderNames.TRANSFER_ENCODING)) {
            String encoding = String.join(",", headers.all(HeaderNames.TRANSFER_ENCODING, List::of));
            if (!Ascii.equalsIgnoreCase(encoding.strip(), "chunked") || headers.contains(HeaderNames.CONTENT_LENGTH)) {
                throw createFailure("send either Content-Length or 'Transfer-Encoding: chunked'");
            }
        } else {
            try {
                length = OptionalLong.of(headers.contentLength().orElse(0));
            } catch (IllegalArgumentException e) {
                throw createFailure("Content-Length must be one number of bytes");
            }
        }
        if (length.orElse(1) > 0
                && !headers.all(HeaderNames.CONTENT_ENCODING, List::of).stream()
                        .allMatch(encoding -> Ascii.equalsIgnoreCase(encoding.strip(), "identity"))) {
            throw createFailure("send the body without a Content-Encoding");
        }
        return length;
    }

    private static TidemarkException createFailure(String problem) {
        return new TidemarkException(ErrorCode.INVALID_REQUEST, "Malformed HTTP request: " + problem);
    }

    /** Throws if the end of the body cannot be found. */
    void checkFraming() {
        if (framingFailure != null) {
            throw framingFailure;
        }
    }

    /** Returns nothing for a chunked body. */
    OptionalLong getDeclaredLength() {
        return declaredLength;
    }

    boolean isConsumed() {
        return remainingBytes == 0 && !hasMoreChunks;
    }

    /** A client that was not sent its 100 Continue may or may not send the body. */
    boolean isDiscardable() {
        return framingFailure == null && !isContinuePending;
    }

    @Override
    public int read() throws IOException {
        byte[] bytes = readNBytes(1);
        return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        checkFraming();
        if (length == 0) {
            return 0;
        }
        if (isContinuePending) {
            isContinuePending = false;
            output.writeNow(BufferData.create(CONTINUE_RESPONSE));
        }
        if (remainingBytes == 0 && hasMoreChunks) {
            try {
                startChunk();
            } catch (TidemarkException e) {
                framingFailure = e;
                throw e;
            }
        }
        if (remainingBytes == 0) {
            return -1;
        }
        int byteCount = requireInput(input.read(bytes, offset, (int) Math.min(length, remainingBytes)));
        remainingBytes -= byteCount;
        return byteCount;
    }

    private void startChunk() throws IOException {
        if (announcedBytes > 0 && !readLine().isEmpty()) {
            throw createFailure("a chunk is longer than its size");
        }
        Matcher sizeLine = CHUNK_SIZE_LINE.matcher(readLine());
        if (!sizeLine.matches()) {
            throw createFailure("a chunk must start with its size in at most 15 hexadecimal digits");
        }
        announceBytes(Long.parseLong(sizeLine.group(1), 16));
        if (remainingBytes == 0) {
            for (int trailerCount = 0; !readLine().isEmpty(); trailerCount++) {
                if (trailerCount == MAX_TRAILER_COUNT) {
                    throw createFailure("the body has over " + MAX_TRAILER_COUNT + " trailers");
                }
            }
            hasMoreChunks = false;
        }
    }

    private void announceBytes(long byteCount) {
        remainingBytes = byteCount;
        announcedBytes += byteCount;
        if (announcedBytes > MAX_DISCARDED_BYTES) {
            throw BodyReader.createPayloadFailure();
        }
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        int next = requireInput(input.read());
        while (next != '\r' && next != '\n' && line.length() < MAX_LINE_BYTES) {
            line.append((char) next);
            next = requireInput(input.read());
        }
        if (next != '\r' || requireInput(input.read()) != '\n') {
            throw createFailure("a line of the chunk framing must end with CRLF within " + MAX_LINE_BYTES + " bytes");
        }
        return line.toString();
    }

    private static int requireInput(int readResult) throws EOFException {
        if (readResult < 0) {
            throw new EOFException("The connection ended inside a request body");
        }
        return readResult;
    }
}
