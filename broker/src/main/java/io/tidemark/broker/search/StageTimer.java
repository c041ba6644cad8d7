package io.tidemark.broker.search;

import java.util.LinkedHashMap;
import java.util.Map;

/** Measures the consecutive stages of one search. It reads no clock unless it is enabled. */
final class StageTimer {
    private final boolean isEnabled;
    private final Map<String, Long> stageNanos;
    private long stageStartNanos;

    StageTimer(boolean isEnabled, long startNanos) {
        this.isEnabled = isEnabled;
        this.stageNanos = isEnabled ? new LinkedHashMap<>() : Map.of();
        this.stageStartNanos = startNanos;
    }

    /** Adds the time since the previous call to {@code stage}. */
    void finishStage(String stage) {
        if (isEnabled) {
            long nowNanos = System.nanoTime();
            stageNanos.merge(stage, nowNanos - stageStartNanos, Long::sum);
            stageStartNanos = nowNanos;
        }
    }

    Map<String, Long> getStageNanos() {
        return stageNanos;
    }
}
