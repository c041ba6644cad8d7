package io.tidemark.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.broker.json.JsonInput;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestFramingTest extends BrokerFixture {
    private static final String WRITE = "POST " + TICKETS + "/write?commit_deadline_ts=" + JsonInput.MAX_TIMESTAMP
            + " HTTP/1.1\r\nHost: localhost\r\n";
    private static final String REFUSED = "POST /missing HTTP/1.1\r\nHost: localhost\r\n";
    private static final String CHUNKED = "Transfer-Encoding: chunked\r\n\r\n";
    private static final String LAST_REQUEST = "GET /healthz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    private static final Pattern STATUS_LINE = Pattern.compile("HTTP/1.1 (\\d{3}) ");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2\r\n{}\r\n0\r\n\r\n",
                "2;name=value\r\n{}\r\n0;last\r\n\r\n",
                "01\r\n{\r\nA ;a\r\n         }\r\n000\r\nChecksum: 1\r\n\r\n"
            })
    void acceptsEveryChunkSyntaxAndKeepsTheConnection(String body) throws IOException {
        assertThat(findStatuses(WRITE + CHUNKED + body + LAST_REQUEST)).containsExactly("200", "200");
    }

    @ParameterizedTest
    @ValueSource(strings = {"zz\r\n", "-2\r\n", "\r\n", "2\n{}\r\n", "2\r\n{}xx\r\n", "ffffffffffffffffff\r\n"})
    void refusesAMalformedChunkAndClosesTheConnection(String chunk) throws IOException {
        assertThat(findStatuses(WRITE + CHUNKED + chunk + "0\r\n\r\n" + LAST_REQUEST))
                .containsExactly("400");
    }

    @Test
    void doesNotWaitForTheEndOfAnOversizedLine() throws IOException {
        String line = "0".repeat(5_000);
        assertThat(findStatuses(WRITE + CHUNKED + line)).containsExactly("400");
        assertThat(findStatuses(WRITE + CHUNKED + "0\r\n" + line)).containsExactly("400");
        assertThat(findStatuses(REFUSED + CHUNKED + line)).containsExactly("404");
        assertThat(findStatuses(REFUSED + "Transfer-Encoding: ,chunked\r\n\r\n" + line))
                .containsExactly("400");
    }

    @Test
    void refusesAnOversizedChunkBeforeItsData() throws IOException {
        assertThat(findStatuses(WRITE + CHUNKED + "ffffffffff\r\n")).containsExactly("413");
    }

    @Test
    void doesNotWaitForTheEndOfTooManyHeaders() throws IOException {
        String headers =
                IntStream.range(0, 200).mapToObj(i -> "h" + i + ":\r\n").collect(Collectors.joining());
        assertThat(findStatuses(WRITE + headers)).containsExactly("431");
    }

    @Test
    void neverRunsARefusedBodyAsARequest() throws IOException {
        String body = "Content-Length: " + LAST_REQUEST.length() + "\r\n\r\n" + LAST_REQUEST;
        assertThat(findStatuses(REFUSED + body + LAST_REQUEST)).containsExactly("404", "200");
        assertThat(findStatuses(REFUSED + "Connection: close\r\n" + body)).containsExactly("404");
        assertThat(findStatuses(REFUSED + "Expect: 100-continue\r\n" + body)).containsExactly("404");
    }

    @Test
    void refusesAnAmbiguousLength() throws IOException {
        assertThat(findStatuses(WRITE + "Content-Length: 2\r\n" + CHUNKED)).containsExactly("400");
        assertThat(findStatuses(WRITE + "Content-Length: 2\r\nContent-Length: 3\r\n\r\n"))
                .containsExactly("400");
        assertThat(findStatuses(WRITE + "Content-Length: -2\r\n\r\n")).containsExactly("400");
    }

    @Test
    void neverTakesABodyFromTheNextRequest() throws IOException {
        String head =
                "GET /healthz HTTP/1.1\r\nHost: localhost\r\nSec-WebSocket-Key1: 1\r\nsec-websocket-key2: 2\r\n\r\n";
        assertThat(findStatuses(head + LAST_REQUEST)).containsExactly("200", "200");
    }

    @Test
    void ignoresAnEmptyLineAfterABody() throws IOException {
        assertThat(findStatuses(WRITE + "Content-Length: 2\r\n\r\n{}\r\n" + LAST_REQUEST))
                .containsExactly("200", "200");
    }

    @Test
    void acceptsOnlyTheIdentityEncoding() throws IOException {
        String requests = WRITE + "Content-Encoding: %s\r\nContent-Length: 2\r\n\r\n{}" + LAST_REQUEST;
        assertThat(findStatuses(requests.formatted("Identity"))).containsExactly("200", "200");
        assertThat(findStatuses(requests.formatted("gzip"))).containsExactly("400");
    }

    @Test
    void namesTheRequiredHttpVersion() throws IOException {
        assertThat(readUntilClosed("GET /healthz HTTP/1.0\r\n\r\n")).contains(" 505 ", "use HTTP/1.1");
    }

    @Test
    void refusesAnOversizedOrMalformedHead() throws IOException {
        assertThat(findStatuses("GET /" + "a".repeat(5_000))).containsExactly("414");
        assertThat(findStatuses(WRITE + "Name: " + "a".repeat(17_000))).containsExactly("431");
        assertThat(findStatuses(WRITE + "Host: localhost\r\n\r\n")).containsExactly("400");
        assertThat(findStatuses(LAST_REQUEST.replace("\r", ""))).containsExactly("400");
        assertThat(findStatuses(LAST_REQUEST.replace("/healthz", "/healthz?a=%zz")))
                .containsExactly("400");
    }

    @Test
    void acceptsAnAbsoluteUrl() throws IOException {
        assertThat(findStatuses(LAST_REQUEST.replace("/healthz", "http://localhost/healthz")))
                .containsExactly("200");
    }

    @Test
    void answersPipelinedRequestsInOrderAfterTheInputHasEnded() throws IOException {
        String body = "Content-Length: 2\r\n\r\n{}";
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), broker.getHttpPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream()
                    .write((WRITE + body + REFUSED + body).repeat(100).getBytes(UTF_8));
            socket.shutdownOutput();
            String responses = new String(socket.getInputStream().readAllBytes(), UTF_8);

            assertThat(STATUS_LINE
                            .matcher(responses)
                            .results()
                            .map(match -> match.group(1))
                            .collect(Collectors.joining()))
                    .isEqualTo("200404".repeat(100));
        }
    }

    @Test
    void sendsALargeResponseAfterTheInputHasEnded() throws IOException {
        int attributeBytes = 4 << 20;
        long commitTs = writeDocuments(
                List.of(Map.of("id", "a", "text", "", "attributes", Map.of("note", "n".repeat(attributeBytes)))));
        String body = "{\"ids\": [\"a\"], \"timeout_ms\": 30000, \"min_ts\": " + commitTs + "}";
        try (Socket socket = new Socket()) {
            socket.setReceiveBufferSize(16 << 10);
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), broker.getHttpPort()));
            socket.setSoTimeout(30_000);
            socket.getOutputStream()
                    .write((WRITE.replaceFirst("/write\\S+", "/get") + "Content-Length: " + body.length() + "\r\n\r\n"
                                    + body)
                            .getBytes(UTF_8));
            socket.shutdownOutput();

            assertThat(socket.getInputStream().readAllBytes().length).isGreaterThan(attributeBytes);
        }
    }

    @Test
    void neverRunsATruncatedWrite() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), broker.getHttpPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write((WRITE + "Content-Length: 3\r\n\r\n{}").getBytes(UTF_8));
            socket.shutdownOutput();

            assertThat(socket.getInputStream().readAllBytes()).isEmpty();
            assertThat(log.changes).isEmpty();
        }
    }

    @Test
    void leavesPipelinedRequestsInTheSocketWhileOneRuns() throws Exception {
        CountDownLatch commit = new CountDownLatch(1);
        log.appendAction = () -> Uninterruptibles.awaitUninterruptibly(commit);
        try (SocketChannel socket = SocketChannel.open(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), broker.getHttpPort()));
                Selector selector = Selector.open()) {
            socket.write(UTF_8.encode(WRITE + "Content-Length: 2\r\n\r\n{}"));
            socket.configureBlocking(false).register(selector, SelectionKey.OP_WRITE);
            byte[] requests = LAST_REQUEST.repeat(10_000).getBytes(UTF_8);
            // Exceeds the kernel's largest send and receive buffers together.
            long maxBytes = 64 << 20;
            long sentBytes = 0;
            while (sentBytes < maxBytes && selector.select(_ -> {}, 500) > 0) {
                sentBytes += socket.write(ByteBuffer.wrap(requests));
            }

            assertThat(sentBytes).isLessThan(maxBytes);
        } finally {
            commit.countDown();
        }
    }

    private List<String> findStatuses(String requests) throws IOException {
        return STATUS_LINE
                .matcher(readUntilClosed(requests))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    /** Leaves its side open, so it times out unless the broker closes the connection. */
    private String readUntilClosed(String requests) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), broker.getHttpPort())) {
            socket.setSoTimeout(10_000);
            socket.getOutputStream().write(requests.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {TICKETS, TICKETS + "/changes?after_ts=1", "/v1/collections/missing", "/readyz"})
    void forbidsCachesToStoreAResponse(String path) {
        assertThat(sendRequest("GET", path, null).raw().headers().allValues("Cache-Control"))
                .containsExactly("no-store");
    }
}
