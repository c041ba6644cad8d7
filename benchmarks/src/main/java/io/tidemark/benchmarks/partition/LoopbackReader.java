package io.tidemark.benchmarks.partition;

import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderRequestBatch;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.ReaderResponseBatch;
import io.tidemark.api.proto.ReaderServiceGrpc;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.node.NodeContext;
import io.tidemark.reader.CallExecutor;
import io.tidemark.reader.ReaderLane;
import io.tidemark.reader.rpc.ReaderRpcService;
import io.tidemark.reader.schedule.WorkerPool;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Serves one lane of one partition on a loopback port, and calls it over one stream as a broker does. */
final class LoopbackReader implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);
    private static final int CALLS_PER_MESSAGE = 64;

    private final Map<Long, CompletableFuture<ReaderResponse>> pendingCalls = new ConcurrentHashMap<>();
    private final long snapshotTs;
    private final int maxPendingCallCount;
    private final WorkerPool workers;
    private final Server server;
    private final ManagedChannel channel;
    private final StreamObserver<ReaderRequestBatch> stream;
    private long lastCallId;

    LoopbackReader(ReaderLane lane, PartitionIndex index, int threadCount) throws IOException {
        snapshotTs = index.getAppliedTs();
        // With a standing queue of slow calls, the reader would refuse some as overloaded.
        maxPendingCallCount = threadCount * CALLS_PER_MESSAGE;
        workers = new WorkerPool(
                threadCount,
                lane.maxBatchSize(),
                () -> false,
                new CallExecutor(lane, _ -> index, _ -> false)::executeCalls);
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0))
                .addService(new ReaderRpcService(workers::submitCalls, ReaderProgress::getDefaultInstance))
                .directExecutor()
                .build()
                .start();
        channel = NodeContext.openChannel(HOST + ":" + server.getPort());
        stream = ReaderServiceGrpc.newStub(channel).exchange(new ResponseObserver());
    }

    /** Returns the responses in order. Each message fills one batch; a failed call throws. */
    List<ReaderResponse> executeCalls(List<ReaderRequest.Builder> requests) {
        List<CompletableFuture<ReaderResponse>> responses = new ArrayList<>();
        for (int start = 0; start < requests.size(); start += CALLS_PER_MESSAGE) {
            if (start >= maxPendingCallCount) {
                responses.get(start - maxPendingCallCount).join();
            }
            ReaderRequestBatch.Builder batch = ReaderRequestBatch.newBuilder();
            for (ReaderRequest.Builder request :
                    requests.subList(start, Math.min(requests.size(), start + CALLS_PER_MESSAGE))) {
                CompletableFuture<ReaderResponse> response = new CompletableFuture<>();
                pendingCalls.put(++lastCallId, response);
                responses.add(response.orTimeout(CALL_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
                batch.addRequests(request.clone()
                        .setCallId(lastCallId)
                        .setSnapshotTs(snapshotTs)
                        .setCollectionId(PartitionBuilder.COLLECTION_ID)
                        .addPartitions(0)
                        .setTimeoutMs((int) CALL_TIMEOUT.toMillis()));
            }
            stream.onNext(batch.build());
        }
        return responses.stream().map(CompletableFuture::join).toList();
    }

    @Override
    public void close() {
        channel.shutdownNow();
        server.shutdownNow();
        workers.close();
    }

    private final class ResponseObserver implements StreamObserver<ReaderResponseBatch> {
        @Override
        public void onNext(ReaderResponseBatch batch) {
            for (ReaderResponse response : batch.getResponsesList()) {
                CompletableFuture<ReaderResponse> call =
                        Objects.requireNonNull(pendingCalls.remove(response.getCallId()));
                if (response.hasFailure()) {
                    call.completeExceptionally(new IllegalStateException(
                            "a call failed: " + response.getFailure().getMessage()));
                } else {
                    call.complete(response);
                }
            }
        }

        @Override
        public void onError(Throwable failure) {
            pendingCalls.values().forEach(call -> call.completeExceptionally(failure));
        }

        @Override
        public void onCompleted() {
            onError(new IllegalStateException("the reader closed the stream"));
        }
    }
}
