package io.tidemark.cli.importer;

import com.google.common.base.CharMatcher;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the date spellings that have exactly one meaning. A time without an offset is in UTC. */
final class Timestamps {
    static final String DESCRIPTION =
            "an unambiguous date, such as 2026-03-04T10:00:00Z (03/04/2026 can be in March or April)";

    /** CST, BST and IST are absent because each names several zones. */
    private static final Map<String, Integer> OFFSET_HOURS_BY_ZONE = Map.ofEntries(
            Map.entry("Z", 0),
            Map.entry("UTC", 0),
            Map.entry("GMT", 0),
            Map.entry("CET", 1),
            Map.entry("CEST", 2),
            Map.entry("EET", 2),
            Map.entry("EEST", 3),
            Map.entry("JST", 9),
            Map.entry("EDT", -4),
            Map.entry("EST", -5),
            Map.entry("MDT", -6),
            Map.entry("MST", -7),
            Map.entry("PDT", -7),
            Map.entry("PST", -8));

    /** The year follows the time in the output of date(1) and git. JavaScript and mail add a comment to the offset. */
    private static final Pattern DATE_TIME = Pattern.compile("(?<date>.+?)(?:,? AT |,? |,|T|(?<=/\\d{4}):)"
            + "(?<time>\\d{1,2}:\\d\\d(?::\\d\\d(?:[.,]\\d{1,9})?)?)(?: ?(?<half>[AP])\\.?M\\.?)?(?<year> \\d{4})?"
            + " ?(?:(?:UTC|GMT)?(?<offset>[+-]\\d\\d?(?::?\\d\\d){0,2})(?: [A-Z]{3,5}| \\([^()]+\\))?"
            + "|(?<zone>[A-Z]{1,4}))?(?<lastYear> \\d{4})?");

    private static final Pattern BASIC_ISO = Pattern.compile("^(\\d{4})(\\d\\d)(\\d\\d)T(\\d\\d)(\\d\\d)(\\d\\d)");
    private static final Pattern WEEKDAY =
            Pattern.compile("\\b(MON|TUE|WED|THU|FRI|SAT|SUN)(?:S|NES|RS?|UR)?(?:DAY)?\\b");
    /** An ordinal's suffix, or the last letter of "Sept". */
    private static final Pattern SUFFIX = Pattern.compile("(?<=\\d)(?:ST|ND|RD|TH)(?: OF)?\\b|(?<=SEP)T\\b");

    private static final CharMatcher DATE_SEPARATOR = CharMatcher.anyOf(" ,./-");
    private static final int MAX_LENGTH = 100;
    private static final DateTimeFormatter TIME_24_HOURS = createTimeFormat("H", "");
    private static final DateTimeFormatter TIME_12_HOURS = createTimeFormat("h", "a");

    /** @param formats every reading of a date that matches {@code shape} */
    private record DateLayout(Pattern shape, List<DateTimeFormatter> formats) {
        DateLayout(String shape, String... patterns) {
            this(
                    Pattern.compile(shape),
                    Stream.of(patterns).map(Timestamps::createDateFormat).toList());
        }
    }

    private static final List<DateLayout> DATE_LAYOUTS = List.of(
            new DateLayout("\\d{4} \\d+ \\d+", "uuuu M d"),
            new DateLayout("\\d{4} [A-Z]+ \\d+", "uuuu [MMMM][MMM] d"),
            new DateLayout("\\d+ \\d+ \\d{4}", "d M uuuu", "M d uuuu"),
            new DateLayout("\\d\\d? \\d+ \\d\\d", "d M yy", "M d yy", "yy M d"),
            new DateLayout("\\d+ ?[A-Z]+ ?\\d{4}", "d[ ][MMMM][MMM][ ]uuuu"),
            new DateLayout("\\d\\d? [A-Z]+ \\d\\d", "d [MMMM][MMM] yy"),
            new DateLayout("[A-Z]+ \\d+ \\d{4}", "[MMMM][MMM] d uuuu"));

    private Timestamps() {}

