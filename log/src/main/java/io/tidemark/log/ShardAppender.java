package io.tidemark.log;

import io.tidemark.api.proto.LogShard;
import io.tidemark.log.proto.AppendReply;
import io.tidemark.log.proto.AppendRequest;
import io.tidemark.log.proto.BatchId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers batches to one shard across leader changes. Confined to the writer's thread.
 *
 * <p>A paused leader fails no call, so once a batch is late all members are probed, and the batch goes to any other
 * member that claims to lead. Probes carry no records, so they add little load to a leader that is merely slow. If no
 * leader replies directly, the followers are asked to forward the probes, and the first that reaches one forwards the batches.
 */
final class ShardAppender {
    /** A batch without a reply for this long is late: it triggers probes and a penalty. */
    static final long SLOW_APPEND_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** The latencies of late batches add up, and the sum decays in this multiple of itself, so few writes meet a slow shard. */
    private static final int PENALTY_FACTOR = 100;

    /** Only the sum above this counts, because all writers see one stall, and would all leave the shard for it. */
    private static final long TOLERATED_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final long MAX_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(100);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final long FORWARD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long DIRECT_RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A call to {@code member}, which passes it to its leader if {@code isForwarded}. */
    private record Route(String member, boolean isForwarded) {}

    /** Calls a member. */
    interface Transport {
        /** Runs {@code callback} later on the writer's thread; a failed call gives the default reply. */
        void sendRequest(String member, AppendRequest request, Duration timeout, Consumer<AppendReply> callback);
    }

    private final int shardId;
    private final Transport transport;
    private final LongSupplier nanoClock;
    // The unanswered batches, oldest first, each with the routes that have an outstanding call for it.
    private final LinkedHashMap<PendingBatch, Set<Route>> recipients = new LinkedHashMap<>();
    private final Set<Route> probedRoutes = new HashSet<>();
    private final Map<Route, Long> probeNanos = new HashMap<>();
    private @Nullable Route leader;
    // The time of the first probe since a leader's last direct reply.
    private @Nullable Long leaderSilenceStartNanos;
    private long penaltyEndNanos;
    private long penalizedThroughNanos;

    ShardAppender(int shardId, Transport transport, LongSupplier nanoClock) {
        this.shardId = shardId;
        this.transport = transport;
        this.nanoClock = nanoClock;
        this.penaltyEndNanos = nanoClock.getAsLong();
        this.penalizedThroughNanos = penaltyEndNanos;
    }

    int getShardId() {
        return shardId;
    }

    int getUnansweredCount() {
        return recipients.size();
    }

    /** Returns true if a leader is known and no batch is late. */
    boolean isAvailable() {
        return leader != null && !hasLateBatch();
    }

    boolean hasLeader() {
        return leader != null;
    }

    /** Returns the age of the oldest unanswered batch, plus what remains of the latencies of late ones. */
    long estimateDelayNanos(long nowNanos) {
        long ageNanos = recipients.isEmpty()
                ? 0
                : nowNanos - recipients.firstEntry().getKey().getCreatedNanos();
        return ageNanos + Math.max(0, (penaltyEndNanos - nowNanos) / PENALTY_FACTOR - TOLERATED_LATENCY_NANOS);
    }

    void addBatch(PendingBatch batch) {
        recipients.put(batch, new HashSet<>());
        sendBatchesToLeader();
    }

    void removeBatch(PendingBatch batch) {
        if (recipients.remove(batch) != null) {
            // The leader never answered, so it has to answer a probe before it gets another batch.
            leader = null;
            penalizeIfLate(batch);
        }
    }

