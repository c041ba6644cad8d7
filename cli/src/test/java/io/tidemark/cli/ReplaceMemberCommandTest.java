package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReplaceMemberCommandTest {
    private static final String ERROR = "{\"error\":{\"code\":\"%s\",\"message\":\"%s\",\"retryable\":false}}";
    /** More than the client's attempts. */
    private static final int UNKNOWN_OUTCOME_COUNT = 12;

    @Test
    void waitOutlastsUnknownOutcomes() throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        AtomicLong latestTs = new AtomicLong();
        HttpServer broker = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        broker.createContext("/", exchange -> {
            try (exchange) {
                int status = 200;
                String body = "{\"pending_groups\":[]}";
                if ("commit_deadline_ts=0".equals(exchange.getRequestURI().getQuery())) {
                    status = 410;
                    body = ERROR.formatted(
                            "commit_deadline_passed", "latest timestamp " + latestTs.addAndGet(3_600_000_000L));
                } else if (requestCount.incrementAndGet() == 1) {
                    body = "{\"pending_groups\":[\"log-0\"]}";
                } else if (requestCount.get() <= UNKNOWN_OUTCOME_COUNT) {
                    status = 504;
                    body = ERROR.formatted("commit_unknown", "no reply");
                }
                exchange.sendResponseHeaders(status, 0);
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        });
        broker.start();
        StringWriter output = new StringWriter();
        try {
            int exitStatus = Main.createCommandLine("replace-member")
                    .setOut(new PrintWriter(output, true))
                    .setErr(new PrintWriter(output, true))
                    .execute(
                            "replace-member",
                            "--old=a:1",
                            "--new=b:1",
                            "--url=http://localhost:" + broker.getAddress().getPort());

            assertThat(exitStatus).as(output.toString()).isZero();
            assertThat(output.toString()).contains("Retrying", "has replaced");
        } finally {
            broker.stop(0);
        }
    }
}
