package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
    void explicitDelayMustExceedBothRetentions() {
        assertThatThrownBy(() -> Settings.parseOverrides(Map.of("max_erasure_delay", "10m")))
                .hasMessageContaining("is 10m and log_retention is 10m");
        assertThatThrownBy(() -> Settings.parseOverrides(Map.of("max_erasure_delay", "1h", "snapshot_retention", "2h")))
                .hasMessageContaining("is 1h and snapshot_retention is 2h");
    }
}
