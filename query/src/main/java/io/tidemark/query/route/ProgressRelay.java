package io.tidemark.query.route;

import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.MergerState;
import java.time.Duration;
import java.util.BitSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides which readers report their progress to this broker: those that it merges for, whose progress it relays to the other
 * brokers, and any that no merger relays. The second rule needs no agreement, and covers every failure of a merger.
 */
public record ProgressRelay(ReaderPool readers, MergerRouter mergers) {
    public static final long INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

    static final long RELAY_TIMEOUT_NANOS = 5 * INTERVAL_NANOS;

    /** After a longer silence the merger may be cut off from a healthy reader. */
    static final long MAX_RELAYED_SILENCE_NANOS = Duration.ofMillis(200).toNanos();

    /** Up to this many subscriptions, every reader reports every cut. */
    private static final int MAX_UNPACED_READER_COUNT = 32;

    /** The budget for messages that carry only progress. Heartbeats, about 7 a second from each reader, can exceed it. */
    private static final int PROGRESS_MESSAGES_PER_SECOND = 2_000;

    /** Updates the subscriptions, and returns the state to relay. */
    public MergerState.Builder updateSubscriptions(long nowNanos) {
        BitSet ownPartitions = mergers.findLocalPartitions();
        Set<ReaderPeer> ownReaders = readers.listReaders(ownPartitions);
        // The other brokers would not see more frequent reports.
        int intervalMs = mergers.countRanges() > 1 ? (int) TimeUnit.NANOSECONDS.toMillis(INTERVAL_NANOS) : 0;
        if (ownReaders.size() > MAX_UNPACED_READER_COUNT) {
            intervalMs = Math.max(intervalMs, ownReaders.size() * 1000 / PROGRESS_MESSAGES_PER_SECOND);
        }
        long timeoutNanos = RELAY_TIMEOUT_NANOS + mergers.computeTimeoutExtensionNanos(nowNanos);
        for (ReaderPeer reader : readers.getReaders()) {
            boolean isSubscribed = ownReaders.contains(reader) || nowNanos - reader.getLastRelayNanos() >= timeoutNanos;
            reader.setProgressInterval(isSubscribed ? intervalMs : ReaderPeer.UNSUBSCRIBED);
        }
        MergerState.Builder state = MergerState.newBuilder();
        ownReaders.stream()
                .map(reader -> reader.createRelay(nowNanos))
                .filter(Objects::nonNull)
                .forEach(state::addReaders);
        for (Lane lane : ReaderPool.LANES) {
            ownPartitions.stream()
                    .filter(partition -> !readers.getReplicas(lane, partition).isReachable(nowNanos))
                    .forEach(state.addUnreachablePartitionsBuilder().setLane(lane)::addPartitions);
        }
        return state;
    }
}
