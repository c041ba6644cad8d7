package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testsupport.ExpectedFailure;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ErasureSettingsTest {
    @Test
    void defaultDelayFollowsARetentionOfADayOrMore() {
        assertThat(Settings.parseOverrides(Map.of("log_retention", "23h")).maxErasureDelay())
                .hasHours(24);
        assertThat(Settings.parseOverrides(Map.of("log_retention", "24h")).maxErasureDelay())
                .hasHours(48);
        assertThat(Settings.parseOverrides(Map.of("snapshot_retention", "72h")).maxErasureDelay())
                .hasHours(96);
    }

    @Test
    void delayMustLeaveTimeForACopyOfTheStore() {
        assertThatThrownBy(() -> Settings.parseOverrides(Map.of("max_erasure_delay", "14m")))
                .hasMessageContaining("must exceed 840s, but is 14m");
        assertThat(Settings.parseOverrides(Map.of("max_erasure_delay", "841s")).maxErasureDelay())
                .hasSeconds(841);
        assertThat(Settings.parseOverrides(Map.of("max_erasure_delay", "301s", "log_retention", "2m"))
                        .maxErasureDelay())
                .hasSeconds(301);
        assertThat(Settings.parseOverrides(Map.of("snapshot_retention", "1435m"))
                        .maxErasureDelay())
                .hasMinutes(1435 + 24 * 60);
    }

    @Test
    void copyHoldAndLogFollowALongLogRetention() {
        for (long hourCount : new long[] {2, 23, 24, 25, 876_000}) {
            Settings settings = Settings.parseOverrides(Map.of("log_retention", hourCount + "h"));

            assertThat(settings.computeStoreCopyHold()).hasMinutes(hourCount * 60 + 13);
            assertThat(settings.computeEffectiveLogRetention()).hasMinutes(hourCount * 60 + 15);
            assertThat(settings.computeErasureWait()).isLessThan(settings.maxErasureDelay());
        }
        Settings settings = Settings.parseOverrides(Map.of("log_retention", "62m"));
        assertThat(settings.computeStoreCopyHold()).hasMinutes(61);
        assertThat(settings.computeEffectiveLogRetention()).hasMinutes(62);
    }

    @Test
    void sparseCopyHoldLeavesHalfOfTheRemainingDelayToErasures() {
        Settings settings =
                Settings.parseOverrides(Map.of("log_retention", "876000h", "snapshot_retention", "876000h"));

        assertThat(settings.maxErasureDelay()).hasHours(876_024);
        assertThat(settings.maxErasureDelay().minus(settings.computeErasureWait()))
                .hasSeconds((24 * 60 - 61) * 30);
    }

    @Test
    @ExpectedFailure(bug = "n9_tight_delay_shortens_copy_hold", message = "the copy hold")
    void aTightDelayLeavesTheWholeCopyHold() {
        Settings settings = Settings.parseOverrides(Map.of("log_retention", "3h", "max_erasure_delay", "181m"));

        assertThat(settings.computeStoreCopyHold()).as("the copy hold").isEqualTo(settings.computeRequiredCopyHold());
    }

    @Test
    void explicitDelayMustExceedBothRetentions() {
        assertThatThrownBy(() -> Settings.parseOverrides(Map.of("max_erasure_delay", "10m")))
                .hasMessageContaining("is 10m and log_retention is 10m");
        assertThatThrownBy(() -> Settings.parseOverrides(Map.of("max_erasure_delay", "1h", "snapshot_retention", "2h")))
                .hasMessageContaining("is 1h and snapshot_retention is 2h");
    }
}
