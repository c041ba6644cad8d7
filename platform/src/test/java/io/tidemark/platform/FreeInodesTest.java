package io.tidemark.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FreeInodesTest {
    @TempDir
    Path directory;

    @Test
    void diskWithoutInodesIsLowAndAcceptsOnlyAppendsToEssentialFiles() throws IOException {
        DiskSpace disk = new DiskSpace(() -> 1L << 30, 1L << 30, 64 << 20, () -> 0);
        DiskLimits.registerDirectory(directory, disk, new ReserveFile(directory.resolve("reserve"), disk));

        assertThat(disk.isLow()).isTrue();
        assertThatThrownBy(() -> disk.checkUnreservedSpace(1)).hasMessageContaining("0 free inodes");
        assertThatThrownBy(() -> DiskLimits.claimSmallFiles(directory)).isInstanceOf(DiskFullException.class);
        DiskLimits.claimSpace(directory, 1 << 20);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void countAgreesWithTheOperatingSystem() throws IOException {
        String[] counts = new ProcessBuilder("stat", "-f", "-c", "%c %d", directory.toString())
                .start()
                .inputReader()
                .readLine()
                .split(" ", -1);
        assumeTrue(Long.parseLong(counts[0]) > 0, "The file system has no limit on inodes");

        assertThat(DiskSpace.forDirectory(directory, 0).readFreeInodeCount())
                .isCloseTo(Long.parseLong(counts[1]), withinPercentage(10));
    }
}
