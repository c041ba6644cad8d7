package io.tidemark.query.route;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.MergerState;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.query.Scheduler;
import io.tidemark.query.stream.Link;
import io.tidemark.query.stream.Peer;

/** Another broker, in its function as a merger. */
final class MergerPeer extends Peer {
    private final ReaderPool readers;
    private final HeartbeatJitter jitter;
    private volatile boolean canMerge;
    private volatile long lastStateNanos;
    private volatile boolean isAccepting;
    private volatile long acceptanceStartNanos;

    MergerPeer(NodeInfo node, Link.Factory links, Scheduler scheduler, ReaderPool readers) {
        super(node, Role.BROKER, links, scheduler);
        this.readers = readers;
        jitter = new HeartbeatJitter(scheduler.readNanos());
    }

    HeartbeatJitter getJitter() {
        return jitter;
    }

    /** Returns true if the merger's last state says that it accepts batches and reaches its readers. */
    boolean canMerge() {
        return canMerge;
    }

    /** Returns the time for which the merger has accepted batches on the current stream. */
    long getAgeNanos(long nowNanos) {
        return isAccepting ? nowNanos - acceptanceStartNanos : 0;
    }

    boolean isHealthy() {
        return canMerge && !isSuspected() && !isDeliveryStalled();
    }

    @Override
    protected void receiveState(ExchangeResponse message) {
        if (message.hasMergerState()) {
            MergerState state = message.getMergerState();
            long nowNanos = scheduler.readNanos();
            if (canMerge) {
                jitter.recordGap(nowNanos - lastStateNanos, nowNanos);
            }
            lastStateNanos = nowNanos;
            state.getReadersList().forEach(relay -> readers.receiveRelay(relay, nowNanos));
            if (!isAccepting) {
                acceptanceStartNanos = nowNanos;
            }
            isAccepting = state.getIsAcceptingBatches();
            canMerge = isAccepting && !isCutOffFromReaders(state, nowNanos);
        }
    }

    /** A partition that this broker cannot reach either is no fault of the merger, and another one would do no better. */
    private boolean isCutOffFromReaders(MergerState state, long nowNanos) {
        return state.getUnreachablePartitionsList().stream()
                .flatMap(group -> group.getPartitionsList().stream()
                        .map(partition -> readers.getReplicas(group.getLane(), partition)))
                .anyMatch(replicas -> replicas.getServableTs(PartitionReplicas.NO_COLLECTION, nowNanos) > 0);
    }

    @Override
    protected boolean fillMessage(ExchangeRequest.Builder message) {
        return false;
    }

    @Override
    protected void resetState() {
        canMerge = false;
        isAccepting = false;
    }

    @Override
    public String toString() {
        return "merger " + getNode().getName();
    }
}
