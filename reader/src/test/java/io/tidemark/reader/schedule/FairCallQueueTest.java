package io.tidemark.reader.schedule;

import static io.tidemark.reader.schedule.FairCallQueue.NO_WORK;
import static io.tidemark.reader.schedule.FairCallQueue.QUANTUM_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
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
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** All times are virtual. */
class FairCallQueueTest {
    private static final long MS = 1_000_000;
    private static final ReaderRequest KEYWORD = ReaderRequest.newBuilder()
            .setKeyword(KeywordRequest.getDefaultInstance())
            .build();
    private static final ReaderRequest FACETS = ReaderRequest.newBuilder()
            .setKeyword(KeywordRequest.newBuilder().addFacetFields("status"))
            .build();
    private static final ReaderRequest FETCH = ReaderRequest.newBuilder()
            .setFetch(FetchRequest.getDefaultInstance())
            .build();
    private static final ReaderRequest VECTOR = ReaderRequest.newBuilder()
            .setVector(VectorRequest.getDefaultInstance())
            .build();

    private long nowNanos;
    private FairCallQueue queue = createQueue(1);

    @Test
    void anIdleReaderStartsEachCallAtOnce() {
        for (int i = 0; i < 10; i++) {
            offerCalls(1, VECTOR, 1);
            assertThat(runBatch(5 * MS).calls).hasSize(1);
        }
        assertThat(queue.getDelayNanos(nowNanos)).isEqualTo(NO_WORK);
    }

    @Test
    void vectorBatchesGrowWithTheLoadAndTheCpuPressure() {
        queue = createQueue(8);
        assertThat(measureBatchSize(200)).isEqualTo(1);
        assertThat(measureBatchSize(2_000)).isBetween(39, 41);
        assertThat(measureBatchSize(8_000)).isEqualTo(64);
        assertThat(measureBatchSize(200)).isEqualTo(1);
        queue.setCpuPressure(0);
        assertThat(measureBatchSize(2_000)).isBetween(3, 6);
    }

    /** Returns the size of the last batch of one second. A batch costs 2 ms, and 0.1 ms for each search. */
    private int measureBatchSize(int callsPerSecond) {
        ToLongFunction<CallBatch> cost = batch -> 2 * MS + batch.calls.size() * MS / 10;
        List<CallBatch> running = new ArrayList<>();
        int batchSize = 0;
        for (int i = 0; i < callsPerSecond; i++) {
            nowNanos += 1_000 * MS / callsPerSecond;
            while (!running.isEmpty()
                    && nowNanos - running.getFirst().startNanos
                            >= cost.applyAsLong(running.getFirst()) / running.getFirst().threadCount) {
                CallBatch finished = running.removeFirst();
                queue.finishBatch(finished, cost.applyAsLong(finished));
            }
            offerCalls(1, VECTOR, 1);
            CallBatch batch = queue.startBatch(nowNanos);
            if (batch != null) {
                running.add(batch);
                batchSize = batch.calls.size();
            }
        }
        running.forEach(batch -> queue.finishBatch(batch, cost.applyAsLong(batch)));
        return batchSize;
    }

    @Test
    void aLongScanStaysOneBatchAndBorrowsTheFreeCores() {
        queue = createQueue(8);
        offerCalls(1, VECTOR, 1);
        runBatch(2 * MS);
        offerCalls(1, VECTOR, 20);
        assertThat(runBatch(40 * MS).threadCount).isEqualTo(4);
        offerCalls(2, FACETS, 1);
        startBatch();
        offerCalls(1, VECTOR, 60);
        CallBatch batch = startBatch();
        assertThat(batch.calls).hasSize(60);
        assertThat(batch.threadCount).isEqualTo(7);
    }

    @Test
    void twoScansOverlapOnAllCores() {
        queue = createQueue(4);
        offerCalls(1, VECTOR, 1);
        runBatch(2 * MS);
        for (int i = 0; i < 2; i++) {
            offerCalls(1, VECTOR, 40);
            assertThat(startBatch().threadCount).isEqualTo(4);
            nowNanos += FairCallQueue.MAX_SCAN_INTERVAL_NANOS;
        }
        offerCalls(1, VECTOR, 40);
        assertThat(queue.getDelayNanos(nowNanos)).isEqualTo(NO_WORK);
    }

