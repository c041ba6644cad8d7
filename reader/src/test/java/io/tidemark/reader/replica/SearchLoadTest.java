package io.tidemark.reader.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Ticker;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchLoadTest {
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"0.01, 0.98, 1, 0.25", "0.45, 0.1, 1, 0.1", "0.75, 0, 0.5, 0", "8, 0, 0, 0"})
    void sharesFollowTheRunningSearches(double runningCount, double spareShare, double ownShare, double otherShare) {
        SearchLoad load = new SearchLoad(() -> (long) (runningCount * nowNanos), new Ticker() {
            @Override
            public long read() {
                return nowNanos;
            }
        });
        load.recordRead(2);
        nowNanos = TimeUnit.MINUTES.toNanos(1);

        load.recordRead(1);

        assertThat(load.getSpareTimeShare()).isCloseTo(spareShare, within(1e-6));
        assertThat(load.getBulkTimeShare(1)).isCloseTo(ownShare, within(1e-6));
        assertThat(load.getBulkTimeShare(2)).isCloseTo(otherShare, within(1e-6));
    }
}
