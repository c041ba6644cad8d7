package io.tidemark.api;

/** A step of a read or write whose duration a broker reports; {@code docs/monitoring.md} describes each. */
public enum Stage {
    SNAPSHOT,
    ADMISSION,
    STATISTICS,
    PROBE,
    KEYWORD,
    VECTOR,
    FETCH,
    SCAN,
    LOG_APPEND,
    CUT;

    /** Must be thread-safe and must not block. */
    public interface Listener {
        void recordDuration(Stage stage, long durationNanos);
    }
}
