package io.tidemark.reader.rpc;

import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.stream.InboundBatch;
import io.tidemark.query.stream.InboundStream;
import io.tidemark.query.stream.ProgressPacer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A reader's side of one broker's stream. The latest progress joins each message. */
final class BrokerStream extends InboundStream {
    private final Consumer<List<Call>> callConsumer;

    // Guarded by this.
    private final ProgressPacer pacer = new ProgressPacer(System.nanoTime());

    BrokerStream(Output output, Consumer<List<Call>> callConsumer) {
        super(output);
        this.callConsumer = callConsumer;
    }

    @Override
    protected void acceptBatches(List<InboundBatch> batches, ExchangeRequest message) {
        List<Call> calls = new ArrayList<>();
        for (InboundBatch inbound : batches) {
            List<ReaderRequest> queries = inbound.getBatch().decodeQueries();
            for (int index = 0; index < queries.size(); index++) {
                calls.add(new Call(
                        inbound.getBatch().scope(),
                        queries.get(index),
                        inbound.getDeadline(),
                        new QuerySink(inbound, index)));
            }
        }
        callConsumer.accept(calls);
        synchronized (this) {
            pacer.setDemand(message.getProgressIntervalMs(), message.getAwaitedTs());
        }
        if (message.getAwaitedTs() > 0 || batches.isEmpty()) {
            sendDueProgress();
        }
    }

    @Override
    protected void fillMessage(ExchangeResponse.Builder message) {
        ReaderProgress progress = pacer.takeProgress(System.nanoTime());
        if (progress != null) {
            message.setProgress(progress);
        }
    }

    synchronized void setProgress(ReaderProgress progress) {
        pacer.setProgress(progress);
    }

    void sendDueProgress() {
        synchronized (this) {
            if (!pacer.isMessageDue(System.nanoTime())) {
                return;
            }
        }
        sendState();
    }

    private record QuerySink(InboundBatch batch, int queryIndex) implements ResponseSink {
        @Override
        public void addResponse(ReaderResponse response) {
            batch.addResult(queryIndex, response);
        }

        @Override
        public void flushResponses() {
            batch.flushResults();
        }

        @Override
        public boolean isCongested() {
            return batch.isCongested();
        }

        @Override
        public boolean isCancelled() {
            return batch.isCancelled();
        }
    }
}
