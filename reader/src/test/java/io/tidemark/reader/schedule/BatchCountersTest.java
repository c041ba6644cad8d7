package io.tidemark.reader.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderStageTotals;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.reader.rpc.Call;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BatchCountersTest {
    @Test
    void countsABatchOnceForEachOfItsStages() {
        Call fetch = createCall(ReaderRequest.newBuilder().setFetch(FetchRequest.getDefaultInstance()));
        Call probe =
                createCall(ReaderRequest.newBuilder().setIsProbe(true).setKeyword(KeywordRequest.getDefaultInstance()));
        BatchCounters counters = new BatchCounters();

        counters.recordBatch(List.of(fetch, probe, fetch), 110, 140);
        counters.recordBatch(List.of(fetch), 150, 155);
        counters.recordBatch(List.of(), 160, 170);

        NodeReport.Builder report = NodeReport.newBuilder();
        counters.fillReport(report);
        assertThat(report.getReaderStagesMap())
                .isEqualTo(Map.of("fetch", createTotals(2, 3, 70, 25), "probe", createTotals(1, 1, 10, 10)));
    }

    private static Call createCall(ReaderRequest.Builder request) {
        BatchScope scope = new BatchScope(Lane.KEYWORD, 1, 1, BitSet.valueOf(new long[] {1}));
        return new Call(scope, request.build(), new Deadline(100, 1000), _ -> {});
    }

    private static ReaderStageTotals createTotals(int batchCount, int callCount, long waitNanos, long busyNanos) {
        return ReaderStageTotals.newBuilder()
                .setBatchCount(batchCount)
                .setCallCount(callCount)
                .setWaitNanos(waitNanos)
                .setBusyNanos(busyNanos)
                .build();
    }
}
