package io.tidemark.benchmarks.scale;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The load of one trial, from all clients together. */
record Phase(double rate, double changeRate, Duration duration, int samplesPerClass, int cursorCount) {
    static final String FORMAT = "RATE:CHANGE_RATE:SECONDS:SAMPLES:CURSORS";

    Phase {
        if (!(rate > 0) || !(changeRate >= 0) || !duration.isPositive() || samplesPerClass < 0 || cursorCount < 0) {
            throw new IllegalArgumentException(
                    "a trial's rate and duration must be positive, and its change rate, samples and cursors not negative");
        }
    }

    static final class Converter implements ITypeConverter<Phase> {
        @Override
        public Phase convert(String value) {
            String[] fields = value.split(":", -1);
            if (fields.length != 5) {
                throw new TypeConversionException("expected " + FORMAT + ", but got " + value);
            }
            return new Phase(
                    Double.parseDouble(fields[0]),
                    Double.parseDouble(fields[1]),
                    Duration.ofSeconds(Long.parseLong(fields[2])),
                    Integer.parseInt(fields[3]),
                    Integer.parseInt(fields[4]));
        }
    }
}
