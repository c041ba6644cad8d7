package io.tidemark.broker.snapshot;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.broker.admission.RollbackGate;
import io.tidemark.query.route.PartitionReplicas;
import io.tidemark.query.route.ReaderPool;

/** Tells a broker that is cut off from one that only lacks some partitions or a lane, as all other brokers then do. */
public record ConnectivityCheck(ClusterView view, FreshnessProof freshness, ReaderPool readers) {
    /** Throws unless this broker can prove freshness, and has a fresh replica of at least one partition in one lane. */
    public void checkConnectivity() {
        RollbackGate.checkView(view);
        long nowNanos = System.nanoTime();
        long freshTs = freshness.getFreshTs(nowNanos);
        if (freshTs == FreshnessProof.NO_PROOF) {
            throw new TidemarkException(
                    ErrorCode.TOO_STALE,
                    "This broker has no recent cut from the controller; use another, and check the controller nodes");
        }
        if (readers.getAllReplicas().stream()
                .noneMatch(replicas ->
                        replicas.getServableTs(PartitionReplicas.NO_COLLECTION, nowNanos) >= Math.max(1, freshTs))) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "This broker reaches no fresh replica; use another, and check the readers in GET /v1/status");
        }
    }
}
