package io.tidemark.reader.replica;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Role;
import java.util.Map;
import java.util.WeakHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a replica once a segment that it lacks is repaired or a loss is accepted, and the supervisor loads it again. The other
 * replicas of the lane wait for the first, so that unaffected reads stay available. Confined to the supervisor.
 */
final class IncompleteReplicaReloader {
    private static final Logger LOG = LoggerFactory.getLogger(IncompleteReplicaReloader.class);

    /** The wait for each preceding reader, which may be down. */
    private static final long PEER_TIMEOUT_MICROS = 20_000_000;

    private static final long STATUS_INTERVAL_MICROS = 1_000_000;

    private final ReplicaPeers peers;
    private final ClusterView view;
    private final Map<Replica, Long> repairedTsByReplica = new WeakHashMap<>();

    IncompleteReplicaReloader(String nodeName, Role role, ControllerClient controller) {
        peers = new ReplicaPeers(nodeName, role, controller);
        view = controller.getView();
    }

    void reloadIfRepaired(Replica replica) {
        if (!replica.needsReload()) {
            return;
        }
        long nowTs = view.getLatestCut().getTs();
        long waitMicros = nowTs - repairedTsByReplica.computeIfAbsent(replica, _ -> nowTs);
        if (!replica.isServing()
                || waitMicros >= PEER_TIMEOUT_MICROS * peers.getOwnIndex(replica)
                || peers.hasServingPeer(replica, nowTs / STATUS_INTERVAL_MICROS)) {
            LOG.info(
                    "Reloading partition {}, because a damaged segment was repaired or its loss accepted",
                    replica.getPartition());
            replica.retire();
        }
    }
}
