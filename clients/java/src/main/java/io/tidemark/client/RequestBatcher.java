package io.tidemark.client;

import io.tidemark.client.BrokerConnection.Response;
import io.tidemark.client.BrokerTransport.Call;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Joins the concurrent calls of a busy client into requests to {@code /v1/batch}. One HTTP exchange costs both sides
 * more CPU than a small write or search does; see {@code journal/request-batching.md}.
 */
final class RequestBatcher {
    /** With fewer calls in flight, a batch would save little and delay them. */
    private static final int MIN_PENDING_CALL_COUNT = 32;

    private static final long DELAY_NANOS_PER_PENDING_CALL = TimeUnit.MICROSECONDS.toNanos(50);
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final int MAX_CALL_COUNT = 256;
    private static final int MAX_BODY_BYTES = 16 << 10;
    /** Of the bodies in one batch. With their headers, they stay below the common proxy limit of 1 MiB. */
    private static final int MAX_BATCH_BYTES = 256 << 10;
    /** Responses share the connection, so a larger one would use up the timeout of those behind it. */
    private static final int MAX_RESPONSE_BYTES = 128 << 10;

    private static final int MAX_BATCH_RESPONSE_BYTES = 2 << 20;
    private static final long RETRY_AFTER_MS = 1000;

    /** Sends a request to one broker, and passes a successful response's content to {@code reader}, if any. */
    interface Sender {
        Response sendRequest(Call call, byte[] body, BrokerConnection.@Nullable ContentReader reader);
    }

    private record RequestHeader(String path, int maxResponseBytes) {}

    private record ResponseHeader(int index, int status) {}

    @SuppressWarnings("ArrayRecordComponent") // The body is sent once and never compared.
    private record Item(String path, byte[] body, CompletableFuture<Response> response) {}

    private static final class OpenBatch {
        final List<Item> items = new ArrayList<>();

        /** A running sum, because every call of the client waits for the lock that guards it. */
        int bodyBytes;
    }

    private final Sender sender;

    /** By timeout, so that the batch's deadline is that of each of its calls. */
    private final Map<Integer, OpenBatch> openBatches = new HashMap<>();

    RequestBatcher(Sender sender) {
        this.sender = sender;
    }

    static boolean isBatchable(Call call, byte[] body, int pendingCallCount) {
        return pendingCallCount >= MIN_PENDING_CALL_COUNT
                && body.length <= MAX_BODY_BYTES
                && call.method().equals("POST")
                && (call.path().endsWith("/search")
                        || call.path().endsWith("/write")
                        || call.path().endsWith("/get"));
    }

    /**
     * Blocks until this call's own response has arrived; it does not wait for the rest of its batch. A read with a large
     * response is sent again alone.
     */
    Response exchangeRequest(Call call, byte[] body, int pendingCallCount) {
        Item item = new Item(call.path(), body, new CompletableFuture<>());
        addItem(item, call.timeoutMs(), Math.min(MAX_DELAY_NANOS, pendingCallCount * DELAY_NANOS_PER_PENDING_CALL));
        try {
            Response response = item.response().get();
            return response.status() == 413 && call.repeatable() ? sender.sendRequest(call, body, null) : response;
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw BrokerTransport.createFailure(0, ApiError.NO_RESPONSE, "interrupted during " + call.path(), e);
        }
    }

    private synchronized void addItem(Item item, int timeoutMs, long delayNanos) {
        OpenBatch batch = openBatches.get(timeoutMs);
        if (batch == null
                || batch.items.size() == MAX_CALL_COUNT
                || batch.bodyBytes + item.body().length > MAX_BATCH_BYTES) {
            OpenBatch newBatch = new OpenBatch();
            openBatches.put(timeoutMs, newBatch);
            Thread.startVirtualThread(() -> {
                LockSupport.parkNanos(delayNanos);
                closeBatch(newBatch, timeoutMs);
                sendBatch(newBatch.items, timeoutMs);
            });
            batch = newBatch;
        }
        batch.items.add(item);
        batch.bodyBytes += item.body().length;
    }

    /** A full batch has already been replaced by a newer one. */
    private synchronized void closeBatch(OpenBatch batch, int timeoutMs) {
        openBatches.remove(timeoutMs, batch);
    }

    private void sendBatch(List<Item> items, int timeoutMs) {
        try {
            Response refusal = sender.sendRequest(
                    new Call("POST", "/v1/batch", null, timeoutMs, false, "index"),
                    encodeItems(items),
                    content -> readResponses(content, items));
            // Unless the broker refused the whole batch, every item is complete.
            items.forEach(item -> item.response().complete(refusal));
        } catch (RuntimeException | Error e) {
            items.forEach(item -> item.response().completeExceptionally(e));
        }
    }

    private static byte[] encodeItems(List<Item> items) {
        ByteArrayOutputStream body = new ByteArrayOutputStream(items.size() << 9);
        int maxResponseBytes = Math.min(MAX_RESPONSE_BYTES, MAX_BATCH_RESPONSE_BYTES / items.size());
        for (Item item : items) {
            body.writeBytes(Json.MAPPER.writeValueAsBytes(new RequestHeader(item.path(), maxResponseBytes)));
            body.write('\n');
            body.writeBytes(item.body());
            body.write('\n');
        }
        return body.toByteArray();
    }

    private static void readResponses(InputStream content, List<Item> items) throws IOException {
        LineReader lines = new LineReader(content);
        try {
            for (int i = 0; i < items.size(); i++) {
                ResponseHeader header = Json.MAPPER.readValue(lines.readLine(), ResponseHeader.class);
                Response response =
                        new Response(header.status(), header.status() == 429 ? RETRY_AFTER_MS : 0, lines.readLine());
                if (!items.get(header.index()).response().complete(response)) {
                    throw new IOException("the batch response repeats index " + header.index());
                }
            }
        } catch (JacksonException | IndexOutOfBoundsException e) {
            throw new IOException("the batch response is malformed", e);
        }
    }
}
