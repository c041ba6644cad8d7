package io.tidemark.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "Thu Aug 13 09:15:00 +0000 2026",
                "Thu Aug 13 09:15:00 2026",
                "Thu Aug 13 11:15:00 2026 +0200",
                "Thu Aug 13 09:15:00 AM UTC 2026",
                "Thu Aug 13 02:15:00 PDT 2026",
                "Thu Aug 13 2026 11:15:00 GMT+0200 (Central European Summer Time)",
                "Thursday, August 13th, 2026 at 9:15 a.m.",
                "Thursday, 13-Aug-26 09:15:00 GMT",
                "Aug 13, 2026, 9:15:00\u202fAM",
                "Aug 13, 2026, 2:45\u00a0PM GMT+5:30",
                "Aug 13 2026  9:15AM",
                "13/08/2026 09:15",
                "8/13/2026 9:15:00 AM",
                "8/13/26, 9:15 AM",
                "13.08.2026, 11:15 CEST",
                "13/Aug/2026:09:15:00 +0000",
                "2026-08-13 09:15:00,000",
                "2026-08-13 09:15:00 +0000 UTC",
                "2026-08-13 04:15 AM -0500",
                "20260813T091500Z"
            })
    void readsADateWithATime(String text) {
        assertThat(Timestamps.parseEpochMs(text))
                .hasValue(Instant.parse("2026-08-13T09:15:00Z").toEpochMilli());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "04/04/2026|2026-04-04",
                "Wed 03/04/2026|2026-03-04",
                "Fri 03/04/2026|2026-04-03",
                "Sept. 1, 2026|2026-09-01",
                "1st of September 2026|2026-09-01",
                "2026.5.1|2026-05-01",
                "01MAY2026|2026-05-01"
            })
    void readsADateAsMidnight(String text, String expectedDate) {
        assertThat(Timestamps.parseEpochMs(text))
                .hasValue(Instant.parse(expectedDate + "T00:00:00Z").toEpochMilli());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "03/04/2026",
                "03.04.2026 10:00",
                "13/08/26",
                "31/02/2026",
                "Mon Aug 13 2026",
                "Aug 13 09:15:00",
                "13 Foo 2026",
                "2026-08-13 09:15 CST",
                "2026-08-13 13:15 PM",
                "2026-08-13 25:15",
                "2026-08-13 09:15 2027"
            })
    void refusesAnAmbiguousOrImpossibleDate(String text) {
        assertThat(Timestamps.parseEpochMs(text)).isEmpty();
    }
}
