package io.tidemark.indexer.task;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.HeadSource;
import io.tidemark.index.segment.MergePolicy;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskHeapBudgetTest {
    @ParameterizedTest
    @CsvSource({"2, 448", "16, 448", "16, 768", "128, 768", "32, 8192", "256, 31744"})
    void allFlushesFitIntoAQuarterOfTheHeap(int processorCount, long heapMib) {
        long heapBytes = heapMib << 20;
        long flushBytes = new TaskHeapBudget(processorCount, heapBytes).getFlushHeapBytes() + HeadSource.MAX_HEAP_BYTES;
        assertThat(flushBytes * Task.Kind.FLUSH.computeThreadCount(processorCount, heapBytes))
                .isLessThanOrEqualTo(heapBytes / 4);
    }

    @Test
    void largeMergeWaitsForHeapAndSmallMergeDoesNot() throws Exception {
        TaskHeapBudget budget = new TaskHeapBudget(32, 768 << 20);
        FutureTask<Boolean> secondMerge = new FutureTask<>(() -> budget.runMerge(createMerge(15_000_000), () -> true));
        boolean hasOverlapped = budget.runMerge(createMerge(3_000_000), () -> {
            Thread thread = Thread.ofPlatform().start(secondMerge);
            AWAIT.until(() -> secondMerge.isDone() || thread.getState() == Thread.State.WAITING);
            return budget.runMerge(createMerge(1000), secondMerge::isDone);
        });
        assertThat(hasOverlapped).isFalse();
        assertThat(secondMerge.get()).isTrue();
    }

    private static MergePolicy.Merge createMerge(int rowCount) {
        return new MergePolicy.Merge(
                List.of(SegmentInfo.newBuilder().setRowCount(rowCount).build()), false);
    }
}
