package io.tidemark.index.vector.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.spi.FakeRows;
import io.tidemark.index.vector.RandomRecords;
import io.tidemark.index.vector.code.VectorSpace;
import io.tidemark.index.vector.kernel.CodeScanKernels;
import io.tidemark.index.vector.store.HeadTable;
import io.tidemark.index.work.TaskRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Bounds the counts that determine a batch's time. */
public final class ScanSchedulerTest {
    private static final int ROW_COUNT = 20_000;
    private static final int QUERY_COUNT = 64;

    @Test
    void batchSharesItsScansAndCollectsFewCandidates() {
        Random random = new Random(1);
        HeadTable head = new HeadTable(VectorSpace.EMBEDDING);
        for (int row = 0; row < ROW_COUNT; row++) {
            head.appendRow(row, RandomRecords.createRandomRecord(VectorSpace.EMBEDDING, random));
        }
        SourceView view = new SourceView(
                new FakeRows(List.of(), true), head.getTable(), true, 1, 1, 0, ROW_COUNT, ROW_COUNT, null);
        SearchRule rule = new SearchRule(VectorSpace.EMBEDDING, ROW_COUNT, 50, /* usesLists= */ false);
        List<CodeScan> scans = new ArrayList<>();
        for (int i = 0; i < QUERY_COUNT; i++) {
            QuerySearch query = new QuerySearch(VectorRequest.newBuilder()
                    .setVector(ByteString.copyFrom(RandomRecords.createRandomRecord(VectorSpace.EMBEDDING, random)))
                    .setHitCount(10)
                    .build());
            // As if an earlier partition had ended at the level of a 100th hit among 1M random vectors.
            query.predictor.recordStopLevel(query.getCode().convertToLevel(0.38));
            scans.addAll(new PartitionSearch(query, rule, List.of(new SourceMatches(view, null)), new ScoredLevels(0))
                    .startScan());
        }

        ScanScheduler.runScans(scans, TaskRunner.SERIAL);

        assertThat(scans.stream()
                        .map(scan -> scan.query.group)
                        .filter(Objects::nonNull)
                        .distinct())
                .hasSize(CodeScanKernels.HAS_WHOLE_TABLES ? 0 : QUERY_COUNT / QueryGroup.MAX_SIZE);
        assertThat(scans.stream().mapToInt(scan -> scan.candidates.getCount()).sum() / QUERY_COUNT)
                .isBetween(20, ROW_COUNT / 40);
    }
}
