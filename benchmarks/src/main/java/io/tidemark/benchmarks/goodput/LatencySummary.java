package io.tidemark.benchmarks.goodput;

import java.util.Map;

/** Percentiles of {@code count} requests, refused ones included, and the refusals by error code. */
public record LatencySummary(
        long count, double p50Ms, double p99Ms, double p999Ms, double maxMs, Map<String, Long> refusals) {
    public long countRefusals() {
        return refusals.values().stream().mapToLong(Long::longValue).sum();
    }
}
