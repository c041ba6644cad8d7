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
 * member that claims to lead. Probes carry no records, so they add little load to a leader that is merely slow.
 */
final class ShardAppender {
    /** A batch without a reply for this long is late: it triggers probes and a penalty. */
    static final long SLOW_APPEND_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** After a late batch, other shards are preferred for this multiple of its latency, so few writes meet a slow one. */
    private static final int PENALTY_FACTOR = 100;

    private static final long MAX_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    /** Calls a member. */
    interface Transport {
        /** Runs {@code callback} later on the writer's thread; a failed call gives the default reply. */
        void sendRequest(String member, AppendRequest request, Duration timeout, Consumer<AppendReply> callback);
    }

    private final int shardId;
    private final Transport transport;
    private final LongSupplier nanoClock;
    // The unanswered batches, oldest first, each with the members that have an outstanding call for it.
    private final LinkedHashMap<PendingBatch, Set<String>> recipients = new LinkedHashMap<>();
    private final Set<String> probedMembers = new HashSet<>();
    private final Map<String, Long> probeNanos = new HashMap<>();
    private @Nullable String leader;
    private long penaltyEndNanos;

    ShardAppender(int shardId, Transport transport, LongSupplier nanoClock) {
        this.shardId = shardId;
        this.transport = transport;
        this.nanoClock = nanoClock;
        this.penaltyEndNanos = nanoClock.getAsLong();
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

    /** Returns the age of the oldest unanswered batch, plus what remains of the latency of the last late one. */
    long estimateDelayNanos(long nowNanos) {
        long ageNanos = recipients.isEmpty()
                ? 0
                : nowNanos - recipients.firstEntry().getKey().getCreatedNanos();
        return ageNanos + Math.max(0, penaltyEndNanos - nowNanos) / PENALTY_FACTOR;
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

    void probeIfUnavailable(LogShard shard) {
        if (isAvailable()) {
            return;
        }
        long nowNanos = nanoClock.getAsLong();
        PendingBatch oldest =
                recipients.isEmpty() ? null : recipients.firstEntry().getKey();
        AppendRequest request = AppendRequest.newBuilder()
                .setShardId(shardId)
                .setProbe(
                        oldest == null
                                ? BatchId.getDefaultInstance()
                                : oldest.getBatch().getId())
                .build();
        for (String member : shard.getMembersList()) {
            Long lastNanos = probeNanos.get(member);
            if ((lastNanos == null || nowNanos - lastNanos >= PROBE_INTERVAL_NANOS) && probedMembers.add(member)) {
                probeNanos.put(member, nowNanos);
                transport.sendRequest(member, request, PROBE_TIMEOUT, reply -> {
                    probedMembers.remove(member);
                    handleReply(member, oldest, reply);
                    if (reply.getIsLeader()) {
                        sendBatchesToLeader();
                    }
                });
            }
        }
    }

    private void sendBatchesToLeader() {
        String member = leader;
        if (member == null) {
            return;
        }
        recipients.forEach((batch, members) -> {
            if (members.add(member)) {
                AppendRequest request = AppendRequest.newBuilder()
                        .setShardId(shardId)
                        .setBatch(batch.getBatch())
                        .build();
                transport.sendRequest(member, request, batch.getCallTimeout(), reply -> {
                    members.remove(member);
                    handleReply(member, batch, reply);
                });
            }
        });
    }

    private void handleReply(String member, @Nullable PendingBatch batch, AppendReply reply) {
        if (reply.getIsLeader()) {
            leader = member;
        } else if (member.equals(leader)) {
            leader = null;
        }
        if (batch != null) {
            batch.addReply(reply, nanoClock.getAsLong());
            if (batch.isAnswered() && recipients.remove(batch) != null) {
                penalizeIfLate(batch);
            }
        }
    }

    private void penalizeIfLate(PendingBatch batch) {
        if (isLate(batch)) {
            long nowNanos = nanoClock.getAsLong();
            long penaltyNanos = Math.min(MAX_PENALTY_NANOS, PENALTY_FACTOR * (nowNanos - batch.getCreatedNanos()));
            penaltyEndNanos = nowNanos + Math.max(penaltyNanos, penaltyEndNanos - nowNanos);
        }
    }

    private boolean hasLateBatch() {
        return !recipients.isEmpty() && isLate(recipients.firstEntry().getKey());
    }

    private boolean isLate(PendingBatch batch) {
        return nanoClock.getAsLong() - batch.getCreatedNanos() >= SLOW_APPEND_NANOS;
    }
}
