package io.tidemark.benchmarks.replay;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.ApiError;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.Json;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.io.entity.EntityUtils;

/** Sends creations, searches and writes in a form that every release accepts. The Java client adds fields that older brokers refuse. */
public final class HttpEngine implements SearchEngine, AutoCloseable {
    private static final int MAX_CREATION_ATTEMPT_COUNT = 20;
    private static final Duration CREATION_RETRY_DELAY = Duration.ofMillis(500);

    @SuppressWarnings("ArrayRecordComponent") // The body is parsed once and never compared.
    record Response(int status, byte[] body) {
        static Response readResponse(ClassicHttpResponse response) throws IOException {
            return new Response(response.getCode(), EntityUtils.toByteArray(response.getEntity()));
        }

        byte[] getSuccessBody() {
            if (status != 200) {
                throw new TidemarkClientException(
                        status, Json.MAPPER.readValue(body, ErrorResponse.class).error(), null);
            }
            return body;
        }
    }

    private record WriteResponse(long commitTs) {}

    private record ErrorResponse(ApiError error) {}

    private final List<ConnectionPool> brokers;
    private final int documentsPerPartition;
    private final boolean usesBatches;
    private final Operation searches;
    private final Operation writes;

    /** @param usesBatches whether concurrent calls share requests to {@code /v1/batch}; otherwise each call is one HTTP request */
    public HttpEngine(List<URI> brokerUrls, int documentsPerPartition, boolean usesBatches) {
        this.documentsPerPartition = documentsPerPartition;
        this.usesBatches = usesBatches;
        brokers = brokerUrls.stream().map(ConnectionPool::new).toList();
        searches = new Operation("/search");
        writes = new Operation("/write");
    }

    @Override
    public void createCollection(Workload.CollectionLine collection) {
        TidemarkEngine.createSizedCollection(
                collection, documentsPerPartition, null, settings -> putCollection(collection.collection(), settings));
    }

    private void putCollection(String name, CollectionSettings settings) {
        byte[] body = Json.MAPPER.writeValueAsBytes(settings);
        for (int attempt = 1; ; attempt++) {
            Response response =
                    brokers.getFirst().sendRequest("PUT", "/v1/collections/" + name, body, Response::readResponse);
            if (!List.of(429, 503, 504).contains(response.status()) || attempt == MAX_CREATION_ATTEMPT_COUNT) {
                var _ = response.getSuccessBody();
                return;
            }
            Uninterruptibles.sleepUninterruptibly(CREATION_RETRY_DELAY);
        }
    }

    @Override
    public long write(String collection, WriteRequest request) {
        return Json.MAPPER
                .readValue(writes.sendCall(collection, request), WriteResponse.class)
                .commitTs();
    }

    @Override
    public SearchResponse search(String collection, SearchRequest request) {
        return LazyHits.parseResponse(searches.sendCall(collection, request));
    }

    @Override
    public void close() {
        brokers.forEach(ConnectionPool::close);
    }

    /** Each operation has its own rotation, so that every broker gets an equal share of it. */
    private final class Operation {
        private final String pathSuffix;
        private final AtomicInteger callCount = new AtomicInteger();
        private final BatchSender batchSender = new BatchSender(brokers);

        Operation(String pathSuffix) {
            this.pathSuffix = pathSuffix;
        }

        /** Returns the body of a successful response. */
        byte[] sendCall(String collection, Object request) {
            String path = "/v1/collections/" + collection + pathSuffix;
            byte[] body = Json.MAPPER.writeValueAsBytes(request);
            Response response = usesBatches && body.length <= BatchSender.MAX_BODY_BYTES
                    ? batchSender.sendCall(path, body)
                    : brokers.get(Math.floorMod(callCount.getAndIncrement(), brokers.size()))
                            .postRequest(path, body, Response::readResponse);
            return response.getSuccessBody();
        }
    }
}
