package io.tidemark.reader.schedule;

import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.query.DemandMean;
import io.tidemark.query.batch.QueryCost;
import io.tidemark.reader.rpc.Call;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** The calls of one collection and kind, in arrival order, and their measured cost. {@link FairCallQueue} changes its fields. */
final class CallFlow {
    static final long LONG_CALL_NANOS = Duration.ofMillis(20).toNanos();

    private static final long INITIAL_CALL_NANOS = 250_000;
    private static final int SMOOTHING_DIVISOR = 4;

    enum Kind {
        /** Statistics, probes and fetches. With a flow of their own, a read waits behind searches in one round only. */
        LOOKUP,
        KEYWORD_SEARCH,
        /** The searches of a batch share one scan. */
        VECTOR_SEARCH
    }

    record Key(long collectionId, Kind kind, boolean isExpensive) {
        static Key fromCall(Call call) {
            ReaderRequest request = call.getRequest();
            boolean isLookup = request.getIsProbe() || request.hasStatistics() || request.hasFetch();
            Kind searchKind = request.hasVector() ? Kind.VECTOR_SEARCH : Kind.KEYWORD_SEARCH;
            return new Key(
                    call.getScope().collectionId(),
                    isLookup ? Kind.LOOKUP : searchKind,
                    QueryCost.isExpensive(request));
        }

        boolean sharesScan() {
            return kind == Kind.VECTOR_SEARCH && !isExpensive;
        }
    }

    record Entry(Call call, long enqueueNanos, long heapBytes, long expectedNanos) {}

    final Key key;
    final Deque<Entry> entries = new ArrayDeque<>(2);
    final DemandMean demand;
    long heapBytes;
    int runningThreadCount;

    /** The thread time that the flow has received, on the queue's virtual clock. */
    long virtualNanos;

    /** Orders the flows with equal {@link #virtualNanos}. */
    long sequenceNumber;

    /** The earliest start of the flow's next scan, unless its batch is full. */
    long nextScanNanos;

    private long meanCallNanos;
    private int consecutiveSlowBatchCount;
    private boolean hasMeasuredCost;

    CallFlow(Key key, long nowNanos) {
        this.key = key;
        demand = new DemandMean(nowNanos);
        nextScanNanos = nowNanos;
        meanCallNanos = key.isExpensive ? LONG_CALL_NANOS : INITIAL_CALL_NANOS;
    }

    /** Returns the expected thread time of {@code callCount} calls. */
    long estimateNanos(int callCount) {
        return callCount * meanCallNanos;
    }

    /** Returns true if one call is expected to take {@link #LONG_CALL_NANOS}. One pause of the process does not count. */
    boolean hasLongCalls() {
        return meanCallNanos >= LONG_CALL_NANOS && (key.isExpensive || consecutiveSlowBatchCount >= 2);
    }

    boolean isIdle() {
        return entries.isEmpty() && runningThreadCount == 0;
    }

    void recordCallCost(long callNanos) {
        meanCallNanos =
                Math.max(1, meanCallNanos + (callNanos - meanCallNanos) / (hasMeasuredCost ? SMOOTHING_DIVISOR : 1));
        hasMeasuredCost = true;
        consecutiveSlowBatchCount = callNanos >= LONG_CALL_NANOS ? consecutiveSlowBatchCount + 1 : 0;
    }
}
