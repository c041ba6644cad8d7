package io.tidemark.broker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class BrokerShutdownTest extends BrokerFixture {
    private static final String WRITE_HEAD =
            "POST " + TICKETS + "/write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n";

    @Test
    void answersAWriteThatOutlastsTheListenersGracePeriod() {
        log.appendAction = () -> {
            Thread.startVirtualThread(broker::close);
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(11));
        };

        Response response = sendRequest("POST", TICKETS + "/write", "{\"timeout_ms\": 30000}");

        response.requireSuccess();
        assertThat(response.raw().headers().allValues("Tidemark-Stopping")).containsExactly("true");
    }

    @Test
    void refusesTheNextRequestOfAnIdleConnection() throws IOException {
        try (Socket socket = openSocket()) {
            assertThat(exchangeText(socket, WRITE_HEAD + "\r\n{}", "}")).contains("commit_ts");

            broker.close();

            assertThat(exchangeText(socket, WRITE_HEAD + "\r\n{}", "}}")).contains("HTTP/1.1 503", "\"unavailable\"");
            assertThat(log.changes).hasSize(1);
        }
    }

    @Test
    void refusesAWriteWhoseBodyArrivesDuringTheStop() throws IOException {
        try (Socket idle = openSocket();
                Socket uploading = openSocket()) {
            exchangeText(idle, WRITE_HEAD + "\r\n{}", "}");
            assertThat(exchangeText(uploading, WRITE_HEAD + "Expect: 100-continue\r\n\r\n", "\r\n\r\n"))
                    .contains("100");
            CompletableFuture<Void> stop = CompletableFuture.runAsync(broker::close, Thread::startVirtualThread);
            exchangeText(idle, "", "}}");

            assertThat(exchangeText(uploading, "{}", "}")).contains("HTTP/1.1 503", "\"unavailable\"");
            stop.join();
            assertThat(log.changes).hasSize(1);
        }
    }

    @RepeatedTest(4)
    @EnabledOnOs(OS.LINUX)
    void answersWritesOnConnectionsThatOpenAsThePortCloses() {
        AtomicInteger unansweredCount = new AtomicInteger();
        try (ExecutorService clients = Executors.newCachedThreadPool()) {
            for (int count = 0; count < 32; count++) {
                clients.execute(() -> unansweredCount.addAndGet(countUnansweredWrites()));
            }
            AWAIT.until(() -> log.changes.size() > 200);
            broker.close();
        }

        assertThat(unansweredCount).as("writes without a response").hasValue(0);
    }

    /** Writes on new connections until the port is closed. */
    private int countUnansweredWrites() {
        while (true) {
            try (Socket socket = openSocket()) {
                if (exchangeText(socket, WRITE_HEAD + "\r\n{}", "}").isEmpty()) {
                    return 1;
                }
            } catch (ConnectException _) {
                return 0;
            } catch (IOException _) {
                return 1;
            }
        }
    }

    private Socket openSocket() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), broker.getHttpPort());
        socket.setSoTimeout(60_000);
        return socket;
    }

    /** Returns the input through {@code terminator} or its end. */
    private static String exchangeText(Socket socket, String request, String terminator) throws IOException {
        socket.getOutputStream().write(request.getBytes(US_ASCII));
        StringBuilder response = new StringBuilder();
        while (response.indexOf(terminator) < 0) {
            int next = socket.getInputStream().read();
            if (next < 0) {
                break;
            }
            response.append((char) next);
        }
        return response.toString();
    }
}
