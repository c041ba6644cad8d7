package io.tidemark.benchmarks.partition;

import com.google.common.base.Preconditions;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.exchange.GrpcLink;
import io.tidemark.exchange.SystemScheduler;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.node.NodeContext;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.stream.Peer;
import io.tidemark.reader.CallExecutor;
import io.tidemark.reader.ReaderLane;
import io.tidemark.reader.rpc.ReaderRpcService;
import io.tidemark.reader.schedule.WorkerPool;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Serves one lane of one partition on a loopback port, and calls it over one stream as a broker does. */
final class LoopbackReader implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

    private final BatchScope scope;
    private final int batchSize;
    private final int maxPendingCallCount;
    private final WorkerPool workers;
    private final Server server;
    private final ManagedChannel channel;
    private final SystemScheduler scheduler = new SystemScheduler();
    private final Peer reader;

    LoopbackReader(ReaderLane lane, PartitionIndex index, int threadCount, int batchSize) throws IOException {
        this.batchSize = batchSize;
        scope = new BatchScope(
                lane.lane(), PartitionBuilder.COLLECTION_ID, index.getAppliedTs(), BitSet.valueOf(new long[] {1}));
        // With a standing queue of slow calls, the reader would refuse some as overloaded.
        maxPendingCallCount = threadCount * batchSize;
        workers = new WorkerPool(
                threadCount, lane.maxBatchSize(), new CallExecutor(lane, _ -> index, _ -> false)::executeCalls);
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0))
                .addService(new ReaderRpcService(workers::submitCalls, ReaderProgress::getDefaultInstance))
                .directExecutor()
                .build()
                .start();
        channel = NodeContext.openChannel(HOST + ":" + server.getPort());
        reader = new Peer(NodeInfo.getDefaultInstance(), lane.role(), GrpcLink.createFactory(_ -> channel), scheduler);
        reader.getLink().openStream();
    }

    /** Returns the responses in order. A call that the reader sheds is sent again; any other failure throws. */
    List<ReaderResponse> executeCalls(List<ReaderRequest.Builder> requests) {
        List<ReaderResponse> results = new ArrayList<>(sendBatches(requests));
        List<Integer> shedIndexes = new ArrayList<>();
        for (int i = 0; i < results.size(); i++) {
            ReaderResponse result = results.get(i);
            if (result.getFailure().getCode().equals(ErrorCode.OVERLOADED.getWireName())) {
                shedIndexes.add(i);
            } else {
                Preconditions.checkState(!result.hasFailure(), "a call failed: %s", result.getFailure());
            }
        }
        if (!shedIndexes.isEmpty()) {
            Preconditions.checkState(
                    shedIndexes.size() < requests.size(), "the reader shed all %s calls", requests.size());
            List<ReaderResponse> repeated =
                    executeCalls(shedIndexes.stream().map(requests::get).toList());
            for (int i = 0; i < repeated.size(); i++) {
                results.set(shedIndexes.get(i), repeated.get(i));
            }
        }
        return results;
    }

    private List<ReaderResponse> sendBatches(List<ReaderRequest.Builder> requests) {
        List<CompletableFuture<ReaderResponse>> responses = new ArrayList<>();
        for (int start = 0; start < requests.size(); start += batchSize) {
            if (start >= maxPendingCallCount) {
                responses.get(start - maxPendingCallCount).join();
            }
            List<ReaderRequest> queries = requests.subList(start, Math.min(requests.size(), start + batchSize)).stream()
                    .map(ReaderRequest.Builder::build)
                    .toList();
            List<CompletableFuture<ReaderResponse>> results = queries.stream()
                    .map(_ -> new CompletableFuture<ReaderResponse>()
                            .orTimeout(CALL_TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .toList();
            responses.addAll(results);
            var _ = reader.queueBatch(QueryBatch.encodeQueries(scope, queries), Limits.MAX_TIMEOUT_MS, response -> {
                for (int i = 0; i < response.getResultsCount(); i++) {
                    results.get(response.getQueryIndexes(i)).complete(response.getResults(i));
                }
            });
            reader.flushBatches();
        }
        return responses.stream().map(CompletableFuture::join).toList();
    }

    @Override
    public void close() {
        reader.getLink().close();
        scheduler.close();
        channel.shutdownNow();
        server.shutdownNow();
        workers.close();
    }
}
