package io.tidemark.client;

import java.util.List;

/** The progress of a {@link Purge}. It is complete exactly if it has no blockers. */
public record PurgeStatus(long purgeTs, boolean complete, List<Blocker> blockers) {
    /**
     * @param kind {@code retention}, {@code pin}, {@code absent_node}, {@code segments}, {@code object_store}, {@code node}
     *     or {@code damage}
     * @param name the setting, pin id or node name; empty for the other kinds
     */
    public record Blocker(String kind, String name, String message) {}
}
