package io.tidemark.reader.rpc;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.api.proto.ReaderServiceGrpc;
import io.tidemark.exchange.GrpcServerStream;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Accepts the brokers' streams and sends progress to all of them. */
public final class ReaderRpcService extends ReaderServiceGrpc.ReaderServiceImplBase {
    /** Long enough for the brokers to learn that the reader serves nothing, and for their last calls to arrive. */
    private static final Duration MIN_DRAIN_DURATION = Duration.ofMillis(400);

    private static final Duration MAX_DRAIN_DURATION = Duration.ofSeconds(3);
    private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(20);

    private final CallRates callRates = new CallRates(System.nanoTime());
    private final Consumer<List<Call>> callConsumer;
    private final Supplier<ReaderProgress> progressSupplier;
    private final List<BrokerStream> streams = new CopyOnWriteArrayList<>();
    private volatile boolean isDraining;

    // Guarded by this.
    private final CpuUsage cpuUsage = new CpuUsage();
    private ReaderProgress unversionedProgress = ReaderProgress.getDefaultInstance();
    private ReaderProgress latestProgress = ReaderProgress.newBuilder()
            .setProcessId(UUID.randomUUID().getLeastSignificantBits())
            .build();

    /** Neither parameter may block. */
    public ReaderRpcService(Consumer<List<Call>> callConsumer, Supplier<ReaderProgress> progressSupplier) {
        this.callConsumer = callConsumer;
        this.progressSupplier = progressSupplier;
    }

    @Override
    public StreamObserver<ExchangeRequest> exchange(StreamObserver<ExchangeResponse> responses) {
        GrpcServerStream output = new GrpcServerStream(responses);
        BrokerStream stream = new BrokerStream(output, this::acceptCalls);
        StreamObserver<ExchangeRequest> requests = output.connectStream(stream);
        streams.add(stream);
        publishProgress();
        return requests;
    }

    /** Must be called after each applied cut, and at least every 50 ms. */
    public void publishProgress() {
        // The lock keeps an older progress from replacing a newer one.
        synchronized (this) {
            ReaderProgress progress = isDraining
                    ? ReaderProgress.getDefaultInstance()
                    : progressSupplier.get().toBuilder()
                            .setCpuPercent(cpuUsage.samplePercent(System.nanoTime()))
                            .build();
            if (!progress.equals(unversionedProgress)) {
                unversionedProgress = progress;
                latestProgress = progress.toBuilder()
                        .setProcessId(latestProgress.getProcessId())
                        .setVersion(latestProgress.getVersion() + 1)
                        .build();
            }
            streams.removeIf(BrokerStream::isClosed);
            streams.forEach(stream -> stream.setProgress(latestProgress));
        }
        streams.forEach(BrokerStream::sendDueProgress);
    }

    public void fillReport(NodeReport.Builder report) {
        report.putAllCallRates(callRates.computeRates(System.nanoTime())).setBrokerStreamCount(streams.size());
    }

    /** Makes the brokers choose other replicas, and returns when their calls are answered or a timeout has passed. */
    public void drainCalls() {
        isDraining = true;
        long deadlineNanos = System.nanoTime() + MAX_DRAIN_DURATION.toNanos();
        publishProgress();
        Uninterruptibles.sleepUninterruptibly(MIN_DRAIN_DURATION);
        while (streams.stream().anyMatch(BrokerStream::hasPendingBatches) && System.nanoTime() - deadlineNanos < 0) {
            Uninterruptibles.sleepUninterruptibly(DRAIN_POLL_INTERVAL);
        }
    }

    private void acceptCalls(List<Call> calls) {
        calls.forEach(call -> callRates.recordCall(call.getScope()));
        callConsumer.accept(calls);
    }
}
