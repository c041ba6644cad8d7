package io.tidemark.benchmarks;

import java.time.Duration;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The length of a trial at one rate. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class TrialOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--warm-up",
            paramLabel = "<duration>",
            defaultValue = "20s",
            converter = DurationConverter.class,
            description = "Unmeasured time before each trial.")
    private Duration warmUp;

    private Duration duration;

    @Option(
            names = "--duration",
            defaultValue = "60s",
            converter = DurationConverter.class,
            description = "Measured time at each rate.")
    void setDuration(Duration duration) {
        if (duration.isZero()) {
            throw new ParameterException(spec.commandLine(), "--duration must be positive");
        }
        this.duration = duration;
    }

    public Duration getDuration() {
        return duration;
    }

    public Duration getWarmUp() {
        return warmUp;
    }
}
