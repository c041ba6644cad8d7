package io.tidemark.reader.rpc;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.api.proto.ReaderRequestBatch;
import io.tidemark.api.proto.ReaderResponseBatch;
import io.tidemark.api.proto.ReaderServiceGrpc;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Accepts the brokers' streams and sends progress to all of them. */
public final class ReaderRpcService extends ReaderServiceGrpc.ReaderServiceImplBase {
    private final Consumer<List<Call>> callConsumer;
    private final Supplier<ReaderProgress> progressSupplier;
    private final List<BrokerStream> streams = new CopyOnWriteArrayList<>();

    /** Neither parameter may block. */
    public ReaderRpcService(Consumer<List<Call>> callConsumer, Supplier<ReaderProgress> progressSupplier) {
        this.callConsumer = callConsumer;
        this.progressSupplier = progressSupplier;
    }

    @Override
    public StreamObserver<ReaderRequestBatch> exchange(StreamObserver<ReaderResponseBatch> output) {
        BrokerStream stream =
                new BrokerStream((ServerCallStreamObserver<ReaderResponseBatch>) output, callConsumer, streams::remove);
        stream.start();
        streams.add(stream);
        publishProgress();
        return stream;
    }

    public void publishProgress() {
        // The lock keeps an older progress from replacing a newer one.
        synchronized (this) {
            ReaderProgress progress = progressSupplier.get();
            streams.forEach(stream -> stream.setProgress(progress));
        }
        streams.forEach(BrokerStream::flushResponses);
    }
}
