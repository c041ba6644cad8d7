package io.tidemark.query.stream;

import com.google.common.base.Suppliers;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.BatchRequest;
import io.tidemark.api.proto.BatchResponse;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.Scheduler;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.merge.ResultMerger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The caller's side of the stream to one reader or merger: its pending batches and its liveness. Thread-safe. */
public class Peer implements BatchTarget {
    /** A reader or merger sends a message at least every 200 ms. */
    protected static final long SILENCE_TIMEOUT_NANOS = Duration.ofMillis(300).toNanos();

    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    /** One message may have been in flight while this process was paused. */
    private static final int MIN_STALLED_MESSAGE_COUNT = 3;

    protected final Scheduler scheduler;
    private final NodeInfo node;
    private final Supplier<Link> link;
    private final AtomicLong lastBatchId = new AtomicLong();

    // Guarded by this.
    private final Map<Long, SentBatch> pendingBatches = new LinkedHashMap<>();
    private final Map<Long, BatchRequest> unsentBatches = new LinkedHashMap<>();
    private final List<Long> unsentCancellations = new ArrayList<>();
    private final RoundTripEstimate roundTrip;
    private boolean isOpen;
    private long sentBatchCount;
    private long deliveredBatchCount;
    // The latest messages that lacked a sent batch and reported no new one, and the time of the first of them.
    private long stalledMessageCount;
    private long stallStartNanos;

    private volatile int pendingQueryCount;
    private volatile long lastContactNanos;
    private volatile boolean isSuspected;
    private volatile boolean isDeliveryStalled;

    private static final class SentBatch {
        final Consumer<BatchResponse> listener;
        final BitSet pendingQueries = new BitSet();

        SentBatch(int queryCount, Consumer<BatchResponse> listener) {
            this.listener = listener;
            pendingQueries.set(0, queryCount);
        }

        void reportDisconnection() {
            ReaderResponse failure = ResultMerger.createFailure(
                    new TidemarkException(ErrorCode.UNAVAILABLE, "the connection is closed"));
            BatchResponse.Builder response = BatchResponse.newBuilder();
            pendingQueries.stream()
                    .forEach(index -> response.addQueryIndexes(index).addResults(failure));
            listener.accept(response.build());
        }
    }

    @SuppressWarnings("this-escape") // The link is created at its first use.
    public Peer(NodeInfo node, Role role, Link.Factory links, Scheduler scheduler) {
        this.node = node;
        this.scheduler = scheduler;
        roundTrip = new RoundTripEstimate(scheduler.readNanos());
        link = Suppliers.memoize(() -> links.createLink(role, node.getAddress(), this));
        lastContactNanos = scheduler.readNanos() - SILENCE_TIMEOUT_NANOS;
    }

    /** Adds what the subclass must send, and returns true if that alone needs a message. The caller holds the monitor. */
    protected boolean fillMessage(ExchangeRequest.Builder message) {
        return false;
    }

    /** Reads the parts of {@code message} other than its responses. */
    protected void receiveState(ExchangeResponse message) {}

    /** Called, with the monitor held, when the stream has closed. */
    protected void resetState() {}

    public NodeInfo getNode() {
        return node;
    }

    public Link getLink() {
        return link.get();
    }

    public int getPendingQueryCount() {
        return pendingQueryCount;
    }

    public synchronized long getRoundTripNanos() {
        return roundTrip.getNanos();
    }

    public long getSilenceNanos(long nowNanos) {
        return nowNanos - lastContactNanos;
    }

    public boolean isResponsive(long nowNanos) {
        return getSilenceNanos(nowNanos) < SILENCE_TIMEOUT_NANOS;
    }

    /**
     * Returns true if the stream is dead in either direction. Heartbeats and delivery reports never wait behind queries, so a backlog
     * cannot cause this.
     */
    public boolean hasFailed(long nowNanos) {
        return !isResponsive(nowNanos) || isDeliveryStalled;
    }

    public boolean isSuspected() {
        return isSuspected;
    }

    /** Returns true if the peer's messages arrive, but show that it receives no batches. */
    public boolean isDeliveryStalled() {
        return isDeliveryStalled;
    }

