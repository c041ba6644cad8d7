package io.tidemark.platform;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuSampleTest {
    @Test
    void countsOnlyTheAllowedCpusThatAreOnline() {
        String systemStat = """
                cpu  9000 0 0 9000 0 0 0 0 0 0
                cpu0 1 2 3 40 50 6 7 800 900 0
                cpu1 5000 0 0 5000 0 0 0 0 0 0
                cpu2 100 0 0 200 0 0 0 0 0 0
                intr 17
                """;
        assertThat(CpuSample.parseSample(
                        "Cpus_allowed:\td\nCpus_allowed_list:\t0,2-3\n",
                        systemStat,
                        "7 (a) b) S 1 7 7 0 -1 4 5 6 7 8 20 3 400 500"))
                .isEqualTo(new CpuSample(2, 409, 290, 23));
    }
}