    /** Returns milliseconds since the Unix epoch. */
    static OptionalLong parseEpochMs(String text) {
        return parseInstant(text).stream().mapToLong(Instant::toEpochMilli).findFirst();
    }

    static Optional<Instant> parseInstant(String text) {
        if (text.length() > MAX_LENGTH) {
            return Optional.empty();
        }
        String normalized = BASIC_ISO
                .matcher(CharMatcher.whitespace().trimAndCollapseFrom(text, ' ').toUpperCase(Locale.ROOT))
                .replaceFirst("$1-$2-$3T$4:$5:$6");
        Matcher parts = DATE_TIME.matcher(normalized);
        if (!parts.matches()) {
            return parseDate(normalized).map(date -> date.atStartOfDay().toInstant(ZoneOffset.UTC));
        }
        try {
            LocalTime time = parseTime(parts.group("time").replace(',', '.'), parts.group("half"));
            ZoneOffset offset = parseOffset(parts.group("offset"), parts.group("zone"));
            StringBuilder dateText = new StringBuilder();
            parts.appendReplacement(dateText, "${date}${year}${lastYear}");
            return parseDate(dateText.toString()).map(date -> date.atTime(time).toInstant(offset));
        } catch (DateTimeException invalidTime) {
            return Optional.empty();
        }
    }

    private static LocalTime parseTime(String time, @Nullable String halfOfDay) {
        return halfOfDay == null
                ? LocalTime.parse(time, TIME_24_HOURS)
                : LocalTime.parse(time + halfOfDay + "M", TIME_12_HOURS);
    }

    private static ZoneOffset parseOffset(@Nullable String offset, @Nullable String zone) {
        if (zone == null) {
            return offset == null ? ZoneOffset.UTC : ZoneOffset.of(offset.replaceFirst("^([+-])(?=\\d:)", "$1\\0"));
        }
        Integer hours = OFFSET_HOURS_BY_ZONE.get(zone);
        if (hours == null) {
            throw new DateTimeException("the zone " + zone + " is unknown or ambiguous");
        }
        return ZoneOffset.ofHours(hours);
    }

    /** Returns the date if exactly one reading of {@code text} exists and agrees with its weekday. */
    private static Optional<LocalDate> parseDate(String text) {
        Matcher weekday = WEEKDAY.matcher(text);
        String weekdayPrefix = weekday.find() ? weekday.group(1) : "";
        String fields = DATE_SEPARATOR.trimAndCollapseFrom(
                SUFFIX.matcher(weekday.replaceFirst("")).replaceAll(""), ' ');
        Set<LocalDate> dates = new HashSet<>();
        for (DateLayout layout : DATE_LAYOUTS) {
            if (!layout.shape().matcher(fields).matches()) {
                continue;
            }
            for (DateTimeFormatter format : layout.formats()) {
                try {
                    dates.add(LocalDate.parse(fields, format));
                } catch (DateTimeException _) {
                    // The date does not exist in this order of fields.
                }
            }
        }
        dates.removeIf(date -> !date.getDayOfWeek().name().startsWith(weekdayPrefix));
        return dates.size() == 1 ? dates.stream().findFirst() : Optional.empty();
    }

    /** In {@code pattern}, yy is a year from 1970 to 2069. */
    private static DateTimeFormatter createDateFormat(String pattern) {
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
        String[] parts = pattern.split("yy", -1);
        builder.appendPattern(parts[0]);
        if (parts.length > 1) {
            builder.appendValueReduced(ChronoField.YEAR, 2, 2, 1970).appendPattern(parts[1]);
        }
        return builder.toFormatter(Locale.ENGLISH).withResolverStyle(ResolverStyle.STRICT);
    }

    private static DateTimeFormatter createTimeFormat(String hourPattern, String suffixPattern) {
        return new DateTimeFormatterBuilder()
                .appendPattern(hourPattern + ":mm[:ss]")
                .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
                .appendPattern(suffixPattern)
                .toFormatter(Locale.ENGLISH)
                .withResolverStyle(ResolverStyle.STRICT);
    }
}