    @Test
    void shortCallsOfManyCollectionsShareOneThread() {
        queue = createQueue(8);
        for (int collectionId = 0; collectionId < 10; collectionId++) {
            offerCalls(collectionId, KEYWORD, 1);
        }
        for (int i = 0; i < 10; i++) {
            CallBatch batch = startBatch();
            assertThat(queue.startBatch(nowNanos)).isNull();
            nowNanos += MS / 10;
            queue.finishBatch(batch, MS / 10);
        }
    }

    @Test
    void backloggedCollectionsGetEqualThreadTime() {
        offerCalls(1, KEYWORD, 5_000);
        offerCalls(2, KEYWORD, 5_000);
        long[] threadNanos = new long[3];
        while (nowNanos < 1_900 * MS) {
            CallBatch batch = startBatch();
            int collectionId = (int) batch.flow.key.collectionId();
            nowNanos += batch.calls.size() * (collectionId == 1 ? MS / 5 : 15 * MS);
            queue.finishBatch(batch, nowNanos - batch.startNanos);
            threadNanos[collectionId] += nowNanos - batch.startNanos;
        }
        assertThat(Math.abs(threadNanos[1] - threadNanos[2])).isLessThanOrEqualTo(15 * MS);
    }

    @Test
    void aNewCollectionAndAFetchPassABacklog() {
        offerCalls(1, KEYWORD, 1_000);
        runBatch(MS);
        offerCalls(2, KEYWORD, 1);
        offerCalls(1, FETCH, 1);
        assertThat(runBatch(MS).flow.key.collectionId()).isEqualTo(2);
        assertThat(runBatch(MS).flow.key.kind()).isEqualTo(CallFlow.Kind.LOOKUP);
    }

    @Test
    void expensiveCallsOfManyCollectionsLeaveThreadsForCheapOnes() {
        for (int collectionId = 1; collectionId <= 256; collectionId++) {
            offerCalls(collectionId, FACETS, 2);
        }
        startBatch();
        startBatch();
        assertThat(queue.getDelayNanos(nowNanos)).isEqualTo(NO_WORK);
        offerCalls(1, KEYWORD, 1);
        assertThat(startBatch().flow.key.isExpensive()).isFalse();
    }

    @Test
    void longCallsOfSeveralKindsLeaveAThreadForAnotherCollection() {
        for (int i = 0; i < 2; i++) {
            offerCalls(1, KEYWORD, 1);
            runBatch(100 * MS);
        }
        offerCalls(1, KEYWORD, 1);
        offerCalls(1, FACETS, 1);
        startBatch();
        assertThat(queue.startBatch(nowNanos)).isNull();

        offerCalls(2, FACETS, 1);
        assertThat(startBatch().flow.key.collectionId()).isEqualTo(2);
    }

    @Test
    void callThatIsRepeatedWithoutASizeLimitDoesNotWaitAgain() {
        offerCalls(1, FACETS, 255);
        ReaderRequest repeated = FACETS.toBuilder().setHasMemoryPermit(true).build();
        offerCalls(1, repeated, 1);

        assertThat(startBatch().calls.getFirst().getRequest()).isEqualTo(repeated);
    }

    @Test
    void callsThatRanWhileLongOnesWaitedDoNotCountAgainstTheirCollectionLater() {
        for (int collectionId = 10; collectionId < 13; collectionId++) {
            offerCalls(collectionId, FACETS, 1);
        }
        startBatch();
        startBatch();
        for (int i = 0; i < 500; i++) {
            offerCalls(1, KEYWORD, 1);
            runBatch(MS);
        }
        offerCalls(2, KEYWORD, 5_000);
        runBatches(20);
        offerCalls(1, KEYWORD, 1);
        assertThat(List.of(runBatch(MS), runBatch(MS))).anyMatch(batch -> batch.flow.key.collectionId() == 1);
    }

    @Test
    void anUnexpectedlySlowCallDelaysAnotherCollectionByOneQuantum() {
        offerCalls(1, KEYWORD, 2);
        startBatch();
        offerCalls(2, KEYWORD, 1);
        assertThat(queue.startBatch(nowNanos)).isNull();
        assertThat(queue.getDelayNanos(nowNanos)).isEqualTo(QUANTUM_NANOS);
        nowNanos += QUANTUM_NANOS;
        assertThat(startBatch().flow.key.collectionId()).isEqualTo(2);
    }

    @Test
    void aSecondThreadJoinsForAQuantumOfWorkOrOfWaiting() {
        queue = createQueue(4);
        offerCalls(1, KEYWORD, 1);
        startBatch();
        offerCalls(1, KEYWORD, 1);
        assertThat(queue.getDelayNanos(nowNanos)).isEqualTo(QUANTUM_NANOS);
        assertThat(queue.getDelayNanos(nowNanos + QUANTUM_NANOS)).isZero();
        offerCalls(1, KEYWORD, 16);
        assertThat(queue.getDelayNanos(nowNanos)).isZero();
    }

