package io.tidemark.cli.importer;

import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Parses the date spellings whose day and month cannot be confused. */
final class Timestamps {
    static final String DESCRIPTION =
            "a date with the year first or a month name, such as 2026-03-04T10:00:00Z (03/04/2026 is ambiguous)";

    private static final List<DateTimeFormatter> FORMATS = Stream.of(
                    "uuuu-M-d",
                    "uuuu/M/d",
                    "d/MMM/uuuu",
                    "d-MMM-uuuu",
                    "d/MMM/",
                    "d-MMM-",
                    "[EEE, ]d MMM uuuu",
                    "d MMMM uuuu",
                    "MMM d[,] uuuu",
                    "MMMM d[,] uuuu")
            .map(Timestamps::createFormat)
            .toList();

    private Timestamps() {}

    /** Returns milliseconds since the Unix epoch. A time without an offset is in UTC. */
    static OptionalLong parseEpochMs(String text) {
        for (DateTimeFormatter format : FORMATS) {
            try {
                TemporalAccessor parsed = format.parse(text);
                LocalTime time =
                        Objects.requireNonNullElse(parsed.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT);
                ZoneOffset offset = Objects.requireNonNullElse(parsed.query(TemporalQueries.offset()), ZoneOffset.UTC);
                return OptionalLong.of(
                        LocalDate.from(parsed).atTime(time).toInstant(offset).toEpochMilli());
            } catch (DateTimeParseException | ArithmeticException otherSpelling) {
                // The next format may match.
            }
        }
        return OptionalLong.empty();
    }

    /** A pattern without a year is followed by one of two digits, from 1970 to 2069. */
    private static DateTimeFormatter createFormat(String datePattern) {
        DateTimeFormatterBuilder builder =
                new DateTimeFormatterBuilder().parseCaseInsensitive().appendPattern(datePattern);
        if (!datePattern.contains("uuuu")) {
            builder.appendValueReduced(ChronoField.YEAR, 2, 2, 1970);
        }
        return builder.appendPattern("[,]['T'][ ][h:mm[:ss][ ]a][H:mm[:ss]")
                .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
                .appendPattern("[ ]['UTC']['GMT'][XXX][X]")
                .toFormatter(Locale.ENGLISH)
                .withResolverStyle(ResolverStyle.STRICT);
    }
}
