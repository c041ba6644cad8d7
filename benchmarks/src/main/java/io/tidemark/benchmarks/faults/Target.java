package io.tidemark.benchmarks.faults;

/** The node that a fault hits. A log node is in three Raft groups, so it can match more than one target. */
public enum Target {
    CONTROLLER_LEADER,
    SHARD_LEADER,
    /** The log node that leads the fewest groups. */
    LOG_FOLLOWER,
    INDEXER,
    KEYWORD_READER,
    VECTOR_READER,
    BROKER,
    /** For faults that are not aimed at one node. */
    CLUSTER
}
