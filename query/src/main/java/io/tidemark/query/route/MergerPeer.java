package io.tidemark.query.route;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.query.Scheduler;
import io.tidemark.query.stream.Link;
import io.tidemark.query.stream.Peer;

/** Another broker, in its function as a merger. */
final class MergerPeer extends Peer {
    /** Five relay intervals. */
    private static final long SILENCE_TIMEOUT_NANOS = ProgressRelay.RELAY_TIMEOUT_NANOS;

    private final ReaderPool readers;
    private volatile boolean isAcceptingBatches;

    MergerPeer(NodeInfo node, Link.Factory links, Scheduler scheduler, ReaderPool readers) {
        super(node, Role.BROKER, links, scheduler);
        this.readers = readers;
    }

    boolean isUsable(long nowNanos) {
        return isAcceptingBatches && !isSuspected() && getSilenceNanos(nowNanos) < SILENCE_TIMEOUT_NANOS;
    }

    @Override
    protected void receiveState(ExchangeResponse message) {
        if (message.hasMergerState()) {
            isAcceptingBatches = message.getMergerState().getIsAcceptingBatches();
            long nowNanos = scheduler.readNanos();
            message.getMergerState().getReadersList().forEach(relay -> readers.receiveRelay(relay, nowNanos));
        }
    }

    @Override
    protected boolean fillMessage(ExchangeRequest.Builder message) {
        return false;
    }

    @Override
    protected void resetState() {
        isAcceptingBatches = false;
    }

    @Override
    public String toString() {
        return "merger " + getNode().getName();
    }
}
