package io.tidemark.broker.http;

import com.google.common.base.Suppliers;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.handler.codec.DateFormatter;
import io.grpc.netty.shaded.io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.grpc.netty.shaded.io.netty.handler.codec.http.DefaultHttpContent;
import io.grpc.netty.shaded.io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.grpc.netty.shaded.io.netty.handler.codec.http.DefaultHttpResponse;
import io.grpc.netty.shaded.io.netty.handler.codec.http.DefaultLastHttpContent;
import io.grpc.netty.shaded.io.netty.handler.codec.http.EmptyHttpHeaders;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpContent;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpHeaderValues;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpHeaders;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpHeadersFactory;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpResponse;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpResponseStatus;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpVersion;
import io.grpc.netty.shaded.io.netty.util.AsciiString;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.function.Supplier;

/**
 * One response. A small body leaves in one write with a Content-Length, and a large one in chunks, so that it is not held twice.
 * A body is never presented as complete without {@link #takeLastPart}. Confined to the request's thread.
 */
final class ResponseStream extends OutputStream {
    /** Also bounds one socket write, so that the progress of a large response is visible. */
    private static final int MAX_BUFFER_BYTES = 64 << 10;

    private static final byte[] NO_BYTES = {};

    // Netty's constants are in lower case, and simple clients compare these names exactly.
    private static final AsciiString CONTENT_LENGTH = AsciiString.cached("Content-Length");
    private static final AsciiString CONTENT_TYPE = AsciiString.cached("Content-Type");
    private static final AsciiString CACHE_CONTROL = AsciiString.cached("Cache-Control");
    private static final AsciiString DATE = AsciiString.cached("Date");

    /** No header of a response has text of its request. */
    private static final HttpHeadersFactory HEADERS_FACTORY =
            DefaultHttpHeadersFactory.headersFactory().withValidation(false);

    private static final Supplier<AsciiString> CURRENT_DATE = Suppliers.memoizeWithExpiration(
            () -> new AsciiString(DateFormatter.format(Date.from(Instant.now()))), Duration.ofMillis(100));

    private final ClientConnection connection;
    private final HttpHeaders headers = HEADERS_FACTORY.newHeaders();
    private HttpResponseStatus status = HttpResponseStatus.OK;
    private byte[] buffer = NO_BYTES;
    private int size;
    private boolean isHeadSent;
    private boolean omitsBody;
    private boolean closesConnection;

    ResponseStream(ClientConnection connection) {
        this.connection = connection;
    }

    void setStatus(int code) {
        status = HttpResponseStatus.valueOf(code);
    }

    void setContentType(CharSequence type) {
        headers.add(CONTENT_TYPE, type);
    }

    void addHeader(CharSequence name, CharSequence value) {
        headers.add(name, value);
    }

    /** Drops all bytes that are written, as a response to {@code HEAD} must. */
    void omitBody() {
        omitsBody = true;
        // No body tells this response from a proxy's own.
        addHeader("Tidemark-Broker", "true");
    }

    void closeConnectionAfterwards() {
        closesConnection = true;
    }

    boolean closesConnection() {
        return closesConnection;
    }

    /** Discards the headers and the body, or throws if the client may have received them. */
    void resetResponse(Throwable cause) throws IOException {
        if (isHeadSent) {
            throw new IOException("The response failed after it began", cause);
        }
        headers.clear();
        size = 0;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int writtenBytes = 0; writtenBytes < length && !omitsBody; ) {
            if (size == MAX_BUFFER_BYTES) {
                flush();
            }
            int byteCount = Math.min(length - writtenBytes, MAX_BUFFER_BYTES - size);
            if (size + byteCount > buffer.length) {
                buffer = Arrays.copyOf(buffer, Math.clamp(2L * size, size + byteCount, MAX_BUFFER_BYTES));
            }
            System.arraycopy(bytes, offset + writtenBytes, buffer, size, byteCount);
            size += byteCount;
            writtenBytes += byteCount;
        }
    }

    /** Sends the buffer as a chunk, and blocks until the socket has accepted it. */
    @Override
    public void flush() throws IOException {
        HttpResponse head = null;
        if (!isHeadSent) {
            addHeader("Transfer-Encoding", HttpHeaderValues.CHUNKED);
            head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, completeHeaders());
        }
        connection.sendChunk(head, new DefaultHttpContent(Unpooled.wrappedBuffer(buffer, 0, size)));
        size = 0;
    }

    /** Returns the message that completes the response. */
    HttpContent takeLastPart() {
        ByteBuf content = Unpooled.wrappedBuffer(buffer, 0, size);
        if (isHeadSent) {
            return new DefaultLastHttpContent(content, EmptyHttpHeaders.INSTANCE);
        }
        headers.addInt(CONTENT_LENGTH, size);
        return new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, status, content, completeHeaders(), EmptyHttpHeaders.INSTANCE);
    }

    private HttpHeaders completeHeaders() {
        isHeadSent = true;
        // A slow request may be the only one on which its client can learn of the stop.
        if (connection.isDraining()) {
            closesConnection = true;
            // Unlike "Connection: close", it tells a client not to open another connection.
            addHeader("Tidemark-Stopping", "true");
        }
        if (closesConnection) {
            addHeader("Connection", HttpHeaderValues.CLOSE);
        }
        if (!headers.contains(CACHE_CONTROL)) {
            // A cache may otherwise give a GET's response, or a 404 or 410, a lifetime of its own choice.
            headers.add(CACHE_CONTROL, HttpHeaderValues.NO_STORE);
        }
        return headers.add(DATE, CURRENT_DATE.get());
    }
}
