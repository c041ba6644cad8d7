package io.tidemark.reader.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.platform.CpuSample;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuPressureTest {
    @ParameterizedTest
    @CsvSource({"500,100,0", "300,200,0.5", "100,300,1", "0,800,0.5"})
    void thePressureIsFullOnlyOnABusySharedMachine(int idleTicks, int processTicks, double expected) {
        assertThat(CpuPressure.computePressure(
                        new CpuSample(8, 0, 0, 0), new CpuSample(8, 800, idleTicks, processTicks)))
                .isEqualTo(expected);
    }
}
