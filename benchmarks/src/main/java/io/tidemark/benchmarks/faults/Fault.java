package io.tidemark.benchmarks.faults;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** A kind of fault on a target. */
public record Fault(Kind kind, Target target) {
    public enum Kind {
        KILL(3),
        PAUSE(5),
        LONG_PAUSE(65),
        EMPTY_DISK(3),
        OLD_DISK(3),
        CORRUPT_FILES(3),
        TRUNCATED_FILES(3),
        /** Longer than the default {@code flush_interval}, so that uploads fail. */
        STORE_OUTAGE(40),
        /** Lasts until the replacement has flushed. */
        REPLACED_INDEXER(0),
        RESTART_ALL(0);

        private final int outageSeconds;

        Kind(int outageSeconds) {
            this.outageSeconds = outageSeconds;
        }

        Duration getOutage() {
            return Duration.ofSeconds(outageSeconds);
        }

        private boolean appliesTo(Target target) {
            return switch (this) {
                case KILL, PAUSE, LONG_PAUSE -> target != Target.CLUSTER;
                case EMPTY_DISK, OLD_DISK, CORRUPT_FILES, TRUNCATED_FILES ->
                    target != Target.CLUSTER && target != Target.BROKER;
                case STORE_OUTAGE, REPLACED_INDEXER, RESTART_ALL -> target == Target.CLUSTER;
            };
        }
    }

    static List<Fault> listFaults() {
        return Arrays.stream(Kind.values())
                .flatMap(kind ->
                        Arrays.stream(Target.values()).filter(kind::appliesTo).map(target -> new Fault(kind, target)))
                .toList();
    }

    /** Returns a name such as {@code long-pause/shard-leader}. */
    String getName() {
        return (kind + "/" + target).toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
