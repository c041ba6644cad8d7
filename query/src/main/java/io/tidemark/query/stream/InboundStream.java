package io.tidemark.query.stream;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.BatchResponse;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.ReaderResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A reader's or merger's side of one broker's stream. Output accumulates while the transport is not ready or another thread
 * is sending, and leaves in messages of bounded size. Thread-safe.
 */
public abstract class InboundStream {
    /** A message ends with the result that reaches this size, because later results and the server's state wait behind it. */
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    /** The stream never calls it from two threads at once, except for {@link #isReady}. */
    public interface Output {
        boolean isReady();

        void sendMessage(ExchangeResponse message);

        void close();
    }

    private final Output output;
    private volatile boolean isCongested;

    // Guarded by this.
    private final Map<Long, InboundBatch> pendingBatches = new HashMap<>();
    private final List<InboundBatch> answeredBatches = new ArrayList<>();
    private final ResultQueue unsentResults = new ResultQueue();
    private final List<Runnable> deliveryTasks = new ArrayList<>();
    private long receivedBatchCount;
    private boolean isStateDue;
    private boolean isSending;
    private boolean isClosed;

    protected InboundStream(Output output) {
        this.output = output;
    }

    /** Starts the {@code batches} of {@code message}. It must not block. */
    protected abstract void acceptBatches(List<InboundBatch> batches, ExchangeRequest message);

    /** Adds the server's state to a message that is about to leave. The caller holds the monitor. */
    protected abstract void fillMessage(ExchangeResponse.Builder message);

    public void receiveMessage(ExchangeRequest message, long nowNanos) {
        List<InboundBatch> batches = new ArrayList<>(message.getBatchesCount());
        message.getBatchesList().forEach(request -> batches.add(new InboundBatch(this, request, nowNanos)));
        List<InboundBatch> cancelled = new ArrayList<>(0);
        synchronized (this) {
            receivedBatchCount += batches.size();
            batches.forEach(batch -> pendingBatches.put(batch.getBatchId(), batch));
            for (long batchId : message.getCancelledBatchIdsList()) {
                InboundBatch batch = pendingBatches.remove(batchId);
                if (batch != null) {
                    cancelled.add(batch);
                }
            }
        }
        cancelled.forEach(InboundBatch::markCancelled);
        acceptBatches(batches, message);
        if (message.getIsPing()) {
            sendState();
        }
    }

    /** Cancels the pending batches. */
    public void close() {
        List<InboundBatch> cancelled;
        synchronized (this) {
            // Otherwise the thread that is sending closes the output.
            if (!isClosed && !isSending) {
                output.close();
            }
            isClosed = true;
            cancelled = List.copyOf(pendingBatches.values());
            pendingBatches.clear();
            answeredBatches.clear();
            unsentResults.clearEntries();
            runDeliveryTasks();
        }
        cancelled.forEach(InboundBatch::markCancelled);
    }

    public synchronized boolean isClosed() {
        return isClosed;
    }

    public synchronized boolean hasPendingBatches() {
        return !pendingBatches.isEmpty();
    }

    /** Sends a message even if there is no result, now or as soon as the transport accepts it. */
    protected void sendState() {
        synchronized (this) {
            isStateDue = true;
        }
        flushMessages();
    }

    void addResult(InboundBatch batch, int queryIndex, ReaderResponse result) {
        int sizeBytes = result.getSerializedSize();
        synchronized (this) {
            if (!pendingBatches.containsKey(batch.getBatchId())) {
                return;
            }
            if (--batch.pendingQueryCount == 0) {
                pendingBatches.remove(batch.getBatchId());
            }
            unsentResults.addEntry(new ResultQueue.Entry(batch, queryIndex, result, sizeBytes));
            isCongested = unsentResults.isFull();
        }
    }

    /** Runs {@code task} with the monitor, once no result is queued and the transport accepts more, or the stream is closed. */
    synchronized void runAfterDelivery(Runnable task) {
        deliveryTasks.add(task);
        if (isClosed) {
            runDeliveryTasks();
        }
    }

    private void runDeliveryTasks() {
        deliveryTasks.forEach(Runnable::run);
        deliveryTasks.clear();
    }

    /** The report leaves with the next message. */
    synchronized void reportMissingPartitions(InboundBatch batch, ByteString partitions) {
        if (pendingBatches.containsKey(batch.getBatchId())) {
            openResponse(batch).setMissingPartitions(partitions);
        }
    }

    private BatchResponse.Builder openResponse(InboundBatch batch) {
        if (batch.unsentResponse == null) {
            batch.unsentResponse = BatchResponse.newBuilder().setBatchId(batch.getBatchId());
            answeredBatches.add(batch);
        }
        return batch.unsentResponse;
    }

    public void flushMessages() {
        ExchangeResponse message;
        synchronized (this) {
            message = isSending ? null : takeMessage();
        }
        while (message != null) {
            output.sendMessage(message);
            synchronized (this) {
                if (isClosed) {
                    output.close();
                }
                message = takeMessage();
            }
        }
    }

    private @Nullable ExchangeResponse takeMessage() {
        if (!deliveryTasks.isEmpty() && unsentResults.isEmpty() && output.isReady()) {
            runDeliveryTasks();
        }
        isSending =
                (isStateDue || !answeredBatches.isEmpty() || !unsentResults.isEmpty()) && !isClosed && output.isReady();
        if (!isSending) {
            return null;
        }
        for (long sizeBytes = 0; sizeBytes < MAX_MESSAGE_BYTES && !unsentResults.isEmpty(); ) {
            ResultQueue.Entry entry = unsentResults.removeEntry();
            openResponse(entry.batch()).addQueryIndexes(entry.queryIndex()).addResults(entry.result());
            sizeBytes += entry.sizeBytes();
        }
        ExchangeResponse.Builder message = ExchangeResponse.newBuilder().setReceivedBatchCount(receivedBatchCount);
        for (InboundBatch batch : answeredBatches) {
            message.addResponses(Objects.requireNonNull(batch.unsentResponse));
            batch.unsentResponse = null;
        }
        answeredBatches.clear();
        isCongested = unsentResults.isFull();
        isStateDue = false;
        fillMessage(message);
        return message.build();
    }

    boolean isCongested(long collectionId) {
        return isCongested && !output.isReady() && !hasUnusedShare(collectionId);
    }

    private synchronized boolean hasUnusedShare(long collectionId) {
        return unsentResults.hasUnusedShare(collectionId);
    }
}