    void sendDueProbes(LogShard shard) {
        long nowNanos = nanoClock.getAsLong();
        if (isAvailable()) {
            if (leader != null && leader.isForwarded()) {
                shard.getMembersList()
                        .forEach(member -> sendProbe(new Route(member, false), DIRECT_RETRY_INTERVAL_NANOS));
            }
            return;
        }
        if (leaderSilenceStartNanos == null) {
            leaderSilenceStartNanos = nowNanos;
        }
        // On a slow link a probe queues behind the batch, and a second copy would only halve the bandwidth.
        PendingBatch oldest = findOldestBatch();
        boolean isLeaderSilent = nowNanos - leaderSilenceStartNanos
                >= FORWARD_DELAY_NANOS + (oldest == null ? 0 : oldest.estimateMaxTransferNanos() / 2);
        for (String member : shard.getMembersList()) {
            sendProbe(new Route(member, false), PROBE_INTERVAL_NANOS);
            if (isLeaderSilent) {
                sendProbe(new Route(member, true), PROBE_INTERVAL_NANOS);
            }
        }
    }

    private @Nullable PendingBatch findOldestBatch() {
        return recipients.isEmpty() ? null : recipients.firstEntry().getKey();
    }

    private void sendProbe(Route route, long intervalNanos) {
        long nowNanos = nanoClock.getAsLong();
        Long lastNanos = probeNanos.get(route);
        if ((lastNanos != null && nowNanos - lastNanos < intervalNanos) || !probedRoutes.add(route)) {
            return;
        }
        probeNanos.put(route, nowNanos);
        PendingBatch oldest = findOldestBatch();
        BatchId id = oldest == null
                ? BatchId.getDefaultInstance()
                : oldest.getBatch().getId();
        sendRequest(route, AppendRequest.newBuilder().setProbe(id), PROBE_TIMEOUT, reply -> {
            probedRoutes.remove(route);
            handleReply(route, oldest, reply);
            if (reply.getIsLeader()) {
                sendBatchesToLeader();
            }
        });
    }

    private void sendBatchesToLeader() {
        Route route = leader;
        if (route == null) {
            return;
        }
        recipients.forEach((batch, routes) -> {
            if (routes.add(route)) {
                sendRequest(
                        route, AppendRequest.newBuilder().setBatch(batch.getBatch()), batch.getCallTimeout(), reply -> {
                            routes.remove(route);
                            handleReply(route, batch, reply);
                        });
            }
        });
    }

    private void sendRequest(
            Route route, AppendRequest.Builder request, Duration timeout, Consumer<AppendReply> callback) {
        request.setShardId(shardId).setForwardTimeoutMs(route.isForwarded() ? timeout.toMillis() : 0);
        transport.sendRequest(route.member(), request.build(), timeout, callback);
    }

    private void handleReply(Route route, @Nullable PendingBatch batch, AppendReply reply) {
        if (!reply.getIsLeader()) {
            leader = route.equals(leader) ? null : leader;
        } else if (!route.isForwarded()) {
            leader = route;
            leaderSilenceStartNanos = null;
        } else if (leader == null || (!leader.isForwarded() && leaderSilenceStartNanos != null)) {
            leader = route;
        }
        if (batch != null) {
            batch.addReply(reply, nanoClock.getAsLong());
            if (batch.isAnswered() && recipients.remove(batch) != null) {
                penalizeIfLate(batch);
            }
        }
    }

    void penalizeIfLate(PendingBatch batch) {
        if (isLate(batch)) {
            long nowNanos = nanoClock.getAsLong();
            // Batches that waited for the same stall count once.
            long latencyNanos = Math.min(nowNanos - batch.getCreatedNanos(), nowNanos - penalizedThroughNanos);
            long penaltyNanos = Math.max(0, penaltyEndNanos - nowNanos) + PENALTY_FACTOR * latencyNanos;
            penaltyEndNanos = nowNanos + Math.min(MAX_PENALTY_NANOS, penaltyNanos);
            penalizedThroughNanos = nowNanos;
        }
    }

    private boolean hasLateBatch() {
        return !recipients.isEmpty() && isLate(recipients.firstEntry().getKey());
    }

    private boolean isLate(PendingBatch batch) {
        return nanoClock.getAsLong() - batch.getCreatedNanos() >= SLOW_APPEND_NANOS;
    }
}
