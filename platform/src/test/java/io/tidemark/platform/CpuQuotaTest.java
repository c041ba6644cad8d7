package io.tidemark.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuQuotaTest {
    @TempDir
    Path mountPoint;

    @Test
    void readsTheLimitsOfAGroupAndItsAncestors() throws IOException {
        writeGroup("pod", "400000 100000", 900);
        writeGroup("pod/unlimited", "max 100000", 800);
        writeGroup("pod/unlimited/container", "75000 50000", 700);

        assertThat(CpuQuota.readQuotas(mountPoint, "1:name=systemd:/other\n0::/pod/unlimited/container\n"))
                .containsExactly(new CpuQuota(1.5, 700), new CpuQuota(4, 900));
        assertThat(CpuQuota.readQuotas(mountPoint, "0::/\n")).isEmpty();
        assertThat(CpuQuota.readQuotas(mountPoint.resolve("pod"), "0::/\n")).containsExactly(new CpuQuota(4, 900));
    }

    @Test
    void anExhaustedQuotaHasNoIdleCpuOnAnIdleMachine() {
        CpuSample earlier = new CpuSample(64, 0, 0, 0).applyQuota(new CpuQuota(4, 0));
        CpuSample later = new CpuSample(64, 6_400, 6_000, 100).applyQuota(new CpuQuota(4, 4_000_000));

        assertThat(later.computeIdleCpuCount(earlier)).isZero();
        assertThat(later.computeOtherProcessCpuCount(earlier)).isEqualTo(3);
    }

    private void writeGroup(String path, String limit, long usageMicros) throws IOException {
        Path group = Files.createDirectories(mountPoint.resolve(path));
        Files.writeString(group.resolve("cpu.max"), limit + "\n");
        Files.writeString(group.resolve("cpu.stat"), "usage_usec " + usageMicros + "\nuser_usec 1\n");
    }
}
