package io.tidemark.controller.placement;

/** The condition of one partition on one node. */
enum ReplicaHealth {
    CAUGHT_UP,
    /** Not yet served by a live node, and still within its timeout. */
    LOADING,
    /** Silent or lagging, but still within its timeout. */
    PENDING,
    /** Alive, but behind for longer than its timeout. */
    LAGGING,
    DEAD;

    boolean isFailed() {
        return this == LAGGING || this == DEAD;
    }
}
