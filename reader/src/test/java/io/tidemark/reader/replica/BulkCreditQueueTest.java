package io.tidemark.reader.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkCreditQueueTest {
    /** Requests 1 to 4 are applied together, in the first 40 ms. */
    @ParameterizedTest
    @CsvSource({"1, 40, 0", "0.25, 79, 2", "0.25, 80, 3", "0.25, 159, 4", "0.25, 160, 0", "0, 159, 1", "0, 640, 0"})
    void requestsLeaveEvenlyAtTheTimeShare(double timeShare, int nowMs, long expectedTs) {
        BulkCreditQueue queue = new BulkCreditQueue(_ -> timeShare, 0);

        queue.addBatch(createMutations(1, 2, 3, 4), 0, MILLISECONDS.toNanos(40));

        assertThat(queue.getFirstQueuedTs(MILLISECONDS.toNanos(nowMs))).isEqualTo(expectedTs);
    }

    @Test
    void delayAccumulatesUpToItsBound() {
        BulkCreditQueue queue = new BulkCreditQueue(_ -> 0, 0);
        long batchNanos = MILLISECONDS.toNanos(10);

        for (long commitTs = 1; commitTs <= 100; commitTs++) {
            queue.addBatch(createMutations(commitTs), (commitTs - 1) * batchNanos, commitTs * batchNanos);
        }

        long drainNanos = 100 * batchNanos + BulkCreditQueue.MAX_DELAY_NANOS;
        assertThat(queue.getFirstQueuedTs(drainNanos - 1)).isEqualTo(100);
        assertThat(queue.getFirstQueuedTs(drainNanos)).isZero();
    }

    private static List<Mutation> createMutations(long... commitTimestamps) {
        return LongStream.of(commitTimestamps)
                .mapToObj(commitTs -> new Mutation(commitTs, 1, Operation.getDefaultInstance()))
                .toList();
    }
}
