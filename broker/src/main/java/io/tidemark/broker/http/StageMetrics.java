package io.tidemark.broker.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.tidemark.api.Stage;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** One histogram for each {@link Stage}. Thread-safe. */
final class StageMetrics implements Stage.Listener {
    private final Map<Stage, Timer> timers = new EnumMap<>(Stage.class);

    StageMetrics(MeterRegistry registry) {
        for (Stage stage : Stage.values()) {
            timers.put(
                    stage,
                    Timer.builder("tidemark.stage.duration")
                            .description("The latency of one step of a read, or of a batch of writes")
                            .tag("stage", stage.name().toLowerCase(Locale.ROOT))
                            .serviceLevelObjectives(BrokerMetrics.listLatencyBuckets())
                            .register(registry));
        }
    }

    @Override
    public void recordDuration(Stage stage, long durationNanos) {
        Objects.requireNonNull(timers.get(stage)).record(durationNanos, TimeUnit.NANOSECONDS);
    }
}
