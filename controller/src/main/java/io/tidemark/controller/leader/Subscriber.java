package io.tidemark.controller.leader;

import io.tidemark.controller.proto.Heartbeat;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.ServerMessage;
import io.tidemark.controller.proto.ViewUpdate;
import io.tidemark.controller.state.ControllerState;
import java.util.List;

/**
 * A session that has been sent the full view, and is sent every later cut in order. For a node that a follower serves, the
 * leader sends several cuts in one message, so a failed follower delays the node's view but never stops it.
 */
final class Subscriber {
    /** Well below the 2 s after which a replica counts as lagging. A deferred cut also waits for the next cut. */
    static final long BATCH_INTERVAL_MICROS = 250_000;

    private final Session session;
    private final ViewFilter filter;
    private final ServerMessage.Builder unsent = ServerMessage.newBuilder();
    private boolean isBatching;
    private long nextBatchMicros = Long.MIN_VALUE;

    private Subscriber(Session session, Heartbeat heartbeat, ControllerState committed, boolean isFromFollower) {
        this.session = session;
        this.filter = new ViewFilter(heartbeat);
        unsent.setIsFromFollower(isFromFollower)
                .addUpdates(filter.filterFullView(committed.buildFullView(heartbeat.getKnownTs()), committed));
        sendReplies(List.of());
    }

    static Subscriber subscribeToLeader(Session session, Heartbeat heartbeat, ControllerState committed) {
        return new Subscriber(session, heartbeat, committed, false);
    }

    static Subscriber subscribeToFollower(Session session, Heartbeat heartbeat, ControllerState committed) {
        return new Subscriber(session, heartbeat, committed, true);
    }

    void updateBatching(Heartbeat heartbeat) {
        isBatching = heartbeat.getFollowerState() == Heartbeat.FollowerState.FOLLOWER_CAUGHT_UP;
    }

    /** @param committed the state after {@code changes} */
    void publishChanges(ViewUpdate changes, ControllerState committed, List<Reply> replies, long nowMicros) {
        unsent.addUpdates(filter.filterChanges(changes, committed));
        if (!isBatching || !replies.isEmpty() || nowMicros >= nextBatchMicros) {
            nextBatchMicros = nowMicros + BATCH_INTERVAL_MICROS;
            sendReplies(replies);
        }
    }

    /** Also sends the deferred cuts, because the receiver's view must include every cut that a reply refers to. */
    void sendReplies(List<Reply> replies) {
        session.sendMessage(unsent.addAllReplies(replies).build());
        unsent.clearUpdates().clearReplies();
    }
}
