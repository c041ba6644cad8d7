package io.tidemark.broker.http;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import io.helidon.common.buffers.BufferData;
import io.helidon.common.buffers.DataReader;
import io.helidon.common.socket.SocketWriterException;
import io.helidon.http.DirectHandler.EventType;
import io.helidon.http.HeaderNames;
import io.helidon.http.HeaderValues;
import io.helidon.http.Headers;
import io.helidon.http.RequestException;
import io.helidon.http.Status;
import io.helidon.http.WritableHeaders;
import io.helidon.webserver.ConnectionContext;
import io.helidon.webserver.http1.Http1Config;
import io.helidon.webserver.http1.Http1ConnectionListener;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.json.Responses;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Splits a connection's input into requests. Helidon gets only their bounded heads, because it buffers chunks and their
 * size lines without a bound, also after a refusal. See journal/bugs/chunked-body-exhausts-broker.md.
 */
final class RequestFramer {
    static final int MAX_HEADER_BYTES = 16 << 10;
    /** A parsed header takes far more heap than its line. */
    static final int MAX_HEADER_COUNT = 128;

    static final int MAX_REQUEST_LINE_BYTES = 4 << 10;
    static final Http1Config HTTP_CONFIGURATION = Http1Config.builder()
            .maxPrologueLength(MAX_REQUEST_LINE_BYTES)
            .maxHeadersSize(MAX_HEADER_BYTES)
            .addReceiveListener(new Http1ConnectionListener() {
                @Override
                public void headers(ConnectionContext context, Headers headers) {
                    ClientConnection.CURRENT.get().getFramer().startBody((WritableHeaders<?>) headers);
                }
            })
            .build();

    private static final Status HEADERS_TOO_LARGE = Status.create(431, "Request Header Fields Too Large");
    private static final int INITIAL_HEAD_BYTES = 512;

    private final ConnectionContext socketContext;
    private final InputStream input;
    private final AtomicBoolean isAwaitingHead = new AtomicBoolean();
    private @Nullable RequestBody body;
    private boolean isLastRequest;

    RequestFramer(ConnectionContext socketContext) {
        this.socketContext = socketContext;
        input = new DataReaderStream(socketContext.dataReader());
    }

    /** Returns the connection as Helidon sees it: a sequence of requests without bodies. */
    ConnectionContext createContext() {
        return new ForwardingConnectionContext(socketContext, DataReader.create(this::readNextHead));
    }

    RequestBody getBody() {
        return Objects.requireNonNull(body);
    }

    /** Helidon itself leaves a connection open after {@code Connection: close}. */
    void closeAfterResponse() {
        isLastRequest = true;
    }

    /** Returns true if every response has been sent, and no further request will be executed. Any thread may call it. */
    boolean cancelNextRequest() {
        return isAwaitingHead.getAndSet(false);
    }

    /** Answers the request that {@link #cancelNextRequest} has cancelled, whether or not it has arrived. May block. */
    void sendStopRefusal() {
        ByteArrayOutputStream error = new ByteArrayOutputStream();
        Responses.describeError(RequestDispatcher.createStopFailure()).writeObject(error);
        String head = "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nTidemark-Stopping: true\r\n"
                + "Content-Type: application/json\r\nContent-Length: " + error.size() + "\r\n\r\n";
        try {
            socketContext
                    .dataWriter()
                    .writeNow(BufferData.create(
                            Bytes.concat(head.getBytes(StandardCharsets.US_ASCII), error.toByteArray())));
        } catch (UncheckedIOException | SocketWriterException _) {
            // The client has closed the connection, so it waits for no response.
        }
    }

    private void startBody(WritableHeaders<?> headers) {
        body = new RequestBody(headers, input, socketContext.dataWriter());
        isLastRequest = headers.containsToken(HeaderValues.CONNECTION_CLOSE);
        headers.remove(HeaderNames.CONTENT_LENGTH);
        headers.remove(HeaderNames.TRANSFER_ENCODING);
    }

    /** Returns null to end the connection. */
    private byte @Nullable [] readNextHead() {
        try {
            if (body != null && !body.isDiscardable()) {
                return null;
            }
            if (body != null && !body.isConsumed()) {
                ClientConnection connection = ClientConnection.CURRENT.get();
                ByteStreams.exhaust(connection.monitorInput(body));
                connection.enterState(ClientConnection.State.IDLE);
            }
            if (isLastRequest) {
                return null;
            }
            isAwaitingHead.set(true);
            byte[] head = readHead();
            if (isAwaitingHead.getAndSet(false)) {
                return head;
            }
            ByteStreams.exhaust(input);
            return null;
        } catch (IOException | TidemarkException _) {
            // The discarded body was truncated or malformed, and its request has had its response.
            return null;
        }
    }

    private byte @Nullable [] readHead() throws IOException {
        byte[] head = new byte[INITIAL_HEAD_BYTES];
        int maxLength = MAX_REQUEST_LINE_BYTES;
        int length = 0;
        int lineStart = 0;
        int lineCount = 0;
        boolean hasSkippedLine = false;
        for (int next = input.read(); next >= 0; next = input.read()) {
            if (length == maxLength || lineCount > 1 + MAX_HEADER_COUNT) {
                throw createRefusal(lineCount == 0 ? Status.REQUEST_URI_TOO_LONG_414 : HEADERS_TOO_LARGE);
            }
            if ((next == '\n') != (length > 0 && head[length - 1] == '\r')) {
                throw createRefusal(Status.BAD_REQUEST_400);
            }
            if (length == head.length) {
                head = Arrays.copyOf(head, Math.min(2 * length, maxLength));
            }
            head[length++] = (byte) next;
            if (next == '\n' && length == 2 && !hasSkippedLine) {
                // RFC 9112, section 2.2: some clients send an empty line after a body.
                hasSkippedLine = true;
                length = 0;
            } else if (next == '\n') {
                if (length - lineStart == 2) {
                    return Arrays.copyOf(head, length);
                }
                maxLength = lineCount == 0 ? length + MAX_HEADER_BYTES : maxLength;
                lineStart = length;
                lineCount++;
            }
        }
        return null;
    }

    /** {@link HttpServer} describes the refusal by its status. */
    private static RequestException createRefusal(Status status) {
        return RequestException.builder()
                .type(EventType.BAD_REQUEST)
                .status(status)
                .message(status.reasonPhrase())
                .build();
    }
}
