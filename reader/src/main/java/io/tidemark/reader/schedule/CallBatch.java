package io.tidemark.reader.schedule;

import io.tidemark.reader.rpc.Call;
import java.util.List;

/** Calls of one flow that run as one task. */
final class CallBatch {
    final CallFlow flow;
    final List<Call> calls;

    /** Long calls that would expire while they run. The worker fails them. */
    final List<Call> expiringCalls;

    final long startNanos;
    final boolean hasLongCalls;

    /** The thread time that the flow is charged until the batch's own is known. */
    final long expectedNanos;

    /** The worker, and the helper threads that it may borrow. */
    final int threadCount;

    CallBatch(CallFlow flow, List<Call> calls, List<Call> expiringCalls, int threadCount, long startNanos) {
        this.flow = flow;
        this.calls = calls;
        this.expiringCalls = expiringCalls;
        this.threadCount = threadCount;
        this.startNanos = startNanos;
        hasLongCalls = flow.hasLongCalls();
        expectedNanos = flow.estimateNanos(calls.size());
    }
}
