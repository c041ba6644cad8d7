package io.tidemark.query.route;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.api.proto.RelayedProgress;
import io.tidemark.query.Scheduler;
import io.tidemark.query.stream.Link;
import io.tidemark.query.stream.Peer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One reader in one lane. Its progress arrives on its own stream, or through a merger while this broker is not subscribed. */
public final class ReaderPeer extends Peer {
    static final int UNSUBSCRIBED = -1;

    private final Lane lane;
    private final Consumer<ReaderPeer> progressListener;
    private final LatencyEstimate latency;
    private final SlowStart slowStart;

    // Guarded by this.
    private boolean hasReportedProgress;
    private boolean hasUnsentDemand;
    private int progressIntervalMs;
    private long awaitedTs;

    private volatile @Nullable ReaderProgress progress;
    private volatile ServedPartitions servedPartitions = ServedPartitions.NONE;
    private volatile long lastRelayNanos;
    private volatile long lastMessageNanos;
    private volatile long subscriptionNanos;

    ReaderPeer(
            NodeInfo node, Lane lane, Link.Factory links, Scheduler scheduler, Consumer<ReaderPeer> progressListener) {
        super(node, lane == Lane.KEYWORD ? Role.KEYWORD_READER : Role.VECTOR_READER, links, scheduler);
        this.lane = lane;
        this.progressListener = progressListener;
        long nowNanos = scheduler.readNanos();
        latency = new LatencyEstimate(nowNanos);
        slowStart = new SlowStart(nowNanos);
        subscriptionNanos = nowNanos;
        lastRelayNanos = nowNanos - ProgressRelay.RELAY_TIMEOUT_NANOS;
    }

    ServedPartitions getServedPartitions() {
        return servedPartitions;
    }

    /** Returns null until the open stream has had a message. */
    @Nullable
    ReaderProgress getProgress() {
        return progress;
    }

    LatencyEstimate getLatency() {
        return latency;
    }

    SlowStart getSlowStart() {
        return slowStart;
    }

    boolean isWarmingUp(long nowNanos) {
        return slowStart.isWarmingUp(nowNanos, scheduler.getRandom());
    }

    int getCpuPercent() {
        ReaderProgress current = progress;
        return current == null ? 0 : current.getCpuPercent();
    }

    boolean isLaneWarmingUp() {
        ReaderProgress current = progress;
        return current != null && current.getIsLaneWarmingUp();
    }

    /** Ignores relays. A reader owes no heartbeat for the time before the subscription. */
    boolean hasDirectContact(long nowNanos) {
        return !isDeliveryStalled()
                && Math.min(nowNanos - lastMessageNanos, nowNanos - subscriptionNanos) < SILENCE_TIMEOUT_NANOS;
    }

    long getLastRelayNanos() {
        return lastRelayNanos;
    }

    /** Lets the reader hold back progress for {@code intervalMs}, or for ever, unless a response can carry it. */
    void setProgressInterval(int intervalMs) {
        synchronized (this) {
            if (intervalMs == progressIntervalMs) {
                return;
            }
            if (progressIntervalMs == UNSUBSCRIBED) {
                subscriptionNanos = scheduler.readNanos();
            }
            progressIntervalMs = intervalMs;
            hasUnsentDemand = true;
        }
        flushBatches();
    }

    /**
     * Makes the reader hold back no progress until it has reported {@code targetTs}.
     *
     * @param acceptsRelay whether progress that a merger relays is soon enough
     */
    void requestProgress(long targetTs, boolean acceptsRelay) {
        synchronized (this) {
            if (progressIntervalMs == 0
                    || targetTs <= awaitedTs
                    || (acceptsRelay && progressIntervalMs == UNSUBSCRIBED)) {
                return;
            }
            awaitedTs = targetTs;
            hasUnsentDemand = true;
        }
        flushBatches();
    }

    /** Reports only first-hand contact, so that two mergers cannot keep a dead reader alive for each other. */
    @Nullable
    RelayedProgress createRelay(long nowNanos) {
        ReaderProgress current = progress;
        return current == null
                ? null
                : RelayedProgress.newBuilder()
                        .setProgress(current)
                        .setSilenceNanos(nowNanos - lastMessageNanos)
                        .build();
    }

    void receiveRelay(RelayedProgress relay, long nowNanos) {
        synchronized (this) {
            ReaderProgress current = progress;
            if (current == null || current.getProcessId() != relay.getProgress().getProcessId()) {
                return;
            }
            if (relay.getSilenceNanos() < ProgressRelay.MAX_RELAYED_SILENCE_NANOS) {
                lastRelayNanos = nowNanos;
            }
            recordContact(nowNanos - relay.getSilenceNanos());
            if (!updateProgress(relay.getProgress())) {
                return;
            }
        }
        progressListener.accept(this);
    }

    @Override
    protected void receiveState(ExchangeResponse message) {
        lastMessageNanos = scheduler.readNanos();
        if (message.hasProgress() && updateProgress(message.getProgress())) {
            progressListener.accept(this);
        }
    }

    private synchronized boolean updateProgress(ReaderProgress reported) {
        ReaderProgress current = progress;
        if (current != null && reported.getVersion() <= current.getVersion()) {
            return false;
        }
        // A warm reader that serves at the first contact has been running for longer than this broker.
        if (reported.getIsLaneWarmingUp() || (servedPartitions.isEmpty() && hasReportedProgress)) {
            slowStart.startColdPhase(scheduler.readNanos());
        }
        hasReportedProgress = true;
        servedPartitions = ServedPartitions.fromProgress(reported, lane);
        progress = reported;
        return true;
    }

    @Override
    protected boolean fillMessage(ExchangeRequest.Builder message) {
        boolean isDue = hasUnsentDemand;
        message.setProgressIntervalMs(progressIntervalMs).setAwaitedTs(isDue ? awaitedTs : 0);
        hasUnsentDemand = false;
        return isDue;
    }

    @Override
    protected void resetState() {
        progress = null;
        servedPartitions = ServedPartitions.NONE;
        hasUnsentDemand = progressIntervalMs != 0;
    }

    @Override
    public String toString() {
        return "reader " + getNode().getName();
    }
}
