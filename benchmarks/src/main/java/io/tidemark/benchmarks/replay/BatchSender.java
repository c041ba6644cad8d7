package io.tidemark.benchmarks.replay;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidemark.client.Json;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.hc.core5.http.ClassicHttpResponse;

/** Joins the calls of a fixed window into one request to {@code /v1/batch}. Brokers get the batches in turn. Thread-safe. */
final class BatchSender {
    static final int MAX_BODY_BYTES = 16 << 10;

    /** The Java client waits 1.6 to 8 ms once it is busy. */
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final int MAX_CALL_COUNT = 256;

    private record ResponseHeader(int index, int status) {}

    private record Batch(
            ByteArrayOutputStream body, List<CompletableFuture<HttpEngine.Response>> responses, long sendNanos) {}

    private final List<ConnectionPool> brokers;

    @GuardedBy("this")
    private Batch openBatch = createBatch(0);

    @GuardedBy("this")
    private int batchCount;

    BatchSender(List<ConnectionPool> brokers) {
        this.brokers = brokers;
    }

    private static Batch createBatch(long delayNanos) {
        return new Batch(new ByteArrayOutputStream(), new ArrayList<>(), System.nanoTime() + delayNanos);
    }

    /** Blocks until this call's response has arrived. */
    HttpEngine.Response sendCall(String path, byte[] body) {
        try {
            return addCall(Json.MAPPER.writeValueAsBytes(Map.of("path", path)), body)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : e;
        }
    }

    private synchronized CompletableFuture<HttpEngine.Response> addCall(byte[] header, byte[] body) {
        if (System.nanoTime() - openBatch.sendNanos() >= 0
                || openBatch.responses().size() == MAX_CALL_COUNT) {
            Batch batch = createBatch(WINDOW_NANOS);
            ConnectionPool broker = brokers.get(Math.floorMod(batchCount++, brokers.size()));
            Thread.startVirtualThread(() -> sendBatch(batch, broker));
            openBatch = batch;
        }
        for (byte[] line : List.of(header, body)) {
            openBatch.body().writeBytes(line);
            openBatch.body().write('\n');
        }
        openBatch.responses().add(new CompletableFuture<>());
        return openBatch.responses().getLast();
    }

    private void sendBatch(Batch batch, ConnectionPool broker) {
        Replayer.waitUntil(batch.sendNanos());
        byte[] body;
        synchronized (this) {
            body = batch.body().toByteArray();
        }
        try {
            var _ = broker.postRequest("/v1/batch", body, response -> readResponses(response, batch));
        } catch (RuntimeException e) {
            batch.responses().forEach(response -> response.completeExceptionally(e));
        }
    }

    private static Batch readResponses(ClassicHttpResponse httpResponse, Batch batch) throws IOException {
        if (httpResponse.getCode() != 200) {
            HttpEngine.Response refusal = HttpEngine.Response.readResponse(httpResponse);
            batch.responses().forEach(response -> response.complete(refusal));
            return batch;
        }
        // ISO 8859-1 maps bytes to characters one to one, so each line's UTF-8 is preserved.
        BufferedReader lines = new BufferedReader(
                new InputStreamReader(httpResponse.getEntity().getContent(), StandardCharsets.ISO_8859_1));
        for (int count = 0; count < batch.responses().size(); count++) {
            ResponseHeader header = Json.MAPPER.readValue(lines.readLine(), ResponseHeader.class);
            batch.responses()
                    .get(header.index())
                    .complete(new HttpEngine.Response(
                            header.status(), lines.readLine().getBytes(StandardCharsets.ISO_8859_1)));
        }
        return batch;
    }
}
