package io.tidemark.reader.schedule;

import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.query.QueueDelay;
import io.tidemark.query.batch.QueryCost;
import io.tidemark.reader.rpc.Call;
import java.util.ArrayDeque;
import java.util.Deque;

/** The calls of one collection and kind, in arrival order, and their measured cost. {@link FairCallQueue} changes its fields. */
final class CallFlow {
    private static final int SMOOTHING_DIVISOR = 4;

    /** @param isLookup true for statistics, probes and fetches, so that a read waits behind searches in one round only */
    record Key(long collectionId, boolean isLookup, boolean isExpensive) {
        static Key fromCall(Call call) {
            ReaderRequest request = call.getRequest();
            return new Key(
                    call.getScope().collectionId(),
                    request.getIsProbe() || request.hasStatistics() || request.hasFetch(),
                    QueryCost.isExpensive(request));
        }
    }

    record Entry(Call call, long enqueueNanos, long heapBytes) {}

    final Key key;
    final Deque<Entry> entries = new ArrayDeque<>(2);
    final QueueDelay delay;
    long heapBytes;
    int runningTurnCount;

    /** The thread time that the flow has received, on the queue's virtual clock. */
    long virtualNanos;

    /** Orders the flows with equal {@link #virtualNanos}. */
    long sequenceNumber;

    /** True if the flow was within its share when it became active, and has had no turn since. */
    boolean isNewlyActive;

    private long meanCallNanos;
    private int consecutiveSlowTurnCount;
    private boolean hasMeasuredCost;

    CallFlow(Key key, long nowNanos) {
        this.key = key;
        delay = new QueueDelay(nowNanos);
        meanCallNanos = key.isExpensive ? QueueDelay.TARGET_NANOS : FairCallQueue.QUANTUM_NANOS / 4;
    }

    long getMeanCallNanos() {
        return meanCallNanos;
    }

    /** Returns true if one call is expected to hold a thread for the target delay. One pause of the process does not count. */
    boolean hasLongCalls() {
        return meanCallNanos >= QueueDelay.TARGET_NANOS && (key.isExpensive || consecutiveSlowTurnCount >= 2);
    }

    boolean isIdle() {
        return entries.isEmpty() && runningTurnCount == 0;
    }

    void recordCallCost(long callNanos) {
        meanCallNanos =
                Math.max(1, meanCallNanos + (callNanos - meanCallNanos) / (hasMeasuredCost ? SMOOTHING_DIVISOR : 1));
        hasMeasuredCost = true;
        consecutiveSlowTurnCount = callNanos >= QueueDelay.TARGET_NANOS ? consecutiveSlowTurnCount + 1 : 0;
    }
}
