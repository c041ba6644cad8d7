package io.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.BrokerConnection.Response;
import io.tidemark.client.BrokerTransport.Call;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestBatcherTest {
    private static final Call WRITE = new Call("POST", "/v1/collections/c/write", null, 5000, false, "commit_ts");

    /** The broker echoes each body, in reverse order, and {@code corruption} then alters its response. */
    private static RequestBatcher createEchoBatcher(UnaryOperator<String> corruption) {
        return new RequestBatcher((call, body, reader) -> {
            List<String> lines = new String(body, UTF_8).lines().toList();
            assertThat(lines).hasSizeLessThanOrEqualTo(2 * 256);
            StringBuilder response = new StringBuilder();
            for (int index = lines.size() / 2 - 1; index >= 0; index--) {
                response.append("{\"index\":%d,\"status\":200}\n%s\n".formatted(index, lines.get(2 * index + 1)));
            }
            try {
                reader.readContent(new ByteArrayInputStream(
                        corruption.apply(response.toString()).getBytes(UTF_8)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return new Response(200, 0, new byte[0]);
        });
    }

    private static String sendText(RequestBatcher batcher, String text) {
        return new String(
                batcher.exchangeRequest(WRITE, text.getBytes(UTF_8), 1000).body(), UTF_8);
    }

    @Test
    void eachCallGetsItsOwnResponse() {
        RequestBatcher batcher = createEchoBatcher(response -> response);
        List<String> bodies = IntStream.range(0, 2000)
                .mapToObj(index -> (index + " ").repeat(index % 500 == 0 ? 20_000 : 3))
                .toList();

        List<CompletableFuture<String>> responses = bodies.stream()
                .map(body -> CompletableFuture.supplyAsync(() -> sendText(batcher, body), Thread::startVirtualThread))
                .toList();

        assertThat(responses.stream().map(CompletableFuture::join).toList()).isEqualTo(bodies);
    }

    @Test
    void aTruncatedOrMalformedResponseFailsTheCall() {
        for (UnaryOperator<String> corruption : List.<UnaryOperator<String>>of(
                String::strip, response -> "<html>\n" + response, response -> response.replace(":0", ":7"))) {
            assertThatThrownBy(() -> sendText(createEchoBatcher(corruption), "body"))
                    .isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void readWithALargeResponseIsSentAgainAlone() {
        Response largeResponse = new Response(200, 0, new byte[0]);
        RequestBatcher batcher = new RequestBatcher((call, body, reader) -> {
            if (!call.path().equals("/v1/batch")) {
                return largeResponse;
            }
            assertThat(body).asString().contains("\"max_response_bytes\":131072");
            return new Response(413, 0, new byte[0]);
        });

        assertThat(batcher.exchangeRequest(
                        new Call("POST", "/v1/collections/c/get", null, 5000, true, "snapshot_ts"), new byte[1], 100))
                .isSameAs(largeResponse);
        assertThat(batcher.exchangeRequest(WRITE, new byte[1], 100).status()).isEqualTo(413);
    }

    @Test
    void aRefusalOfTheBatchIsEachCallsResponse() {
        Response refusal = new Response(401, 0, new byte[0]);

        assertThat(new RequestBatcher((call, body, reader) -> refusal).exchangeRequest(WRITE, new byte[1], 100))
                .isSameAs(refusal);
    }

    @Test
    void batchStaysBelowOneMebibyte() {
        RequestBatcher batcher = new RequestBatcher(
                (call, body, reader) -> new Response(body.length < 1 << 20 ? 401 : 413, 0, new byte[0]));
        byte[] body = new byte[16 << 10];

        List<CompletableFuture<Response>> responses = IntStream.range(0, 2000)
                .mapToObj(_ -> CompletableFuture.supplyAsync(
                        () -> batcher.exchangeRequest(WRITE, body, 1000), Thread::startVirtualThread))
                .toList();

        assertThat(responses.stream().map(response -> response.join().status()).distinct())
                .containsExactly(401);
    }
}
