package io.tidemark.reader.schedule;

import io.tidemark.reader.rpc.Call;
import java.util.List;

/** Calls of one flow that run as one task. */
final class CallBatch {
    final CallFlow flow;
    final List<Call> calls;
    final long startNanos;
    final boolean hasLongCalls;

    /** The thread time that the flow is charged until the batch's own is known. */
    final long expectedNanos;

    /** The worker, and the helper threads that it may borrow. */
    final int threadCount;

    CallBatch(CallFlow flow, List<Call> calls, int threadCount, long startNanos) {
        this.flow = flow;
        this.calls = calls;
        this.threadCount = threadCount;
        this.startNanos = startNanos;
        hasLongCalls = flow.hasLongCalls();
        expectedNanos = flow.estimateNanos(calls.size());
    }
}
