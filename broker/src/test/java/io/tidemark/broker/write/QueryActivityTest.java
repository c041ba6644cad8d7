package io.tidemark.broker.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class QueryActivityTest {
    @Test
    void followsTheRecentRate() {
        QueryActivity activity = new QueryActivity(0);

        assertThat(activity.isBusy(300, TimeUnit.SECONDS.toNanos(10))).isFalse();
        assertThat(activity.isBusy(400, TimeUnit.MILLISECONDS.toNanos(10_100))).isTrue();
        assertThat(activity.isBusy(1_300, TimeUnit.SECONDS.toNanos(11))).isTrue();
        assertThat(activity.isBusy(1_300, TimeUnit.MILLISECONDS.toNanos(11_100)))
                .isTrue();
        assertThat(activity.isBusy(1_310, TimeUnit.SECONDS.toNanos(12))).isFalse();
    }
}
