package io.tidemark.controller;

import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import io.tidemark.api.proto.Cut;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures an outage of the controllers without a wall clock. Linux's uptime runs through restarts of the process and
 * suspensions of the machine, so a file relates it to the timestamps. The file holds only until the next boot, and therefore
 * needs no fsync. Without it, or on another system, nothing is measured. One thread records, and any may extrapolate.
 */
final class UptimeClock {
    private static final Logger LOG = LoggerFactory.getLogger(UptimeClock.class);
    private static final String FILE_NAME = "controller-uptime";
    /** Exceeds the jitter of the observations, so the file is rarely written. */
    private static final long MIN_OFFSET_STEP_MICROS = 100_000;

    private static final int MICROSECOND_DIGIT_COUNT = 6;

    /**
     * A cut is observed after it was stamped, so the largest offset is the best.
     *
     * @param offsetMicros a timestamp less the uptime
     * @param cursorOffsetMicros the cursors' clock less the uptime, in the latest epoch. That clock can lose time between two.
     */
    private record Calibration(long offsetMicros, long epochStartTs, long cursorOffsetMicros) {
        boolean isOutdatedBy(Calibration observed) {
            Calibration merged = mergeWith(observed);
            return merged.epochStartTs != epochStartTs
                    || merged.offsetMicros - offsetMicros > MIN_OFFSET_STEP_MICROS
                    || merged.cursorOffsetMicros - cursorOffsetMicros > MIN_OFFSET_STEP_MICROS;
        }

        Calibration mergeWith(Calibration observed) {
            Calibration best = Comparators.max(
                    this,
                    observed,
                    Comparator.comparingLong(Calibration::epochStartTs)
                            .thenComparingLong(Calibration::cursorOffsetMicros));
            return new Calibration(
                    Math.max(offsetMicros, observed.offsetMicros), best.epochStartTs, best.cursorOffsetMicros);
        }
    }

    private final Path file;
    private final Path procDirectory;
    private volatile @Nullable Calibration calibration;

    UptimeClock(Path dataDirectory, Path procDirectory) {
        this.file = dataDirectory.resolve(FILE_NAME);
        this.procDirectory = procDirectory;
        try {
            List<String> lines = Files.readAllLines(file);
            if (lines.size() == 4 && lines.getFirst().equals(readBootId())) {
                calibration = new Calibration(
                        Long.parseLong(lines.get(1)), Long.parseLong(lines.get(2)), Long.parseLong(lines.get(3)));
            }
        } catch (IOException | NumberFormatException e) {
            LOG.debug("Cannot read {}, so the last outage is not measured", file, e);
        }
    }

    /** @param epochStartTs orders the epochs, and names that of {@code cut} */
    void recordCut(Cut cut, long epochStartTs) {
        try {
            Calibration known = calibration;
            long offsetMicros = cut.getTs() - readUptimeMicros();
            Calibration observed = new Calibration(offsetMicros, epochStartTs, offsetMicros - cut.getSkippedMicros());
            if (known == null || known.isOutdatedBy(observed)) {
                Calibration merged = known == null ? observed : known.mergeWith(observed);
                Path temporaryFile = file.resolveSibling(FILE_NAME + ".tmp");
                Files.write(
                        temporaryFile,
                        List.of(
                                readBootId(),
                                Long.toString(merged.offsetMicros()),
                                Long.toString(merged.epochStartTs()),
                                Long.toString(merged.cursorOffsetMicros())));
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
                calibration = merged;
            }
        } catch (IOException | NumberFormatException e) {
            LOG.debug("Cannot update {}", file, e);
        }
    }

    /** See {@link io.tidemark.controller.leader.MemberEnvironment#extrapolateCut}. */
    Cut extrapolateCut() {
        Calibration known = calibration;
        try {
            if (known != null) {
                return Cut.newBuilder()
                        .setTs(readUptimeMicros() + known.offsetMicros())
                        .setSkippedMicros(known.offsetMicros() - known.cursorOffsetMicros())
                        .build();
            }
        } catch (IOException | NumberFormatException e) {
            LOG.debug("Cannot read the uptime", e);
        }
        return Cut.getDefaultInstance();
    }

    private String readBootId() throws IOException {
        return Files.readString(procDirectory.resolve("sys/kernel/random/boot_id"))
                .strip();
    }

    private long readUptimeMicros() throws IOException {
        String seconds = Splitter.on(' ')
                .splitToList(Files.readString(procDirectory.resolve("uptime")))
                .getFirst();
        return new BigDecimal(seconds).movePointRight(MICROSECOND_DIGIT_COUNT).longValue();
    }
}
