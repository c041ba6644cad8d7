package io.tidemark.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.proto.Entry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PendingWorkTest {
    /** A purge extends to a range of the log only if {@code min_built_ts} shows a batch from before it. */
    @ParameterizedTest
    @CsvSource({"50, 70", "70, 50"})
    void mergedReportHasTheOldestBatchOfBoth(long firstBuiltTs, long secondBuiltTs) {
        PendingWork work = new PendingWork();
        work.addReport(buildReport(0, 1, firstBuiltTs));
        work.addReport(buildReport(1, 2, secondBuiltTs));
        Entry.Builder entry = Entry.newBuilder();

        var _ = work.drainInto(entry);

        assertThat(entry.getShardReportsList()).containsExactly(buildReport(0, 2, 50));
    }

    private static ShardReport buildReport(long afterIndex, long lastIndex, long minBuiltTs) {
        return ShardReport.newBuilder()
                .setAfterIndex(afterIndex)
                .setLastIndex(lastIndex)
                .setMinBuiltTs(minBuiltTs)
                .build();
    }
}
