package io.tidemark.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Cut;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UptimeClockTest {
    private static final Cut CUT =
            Cut.newBuilder().setTs(1_800_000_000_000_000L).setSkippedMicros(7).build();

    @TempDir
    Path directory;

    @Test
    void aLaterProcessOfTheSameBootMeasuresTheOutage() throws IOException {
        startClock("first", "100.25").recordCut(CUT, 0);
        // A replayed cut is observed late.
        startClock("first", "120.00").recordCut(CUT, 0);

        assertThat(startClock("first", "130.50").extrapolateCut())
                .isEqualTo(CUT.toBuilder().setTs(CUT.getTs() + 30_250_000).build());
        assertThat(startClock("second", "130.50").extrapolateCut()).isEqualTo(Cut.getDefaultInstance());
    }

    /** The timestamps skip by those 600 s or lose them. Either way, the cursors' clock has not counted them. */
    @ParameterizedTest
    @ValueSource(longs = {0, 600_000_000})
    void anOutageThatAnotherLeaderLeftOutCountsAgainstNoLaterCursor(long skipMicros) throws IOException {
        startClock("first", "100.00").recordCut(CUT, 0);
        Cut later = Cut.newBuilder()
                .setTs(CUT.getTs() + 2_000_000 + skipMicros)
                .setSkippedMicros(CUT.getSkippedMicros() + skipMicros)
                .build();
        startClock("first", "702.00").recordCut(later, CUT.getTs());
        startClock("first", "705.00").recordCut(CUT, 0);

        Cut extrapolated = startClock("first", "712.00").extrapolateCut();

        assertThat(extrapolated.getTs()).isEqualTo(CUT.getTs() + 612_000_000);
        assertThat(extrapolated.getTs() - extrapolated.getSkippedMicros())
                .isEqualTo(later.getTs() - later.getSkippedMicros() + 10_000_000);
    }

    @Test
    void aDamagedFileOrASystemWithoutUptimeMeasuresNothing() throws IOException {
        Files.writeString(directory.resolve("controller-uptime"), "first\n\0\0\n0\n7\n");
        assertThat(startClock("first", "1.00").extrapolateCut()).isEqualTo(Cut.getDefaultInstance());

        UptimeClock clock = new UptimeClock(directory, directory.resolve("missing"));
        clock.recordCut(CUT, 0);
        assertThat(clock.extrapolateCut()).isEqualTo(Cut.getDefaultInstance());
    }

    private UptimeClock startClock(String bootId, String uptimeSeconds) throws IOException {
        Path procDirectory = directory.resolve("proc");
        Files.writeString(
                Files.createDirectories(procDirectory.resolve("sys/kernel/random"))
                        .resolve("boot_id"),
                bootId + "\n");
        Files.writeString(procDirectory.resolve("uptime"), uptimeSeconds + " 999.99\n");
        return new UptimeClock(directory, procDirectory);
    }
}
