package io.tidemark.benchmarks.replay;

import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.net.URI;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;

/** Sends one HTTP request a call. Each call borrows a client for itself, so no client has concurrent calls to join into a batch. */
public final class PlainHttpEngine implements SearchEngine, AutoCloseable {
    private final List<URI> brokers;
    private final int documentsPerPartition;
    private final Deque<TidemarkClient> idleClients = new ConcurrentLinkedDeque<>();

    public PlainHttpEngine(List<URI> brokers, int documentsPerPartition) {
        this.brokers = List.copyOf(brokers);
        this.documentsPerPartition = documentsPerPartition;
    }

    @Override
    public void createCollection(Workload.CollectionLine collection) {
        try (TidemarkClient client = new TidemarkClient(brokers)) {
            new TidemarkEngine(client, documentsPerPartition, null).createCollection(collection);
        }
    }

    @Override
    public long write(String collection, WriteRequest request) {
        return sendCall(client -> client.write(collection, request));
    }

    @Override
    public SearchResponse search(String collection, SearchRequest request) {
        return sendCall(client -> client.search(collection, request));
    }

    private <T> T sendCall(Function<TidemarkClient, T> call) {
        TidemarkClient idleClient = idleClients.pollFirst();
        TidemarkClient client = idleClient == null ? new TidemarkClient(brokers, ClientOptions.NO_RETRIES) : idleClient;
        try {
            return call.apply(client);
        } finally {
            idleClients.addFirst(client);
        }
    }

    /** No call may be in flight. */
    @Override
    public void close() {
        idleClients.forEach(TidemarkClient::close);
    }
}