    @Test
    void vectorSearchesOfDifferentPartitionsShareABatch() {
        for (int i = 0; i < 20; i++) {
            queue.offerCall(createCall(1, i % 2, VECTOR), nowNanos);
        }
        assertThat(startBatch().calls).hasSize(20);
    }

    @Test
    void aLongCallThatCannotFinishInTimeIsDroppedForANewerOne() {
        offerCalls(1, FACETS, 4);
        runBatch(300 * MS);
        runBatch(300 * MS);
        offerCalls(1, FACETS, 1);
        CallBatch batch = startBatch();
        assertThat(batch.expiringCalls).hasSize(2);
        assertThat(batch.calls)
                .singleElement()
                .matches(call -> call.getDeadline().arrivalNanos() == nowNanos);
    }

    @Test
    void cancelledCallsDoNotRun() {
        AtomicBoolean isCancelled = new AtomicBoolean();
        Call active = createCall(1, 0, VECTOR);
        Call cancelled = new Call(active.getScope(), VECTOR, active.getDeadline(), new ResponseSink() {
            @Override
            public void addResponse(ReaderResponse response) {}

            @Override
            public boolean isCancelled() {
                return isCancelled.get();
            }
        });
        queue.offerCall(cancelled, nowNanos);
        queue.offerCall(active, nowNanos);
        isCancelled.set(true);
        assertThat(startBatch().calls).containsExactly(active);
    }

    @Test
    void aFetchWaitsAtMostOneQuantumWhileAllSearchThreadsAreBusy() {
        offerCalls(1, KEYWORD, 1_000);
        while (queue.startBatch(nowNanos) != null) {
            nowNanos += QUANTUM_NANOS;
        }
        offerCalls(1, FETCH, 1);
        nowNanos += QUANTUM_NANOS;
        assertThat(startBatch().flow.key.kind()).isEqualTo(CallFlow.Kind.LOOKUP);
    }

    @Test
    void oneCollectionFillsOnlyHalfOfTheMemory() {
        queue = new FairCallQueue(1, 64, 100 << 10);
        int acceptedCount = 0;
        while (queue.offerCall(createCall(1, 0, KEYWORD), nowNanos)) {
            acceptedCount++;
        }
        assertThat(acceptedCount).isBetween(48, 50);
        offerCalls(2, KEYWORD, 20);
    }

    @Test
    void callAboveTheMemoryLimitRefusesOnlyOtherSuchCalls() {
        queue = new FairCallQueue(1, 64, 100 << 10);
        ReaderRequest.Builder large = KEYWORD.toBuilder();
        large.getKeywordBuilder().addTerms(ByteString.copyFrom(new byte[100 << 10]));
        offerCalls(1, large.build(), 1);

        offerCalls(2, KEYWORD, 20);
        assertThat(queue.offerCall(createCall(3, 0, large.build()), nowNanos)).isFalse();
        while (queue.getDelayNanos(nowNanos) != FairCallQueue.NO_WORK) {
            runBatch(MS);
        }
        offerCalls(3, large.build(), 1);
    }

    private void runBatches(int batchCount) {
        for (int i = 0; i < batchCount; i++) {
            runBatch(MS);
        }
    }

    private CallBatch runBatch(long durationNanos) {
        CallBatch batch = startBatch();
        nowNanos += durationNanos;
        queue.finishBatch(batch, durationNanos);
        return batch;
    }

    private CallBatch startBatch() {
        return Objects.requireNonNull(queue.startBatch(nowNanos), "no batch can start");
    }

    private void offerCalls(long collectionId, ReaderRequest request, int callCount) {
        for (int i = 0; i < callCount; i++) {
            assertThat(queue.offerCall(createCall(collectionId, 0, request), nowNanos))
                    .isTrue();
        }
    }

    private Call createCall(long collectionId, int partition, ReaderRequest request) {
        BatchScope scope = new BatchScope(Lane.VECTOR, collectionId, 0, BitSet.valueOf(new long[] {1L << partition}));
        return new Call(scope, request, new Deadline(nowNanos, 1_000), _ -> {});
    }

    private static FairCallQueue createQueue(int coreCount) {
        return new FairCallQueue(coreCount, 64, 1 << 30);
    }
}
