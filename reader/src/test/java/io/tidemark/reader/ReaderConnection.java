package io.tidemark.reader;

import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderRequestBatch;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.ReaderResponseBatch;
import io.tidemark.api.proto.ReaderServiceGrpc;
import io.tidemark.indexer.fake.FakeCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** A minimal broker-side stream. */
final class ReaderConnection implements ClientResponseObserver<ReaderRequestBatch, ReaderResponseBatch> {
    private final Map<Long, CompletableFuture<ReaderResponse>> responses = new ConcurrentHashMap<>();
    private final boolean isReading;
    private ClientCallStreamObserver<ReaderRequestBatch> requests;
    private volatile ReaderProgress progress = ReaderProgress.getDefaultInstance();
    private long lastCallId;

    ReaderConnection(ManagedChannel channel, boolean isReading) {
        this.isReading = isReading;
        ReaderServiceGrpc.newStub(channel).exchange(this);
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<ReaderRequestBatch> requests) {
        this.requests = requests;
        if (!isReading) {
            requests.disableAutoRequestWithInitial(0);
        }
    }

    void startReading() {
        requests.request(Integer.MAX_VALUE);
    }

    CompletableFuture<ReaderResponse> sendRequest(ReaderRequest.Builder request) {
        CompletableFuture<ReaderResponse> response = new CompletableFuture<>();
        responses.put(++lastCallId, response);
        requests.onNext(ReaderRequestBatch.newBuilder()
                .addRequests(request.setCallId(lastCallId))
                .build());
        return response.orTimeout(60, TimeUnit.SECONDS);
    }

    void cancelLastCall() {
        requests.onNext(
                ReaderRequestBatch.newBuilder().addCancelledCallIds(lastCallId).build());
    }

    ReaderProgress getProgress() {
        return progress;
    }

    void waitUntilApplied(List<Integer> expectedPartitions, long appliedTs) throws Exception {
        FakeCluster.waitUntil(() -> progress.getPartitionsList().stream()
                .filter(group -> group.getAppliedTs() >= appliedTs)
                .flatMap(group -> group.getPartitionsList().stream())
                .sorted()
                .toList()
                .equals(expectedPartitions));
    }

    @Override
    public void onNext(ReaderResponseBatch batch) {
        if (batch.hasProgress()) {
            progress = batch.getProgress();
        }
        batch.getResponsesList()
                .forEach(response -> responses.remove(response.getCallId()).complete(response));
    }

    @Override
    public void onError(Throwable failure) {
        responses.values().forEach(response -> response.completeExceptionally(failure));
    }

    @Override
    public void onCompleted() {}
}
