package io.tidemark.reader.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.reader.rpc.Call;
import io.tidemark.reader.rpc.ResponseSink;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives the policy with one simulated worker on a virtual clock. */
class CallQueueTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long TICK_NANOS = 10_000;
    private static final ReaderRequest SEARCH = ReaderRequest.newBuilder()
            .setVector(VectorRequest.getDefaultInstance())
            .build();

    /** The figures cover the second half of the run. */
    private record Outcome(double meanBatchSize, long maxWaitNanos, double refusedShare, double utilization) {}

    @Test
    void searchStartsAtOnceAtLightLoad() {
        assertThat(simulateLoad(64, 20).maxWaitNanos()).isZero();
    }

    @Test
    void batchesGrowBeforeTheWorkerSaturates() {
        Outcome outcome = simulateLoad(64, 2000);
        assertThat(outcome.meanBatchSize()).isGreaterThan(16);
        assertThat(outcome.utilization()).isLessThan(0.35);
        assertThat(outcome.maxWaitNanos()).isLessThanOrEqualTo(CallQueue.MAX_BATCH_INTERVAL_NANOS);
        assertThat(outcome.refusedShare()).isZero();
    }

    @Test
    void overloadIsRefusedAndTheRestWaitsBriefly() {
        Outcome outcome = simulateLoad(1, 2500);
        assertThat(outcome.refusedShare()).isBetween(0.6, 0.67);
        assertThat(outcome.utilization()).isGreaterThan(0.99);
        assertThat(outcome.maxWaitNanos()).isLessThan(70 * MILLISECOND);
    }

    @Test
    void lookupsRunWhileAllSearchThreadsAreBusy() {
        CallQueue queue = new CallQueue(1, () -> 1, 0);
        Call fetch = createCall(
                SEARCH.toBuilder().setFetch(FetchRequest.getDefaultInstance()).build(), 0, 0, 0);
        queue.offerCall(createCall(SEARCH, 0, 0, 0), 0);
        queue.offerCall(createCall(SEARCH, 0, 0, 0), 0);
        assertThat(queue.startBatch(0).isSearch()).isTrue();
        assertThat(queue.getDelayNanos(0)).isEqualTo(CallQueue.NO_WORK);
        queue.offerCall(fetch, 0);
        assertThat(queue.startBatch(0).calls()).containsExactly(fetch);
    }

    @Test
    void slowKeywordSearchesAreSpreadOverTheThreads() {
        CallQueue queue = createQueueOfSlowSearches();
        ReaderRequest keyword = SEARCH.toBuilder()
                .setKeyword(KeywordRequest.getDefaultInstance())
                .build();
        for (int i = 0; i < 8; i++) {
            queue.offerCall(createCall(keyword, 0, 0, 0), 0);
        }

        for (int thread = 0; thread < 4; thread++) {
            assertThat(queue.startBatch(0).calls()).hasSize(2);
        }
    }

    @Test
    void slowVectorSearchesAreBatchedByCollection() {
        CallQueue queue = createQueueOfSlowSearches();
        for (int collectionId : List.of(1, 2, 3, 1, 4, 5, 1, 3)) {
            queue.offerCall(createCall(SEARCH, collectionId, 0, 0), 0);
        }

        for (List<Long> expectedIds : List.of(List.of(1L, 2L, 1L, 1L), List.of(3L, 4L, 3L), List.of(5L))) {
            assertThat(queue.startBatch(0).calls())
                    .map(call -> call.getScope().collectionId())
                    .isEqualTo(expectedIds);
        }
    }

    @Test
    void slicesOfOneCollectionFormSeparateBatches() {
        CallQueue queue = new CallQueue(16, () -> 4, 0);
        for (int partition : List.of(1, 2, 3, 1, 2, 3)) {
            queue.offerCall(createCall(SEARCH, 0, partition, 0), 0);
        }

        for (int partition : List.of(1, 2, 3)) {
            assertThat(queue.startBatch(0).calls())
                    .map(call -> call.getScope().partitions().nextSetBit(0))
                    .containsExactly(partition, partition);
        }
    }

    /** Returns a queue for four threads that has seen, before time 0, searches of which two fill a batch. */
    private static CallQueue createQueueOfSlowSearches() {
        long startNanos = -10_000 * MILLISECOND;
        CallQueue queue = new CallQueue(16, () -> 4, startNanos);
        for (long nowNanos = startNanos; nowNanos < 0; nowNanos += 100 * MILLISECOND) {
            queue.offerCall(createCall(SEARCH, 0, 0, nowNanos), nowNanos);
            queue.finishBatch(queue.startBatch(nowNanos), nowNanos + CallQueue.MAX_UNSHARED_BATCH_NANOS / 2);
        }
        return queue;
    }

    @Test
    void cancelledCallsDoNotRun() {
        CallQueue queue = new CallQueue(8, () -> 1, 0);
        AtomicBoolean isCancelled = new AtomicBoolean();
        Call cancelled = new Call(createScope(0, 0), SEARCH, new Deadline(0, 1000), new ResponseSink() {
            @Override
            public void addResponse(ReaderResponse response) {}

            @Override
            public boolean isCancelled() {
                return isCancelled.get();
            }
        });
        Call active = createCall(SEARCH, 0, 0, 0);
        queue.offerCall(cancelled, 0);
        queue.offerCall(active, 0);
        isCancelled.set(true);
        assertThat(queue.startBatch(0).calls()).containsExactly(active);
    }

    @Test
    void otherCollectionsBypassTheSlowSearchesOfOne() {
        CallQueue queue = new CallQueue(1, () -> 1, 0);
        queue.offerCall(createCall(SEARCH, 0, 0, 0), 0);
        queue.offerCall(createCall(SEARCH, 0, 0, 0), 0);
        assertThat(queue.startBatch(0)).isNotNull();
        Call other = createCall(SEARCH, 2, 0, 0);
        queue.offerCall(other, 0);
        queue.offerCall(createCall(SEARCH, 2, 0, 0), 0);

        long slowNanos = CallQueue.MAX_BATCH_INTERVAL_NANOS;
        assertThat(queue.getDelayNanos(0)).isEqualTo(slowNanos);
        assertThat(queue.startBatch(slowNanos).calls()).containsExactly(other);
        assertThat(queue.getDelayNanos(slowNanos)).isEqualTo(CallQueue.NO_WORK);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void collectionWithinItsShareIsAdmittedAndServedBehindALongQueue(int slowCollectionCount) {
        CallQueue queue = new CallQueue(1, () -> 2, 0);
        for (int index = 0; index < 256; index++) {
            queue.offerCall(createCall(SEARCH, index % slowCollectionCount, 0, 0), 0);
        }
        long now = 0;
        for (; now < 4000 * MILLISECOND; now += 100 * MILLISECOND) {
            queue.finishBatch(queue.startBatch(now), now + 100 * MILLISECOND);
        }
        assertThat(queue.startBatch(now)).isNotNull();
        assertThat(queue.startBatch(now)).isNotNull();
        Call first = createCall(SEARCH, 9, 0, now);
        Call second = createCall(SEARCH, 9, 0, now);

        assertThat(queue.offerCall(createCall(SEARCH, 0, 0, now), now)).isFalse();
        assertThat(queue.offerCall(first, now)).isTrue();
        CallQueue.Batch bypass = queue.startBatch(now);
        assertThat(bypass.calls()).containsExactly(first);
        assertThat(queue.offerCall(second, now)).isTrue();
        queue.finishBatch(bypass, now);
        assertThat(queue.startBatch(now).calls()).containsExactly(second);
    }

    /** A batch costs 1 ms, and 0.1 ms for each of its calls. */
    private static Outcome simulateLoad(int maxBatchSize, int callsPerSecond) {
        long halfNanos = 5000 * MILLISECOND;
        CallQueue queue = new CallQueue(maxBatchSize, () -> 1, 0);
        Deque<Long> arrivalTimes = new ArrayDeque<>();
        CallQueue.Batch running = null;
        long finishNanos = 0;
        long maxWaitNanos = 0;
        double batchCount = 0;
        double servedCount = 0;
        double refusedCount = 0;
        double busyNanos = 0;
        for (long now = 0; now < 2 * halfNanos; now += TICK_NANOS) {
            int weight = now >= halfNanos ? 1 : 0;
            if (now % (1000 * MILLISECOND / callsPerSecond) == 0) {
                if (queue.offerCall(createCall(SEARCH, 0, 0, now), now)) {
                    arrivalTimes.add(now);
                } else {
                    refusedCount += weight;
                }
            }
            if (running != null && now >= finishNanos) {
                queue.finishBatch(running, now);
                running = null;
            }
            if (running == null) {
                running = queue.startBatch(now);
                if (running != null) {
                    finishNanos = now + MILLISECOND + running.calls().size() * MILLISECOND / 10;
                    maxWaitNanos = Math.max(maxWaitNanos, weight * (now - arrivalTimes.getFirst()));
                    running.calls().forEach(_ -> arrivalTimes.remove());
                    batchCount += weight;
                    servedCount += weight * running.calls().size();
                }
            }
            busyNanos += running == null ? 0 : weight * TICK_NANOS;
        }
        return new Outcome(
                servedCount / batchCount,
                maxWaitNanos,
                refusedCount / (refusedCount + servedCount),
                busyNanos / halfNanos);
    }

    private static Call createCall(ReaderRequest request, long collectionId, int partition, long arrivalNanos) {
        return new Call(createScope(collectionId, partition), request, new Deadline(arrivalNanos, 1000), _ -> {});
    }

    private static BatchScope createScope(long collectionId, int partition) {
        return new BatchScope(Lane.VECTOR, collectionId, 0, BitSet.valueOf(new long[] {1L << partition}));
    }
}
