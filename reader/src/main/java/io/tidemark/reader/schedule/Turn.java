package io.tidemark.reader.schedule;

import io.tidemark.reader.rpc.Call;
import java.util.ArrayList;
import java.util.List;

/** One thread's time slice on one flow. Confined to that thread, except for its final scalars. */
final class Turn {
    final CallFlow flow;
    final long startNanos;
    final boolean isLong;
    final List<Call> calls = new ArrayList<>();

    /** Calls that have waited too long to finish by their deadlines. The worker refuses them. */
    final List<Call> shedCalls = new ArrayList<>(0);

    /** The cost of the initial calls, which the flow is charged until the turn's duration is known. */
    long expectedNanos;

    /** How much later the calls finish because their batch is larger than it would be with free cores. */
    long batchDelayNanos;

    Turn(CallFlow flow, long startNanos) {
        this.flow = flow;
        this.startNanos = startNanos;
        isLong = flow.hasLongCalls();
    }
}
