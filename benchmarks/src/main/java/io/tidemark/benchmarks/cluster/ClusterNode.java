package io.tidemark.benchmarks.cluster;

import java.util.List;

/** A node's entry in {@code cluster.json}. */
public record ClusterNode(String name, List<String> roles, long pid, List<String> command, String dataDirectory) {}
