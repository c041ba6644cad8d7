package io.tidemark.controller;

import com.google.common.base.Splitter;
import io.tidemark.api.proto.Cut;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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

    /** @param offsetMicros a timestamp less the uptime. A cut is observed after it was stamped, so the largest is the best. */
    private record Calibration(long offsetMicros, long skippedMicros) {}

    private final Path file;
    private final Path procDirectory;
    private volatile @Nullable Calibration calibration;

    UptimeClock(Path dataDirectory, Path procDirectory) {
        this.file = dataDirectory.resolve(FILE_NAME);
        this.procDirectory = procDirectory;
        try {
            List<String> lines = Files.readAllLines(file);
            if (lines.size() == 3 && lines.getFirst().equals(readBootId())) {
                calibration = new Calibration(Long.parseLong(lines.get(1)), Long.parseLong(lines.get(2)));
            }
        } catch (IOException | NumberFormatException e) {
            LOG.debug("Cannot read {}, so the last outage is not measured", file, e);
        }
    }

    void recordCut(Cut cut) {
        try {
            Calibration known = calibration;
            long offsetMicros = cut.getTs() - readUptimeMicros();
            if (known == null || offsetMicros - known.offsetMicros() > MIN_OFFSET_STEP_MICROS) {
                Path temporaryFile = file.resolveSibling(FILE_NAME + ".tmp");
                Files.write(
                        temporaryFile,
                        List.of(readBootId(), Long.toString(offsetMicros), Long.toString(cut.getSkippedMicros())));
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
                calibration = new Calibration(offsetMicros, cut.getSkippedMicros());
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
                        .setSkippedMicros(known.skippedMicros())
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
