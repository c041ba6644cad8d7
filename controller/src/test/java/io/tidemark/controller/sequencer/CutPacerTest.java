package io.tidemark.controller.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CutPacerTest {
    private static final int REQUESTS_PER_ENTRY = 100;

    private final CutPacer pacer = new CutPacer();

    @Test
    void cutIsDueOnceTheRoundIsComplete() {
        commitCut(0, 2);

        assertThat(pacer.scheduleDemandCut(50_000, 1)).isEqualTo(50_000 + CutPacer.MAX_GATHER_MICROS);
        assertThat(pacer.scheduleDemandCut(51_000, 1)).isEqualTo(50_000 + CutPacer.MAX_GATHER_MICROS);
        assertThat(pacer.scheduleDemandCut(52_000, 2)).isLessThanOrEqualTo(52_000);
    }

    @Test
    void roundThatTookTwoCutsCountsAsAWhole() {
        commitCut(0, 1);
        commitCut(15_000, 1);

        assertThat(pacer.scheduleDemandCut(50_000, 1)).isGreaterThan(50_000);
        assertThat(pacer.scheduleDemandCut(51_000, 2)).isLessThanOrEqualTo(51_000);
    }

    @Test
    void stoppedBrokerDelaysOnlyOneCut() {
        commitCut(0, 2);
        commitCut(pacer.scheduleDemandCut(50_000, 1), 1);

        assertThat(pacer.scheduleDemandCut(100_000, 1)).isLessThanOrEqualTo(100_000);
    }

    private void commitCut(long nowMicros, long entryCount) {
        pacer.recordCut(nowMicros);
        pacer.refundUnusedInterval(entryCount * REQUESTS_PER_ENTRY);
        pacer.recordSequencedEntries(entryCount);
    }
}
