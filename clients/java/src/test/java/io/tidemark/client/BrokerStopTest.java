package io.tidemark.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BrokerStopTest {
    private static final WriteRequest WRITE =
            WriteRequest.ofDeletes(List.of("a")).withTimeoutMs(30_000).withCommitDeadlineTs(9);

    /** What a fake broker does with one connection. */
    private enum Action {
        ANSWER,
        ANNOUNCE_STOP,
        CLOSE_BEFORE_BODY,
        CLOSE_AFTER_BODY
    }

    private final List<ServerSocket> listeners = new ArrayList<>();

    @AfterEach
    void closeListeners() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    @Test
    void sendsNothingMoreToAStoppingBroker() throws IOException {
        try (TidemarkClient client = createClient(
                startBroker(1, Action.ANNOUNCE_STOP, Action.CLOSE_AFTER_BODY),
                startBroker(2, Action.ANSWER, Action.ANSWER, Action.ANSWER))) {
            assertThat(LongStream.range(0, 4).map(_ -> client.write("c", WRITE)))
                    .containsExactly(1L, 2L, 2L, 2L);
        }
    }

    @Test
    void knowsWhetherTheOnlyBrokerReceivedAWrite() throws IOException {
        try (TidemarkClient client = createClient(startBroker(
                1, Action.ANNOUNCE_STOP, Action.ANNOUNCE_STOP, Action.CLOSE_BEFORE_BODY, Action.CLOSE_AFTER_BODY))) {
            assertThat(client.write("c", WRITE)).isEqualTo(1);
            assertThat(client.write("c", WRITE)).isEqualTo(1);
            for (boolean isOutcomeUnknown : List.of(false, true)) {
                assertThatThrownBy(() -> client.write("c", WRITE))
                        .isInstanceOfSatisfying(
                                TidemarkClientException.class,
                                failure ->
                                        assertThat(failure.isOutcomeUnknown()).isEqualTo(isOutcomeUnknown));
            }
        }
    }

    private static TidemarkClient createClient(URI... brokers) {
        return new TidemarkClient(List.of(brokers), ClientOptions.NO_RETRIES);
    }

    private URI startBroker(long commitTs, Action... actions) throws IOException {
        ServerSocket listener = new ServerSocket(0, actions.length, InetAddress.getLoopbackAddress());
        listeners.add(listener);
        Thread.startVirtualThread(new FutureTask<>(() -> {
            for (Action action : actions) {
                try (Socket socket = listener.accept()) {
                    serveRequest(socket, action, commitTs);
                }
            }
            return true;
        }));
        return URI.create("http://localhost:" + listener.getLocalPort());
    }

    private static void serveRequest(Socket socket, Action action, long commitTs) throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
        List<String> headers = input.lines().takeWhile(line -> !line.isEmpty()).toList();
        if (action == Action.CLOSE_BEFORE_BODY) {
            return;
        }
        if (headers.contains("Expect: 100-continue")) {
            socket.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII));
        }
        long _ = input.skip(Json.MAPPER.writeValueAsBytes(WRITE).length);
        if (action != Action.CLOSE_AFTER_BODY) {
            String announcement = action == Action.ANNOUNCE_STOP ? "Tidemark-Stopping: true\r\n" : "";
            socket.getOutputStream()
                    .write("HTTP/1.1 200 OK\r\nConnection: close\r\n%s\r\n{\"commit_ts\":%d}"
                            .formatted(announcement, commitTs)
                            .getBytes(US_ASCII));
        }
    }
}
