package io.tidemark.client;

/** A delete that applies only if the live document still has the {@code commit_ts} {@code ifCommitTs}. */
public record ConditionalDelete(String id, long ifCommitTs) {}
