package io.tidemark.benchmarks;

import io.tidemark.node.Settings;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a duration as a setting does, but also accepts zero, and a bare number of seconds. */
public final class DurationConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String value) {
        String text = value.matches("[0-9]+") ? value + "s" : value;
        try {
            return text.matches("0(ms|s|m|h)") ? Duration.ZERO : Settings.parseDuration("the value", text);
        } catch (IllegalArgumentException exception) {
            throw new TypeConversionException(exception.getMessage());
        }
    }
}
