package io.tidemark.reader;

import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.ReaderServiceGrpc;
import io.tidemark.indexer.fake.FakeCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** A minimal broker-side stream. */
final class ReaderConnection implements ClientResponseObserver<ExchangeRequest, ExchangeResponse> {
    private final Map<Long, CompletableFuture<ReaderResponse>> responses = new ConcurrentHashMap<>();
    private final boolean isReading;
    private ClientCallStreamObserver<ExchangeRequest> requests;
    private volatile ReaderProgress progress = ReaderProgress.getDefaultInstance();
    private long lastCallId;

    ReaderConnection(ManagedChannel channel, boolean isReading) {
        this.isReading = isReading;
        ReaderServiceGrpc.newStub(channel).exchange(this);
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<ExchangeRequest> requests) {
        this.requests = requests;
        if (!isReading) {
            requests.disableAutoRequestWithInitial(0);
        }
    }

    void startReading() {
        requests.request(Integer.MAX_VALUE);
    }

    CompletableFuture<ReaderResponse> sendRequest(TestQuery query) {
        CompletableFuture<ReaderResponse> response = new CompletableFuture<>();
        responses.put(++lastCallId, response);
        requests.onNext(ExchangeRequest.newBuilder()
                .addBatches(query.toBatchRequest(lastCallId))
                .build());
        return response.orTimeout(60, TimeUnit.SECONDS);
    }

    void cancelLastCall() {
        requests.onNext(
                ExchangeRequest.newBuilder().addCancelledBatchIds(lastCallId).build());
    }

    ReaderProgress getProgress() {
        return progress;
    }

    void waitUntilApplied(List<Integer> expectedPartitions, long appliedTs) throws Exception {
        FakeCluster.AWAIT.until(() -> progress.getPartitionsList().stream()
                .filter(group -> group.getAppliedTs() >= appliedTs)
                .flatMap(group -> group.getPartitionsList().stream())
                .sorted()
                .toList()
                .equals(expectedPartitions));
    }

    @Override
    public void onNext(ExchangeResponse batch) {
        if (batch.hasProgress()) {
            progress = batch.getProgress();
        }
        batch.getResponsesList()
                .forEach(response -> responses.remove(response.getBatchId()).complete(response.getResults(0)));
    }

    @Override
    public void onError(Throwable failure) {
        responses.values().forEach(response -> response.completeExceptionally(failure));
    }

    @Override
    public void onCompleted() {}
}
