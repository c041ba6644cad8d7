package io.tidemark.reader.schedule;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidemark.api.ErrorCode;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.reader.rpc.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Holds calls whose snapshot is not applied yet, without occupying a worker. */
public final class SnapshotGate {
    private static final int MAX_CALL_COUNT = 8192;

    private final Predicate<BatchScope> isAwaitingSnapshot;
    private final Consumer<List<Call>> callConsumer;

    @GuardedBy("this")
    private final List<Call> waitingCalls = new ArrayList<>();

    /** @param callConsumer receives each call that no longer awaits its snapshot, or whose timeout has passed */
    public SnapshotGate(Predicate<BatchScope> isAwaitingSnapshot, Consumer<List<Call>> callConsumer) {
        this.isAwaitingSnapshot = isAwaitingSnapshot;
        this.callConsumer = callConsumer;
    }

    public void submitCalls(List<Call> calls) {
        List<Call> readyCalls = new ArrayList<>(calls.size());
        for (Call call : calls) {
            if (!isAwaitingSnapshot.test(call.getScope()) || !holdCall(call)) {
                readyCalls.add(call);
            }
        }
        forwardCalls(readyCalls);
    }

    /** Tests again under the lock, so that a concurrent {@link #releaseCalls} cannot miss the call. */
    private boolean holdCall(Call call) {
        synchronized (this) {
            if (waitingCalls.size() < MAX_CALL_COUNT) {
                return isAwaitingSnapshot.test(call.getScope()) && waitingCalls.add(call);
            }
        }
        call.fail(
                ErrorCode.UNAVAILABLE,
                "Cannot serve snapshot " + call.getScope().snapshotTs() + ": " + MAX_CALL_COUNT
                        + " calls already wait for the log");
        return true;
    }

    /** Must be called after each applied cut, and periodically for timeouts. */
    public void releaseCalls(long nowNanos) {
        List<Call> readyCalls = new ArrayList<>(0);
        synchronized (this) {
            waitingCalls.removeIf(call -> call.isCancelled()
                    || ((call.isExpired(nowNanos) || !isAwaitingSnapshot.test(call.getScope()))
                            && readyCalls.add(call)));
        }
        forwardCalls(readyCalls);
    }

    private void forwardCalls(List<Call> calls) {
        if (!calls.isEmpty()) {
            callConsumer.accept(calls);
        }
    }
}