    private synchronized void recordDelivery(long batchCount, long nowNanos) {
        if (batchCount > deliveredBatchCount || batchCount >= sentBatchCount) {
            stalledMessageCount = 0;
        } else if (stalledMessageCount++ == 0) {
            stallStartNanos = nowNanos;
        }
        deliveredBatchCount = batchCount;
        roundTrip.recordDelivery(batchCount, nowNanos);
        isDeliveryStalled =
                stalledMessageCount >= MIN_STALLED_MESSAGE_COUNT && nowNanos - stallStartNanos >= SILENCE_TIMEOUT_NANOS;
    }

    /** Makes other peers preferred until this one's next message. */
    public void markSuspected() {
        isSuspected = true;
    }

    protected synchronized void recordContact(long contactNanos) {
        if (contactNanos - lastContactNanos > 0) {
            lastContactNanos = contactNanos;
            isSuspected = false;
        }
    }

    @Override
    public Runnable queueBatch(QueryBatch batch, int timeoutMs, Consumer<BatchResponse> listener) {
        long batchId = lastBatchId.incrementAndGet();
        BatchRequest request = batch.toRequest(batchId, timeoutMs);
        SentBatch sent = new SentBatch(batch.queryCount(), listener);
        synchronized (this) {
            if (isOpen) {
                pendingBatches.put(batchId, sent);
                unsentBatches.put(batchId, request);
                pendingQueryCount += batch.queryCount();
                return () -> cancelBatch(batchId);
            }
        }
        sent.reportDisconnection();
        return () -> {};
    }

    @Override
    public void flushBatches() {
        getLink().requestSend();
    }

    private void cancelBatch(long batchId) {
        synchronized (this) {
            SentBatch sent = pendingBatches.remove(batchId);
            if (sent == null) {
                return;
            }
            pendingQueryCount -= sent.pendingQueries.cardinality();
            if (unsentBatches.remove(batchId) == null) {
                unsentCancellations.add(batchId);
            }
        }
        flushBatches();
    }

    public synchronized void markOpen() {
        isOpen = true;
    }

    public void markClosed() {
        List<SentBatch> failed;
        synchronized (this) {
            isOpen = false;
            sentBatchCount = 0;
            recordDelivery(0, scheduler.readNanos());
            resetState();
            failed = List.copyOf(pendingBatches.values());
            pendingBatches.clear();
            unsentBatches.clear();
            unsentCancellations.clear();
            pendingQueryCount = 0;
        }
        failed.forEach(SentBatch::reportDisconnection);
    }

    /** Returns null if there is nothing to send. */
    public synchronized @Nullable ExchangeRequest takeMessage() {
        ExchangeRequest.Builder message = ExchangeRequest.newBuilder();
        if (!fillMessage(message) && unsentBatches.isEmpty() && unsentCancellations.isEmpty()) {
            return null;
        }
        unsentCancellations.forEach(message::addCancelledBatchIds);
        unsentCancellations.clear();
        int sizeBytes = 0;
        for (var batches = unsentBatches.values().iterator(); batches.hasNext() && sizeBytes < MAX_MESSAGE_BYTES; ) {
            BatchRequest batch = batches.next();
            batches.remove();
            sizeBytes += batch.getSerializedSize();
            message.addBatches(batch);
            sentBatchCount++;
        }
        if (message.getBatchesCount() > 0) {
            message.setIsPing(roundTrip.tryStartPing(sentBatchCount, scheduler.readNanos()));
        }
        return message.build();
    }

    public void receiveMessage(ExchangeResponse message) {
        long nowNanos = scheduler.readNanos();
        recordContact(nowNanos);
        recordDelivery(message.getReceivedBatchCount(), nowNanos);
        receiveState(message);
        for (BatchResponse response : message.getResponsesList()) {
            SentBatch sent = recordResponse(response);
            if (sent != null) {
                sent.listener.accept(response);
            }
        }
    }

    private synchronized @Nullable SentBatch recordResponse(BatchResponse response) {
        SentBatch sent = pendingBatches.get(response.getBatchId());
        if (sent != null) {
            for (int i = 0; i < response.getQueryIndexesCount(); i++) {
                sent.pendingQueries.clear(response.getQueryIndexes(i));
            }
            pendingQueryCount -= response.getQueryIndexesCount();
            if (sent.pendingQueries.isEmpty()) {
                pendingBatches.remove(response.getBatchId());
            }
        }
        return sent;
    }
}
