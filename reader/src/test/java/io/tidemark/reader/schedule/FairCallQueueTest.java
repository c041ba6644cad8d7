package io.tidemark.reader.schedule;

import static io.tidemark.reader.schedule.FairCallQueue.NO_WORK;
import static io.tidemark.reader.schedule.FairCallQueue.QUANTUM_NANOS;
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
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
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

    private final List<ReaderResponse> responses = new ArrayList<>();
    private long nowNanos;
    private FairCallQueue queue = createQueue(1);

    @Test
    void anIdleReaderStartsEachCallAtOnce() {
        for (int i = 0; i < 10; i++) {
            offerCalls(1, VECTOR, 1);
            assertThat(runTurn(5 * MS).calls).hasSize(1);
        }
        assertThat(queue.getDelayNanos(nowNanos)).isEqualTo(NO_WORK);
    }

    @Test
    void vectorBatchesGrowWithTheLoad() {
        assertThat(measureBatchSize(500)).isEqualTo(1);
        assertThat(measureBatchSize(5_000)).isBetween(9, 11);
        assertThat(measureBatchSize(8_000)).isBetween(35, 41);
    }

    /** A batch costs 1 ms, and 0.1 ms for each search. */
    private int measureBatchSize(int callsPerSecond) {
        int batchSize = 0;
        for (int i = 0; i < 50; i++) {
            batchSize = (int) Math.max(1, (MS + batchSize * MS / 10) * callsPerSecond / (1_000 * MS));
            offerCalls(1, VECTOR, batchSize);
            batchSize = runTurn(MS + batchSize * MS / 10).calls.size();
        }
        return batchSize;
    }

    @Test
    void aLargeVectorBatchIsDividedAmongTheFreeCoresOnly() {
        queue = createQueue(2);
        offerCalls(1, VECTOR, 100);
        assertThat(startTurn().calls).hasSize(50);
        assertThat(runTurn(50 * MS).calls).hasSize(50);
        offerCalls(1, VECTOR, 60);
        assertThat(runTurn(60 * MS).calls).hasSize(60);
        assertThat(responses.getLast().getQueueDelayMs()).isPositive();
    }

    @Test
    void backloggedCollectionsGetEqualThreadTime() {
        offerCalls(1, KEYWORD, 5_000);
        offerCalls(2, KEYWORD, 5_000);
        long[] threadNanos = new long[3];
        while (nowNanos < 900 * MS) {
            Turn turn = startTurn();
            int collectionId = (int) turn.flow.key.collectionId();
            do {
                nowNanos += collectionId == 1 ? MS / 5 : 15 * MS;
            } while (queue.extendTurn(turn, nowNanos));
            queue.finishTurn(turn, nowNanos);
            threadNanos[collectionId] += nowNanos - turn.startNanos;
        }
        assertThat(Math.abs(threadNanos[1] - threadNanos[2])).isLessThanOrEqualTo(15 * MS);
    }

    @Test
    void aNewCollectionAndAFetchPassABacklog() {
        offerCalls(1, KEYWORD, 1_000);
        runTurn(MS);
        offerCalls(2, KEYWORD, 1);
        offerCalls(1, FETCH, 1);
        assertThat(runTurn(MS).flow.key.collectionId()).isEqualTo(2);
        assertThat(runTurn(MS).flow.key.isLookup()).isTrue();
    }

    @Test
    void expensiveCallsOfManyCollectionsLeaveThreadsForCheapOnes() {
        for (int collectionId = 1; collectionId <= 256; collectionId++) {
            offerCalls(collectionId, FACETS, 2);
        }
        startTurn();
        startTurn();
        assertThat(queue.getDelayNanos(nowNanos)).isEqualTo(NO_WORK);
        offerCalls(1, KEYWORD, 1);
        assertThat(startTurn().flow.key.isExpensive()).isFalse();
    }

    @Test
    void longCallsOfSeveralKindsLeaveAThreadForAnotherCollection() {
        offerCalls(1, KEYWORD, 3);
        runTurn(100 * MS);
        runTurn(100 * MS);
        offerCalls(1, FACETS, 1);
        startTurn();
        assertThat(queue.startTurn(nowNanos)).isNull();

        offerCalls(2, FACETS, 1);
        assertThat(startTurn().flow.key.collectionId()).isEqualTo(2);
    }

    @Test
    void callThatIsRepeatedWithoutASizeLimitDoesNotWaitAgain() {
        offerCalls(1, FACETS, 255);
        ReaderRequest repeated =
                FACETS.toBuilder().setMaxResponseBytes(Integer.MAX_VALUE).build();
        offerCalls(1, repeated, 1);

        assertThat(startTurn().calls.getFirst().getRequest()).isEqualTo(repeated);
    }

    @Test
    void callsThatRanWhileLongOnesWaitedDoNotCountAgainstTheirCollectionLater() {
        for (int collectionId = 10; collectionId < 13; collectionId++) {
            offerCalls(collectionId, FACETS, 1);
        }
        startTurn();
        startTurn();
        for (int i = 0; i < 500; i++) {
            offerCalls(1, KEYWORD, 1);
            runTurn(MS);
        }
        offerCalls(2, KEYWORD, 500);
        runTurns(20);
        offerCalls(1, KEYWORD, 1);
        assertThat(List.of(runTurn(MS), runTurn(MS))).anyMatch(turn -> turn.flow.key.collectionId() == 1);
    }

    @Test
    void anUnexpectedlySlowCallDelaysAnotherCollectionByOneQuantum() {
        offerCalls(1, KEYWORD, 2);
        startTurn();
        offerCalls(2, KEYWORD, 1);
        assertThat(queue.startTurn(nowNanos)).isNull();
        assertThat(queue.getDelayNanos(nowNanos)).isEqualTo(QUANTUM_NANOS);
        nowNanos += QUANTUM_NANOS;
        assertThat(startTurn().flow.key.collectionId()).isEqualTo(2);
    }

    @Test
    void aSecondThreadJoinsForAQuantumOfWorkOrOfWaiting() {
        queue = createQueue(4);
        offerCalls(1, KEYWORD, 2);
        startTurn();
        assertThat(queue.getDelayNanos(nowNanos)).isEqualTo(QUANTUM_NANOS);
        assertThat(queue.getDelayNanos(nowNanos + QUANTUM_NANOS)).isZero();
        offerCalls(1, KEYWORD, 10);
        assertThat(queue.getDelayNanos(nowNanos)).isZero();
    }

    @Test
    void vectorSearchesOfOtherPartitionsGoToOtherThreads() {
        queue = createQueue(4);
        for (int i = 0; i < 20; i++) {
            queue.offerCall(createCall(1, i % 2, VECTOR), nowNanos);
        }
        for (int partition : List.of(0, 1)) {
            assertThat(startTurn().calls)
                    .hasSize(10)
                    .allMatch(call -> call.getScope().partitions().get(partition));
        }
    }

    @Test
    void aLongCallThatCannotFinishInTimeIsShedForANewerOne() {
        offerCalls(1, FACETS, 4);
        runTurn(300 * MS);
        runTurn(300 * MS);
        offerCalls(1, FACETS, 1);
        Turn turn = startTurn();
        assertThat(turn.shedCalls).hasSize(2);
        assertThat(turn.calls)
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
        assertThat(startTurn().calls).containsExactly(active);
    }

    @Test
    void aFetchWaitsAtMostOneQuantumWhileAllSearchThreadsAreBusy() {
        offerCalls(1, KEYWORD, 1_000);
        while (queue.startTurn(nowNanos) != null) {
            nowNanos += QUANTUM_NANOS;
        }
        offerCalls(1, FETCH, 1);
        nowNanos += QUANTUM_NANOS;
        assertThat(startTurn().flow.key.isLookup()).isTrue();
    }

    @Test
    void oneCollectionFillsOnlyHalfOfTheMemory() {
        queue = new FairCallQueue(1, 64, 100 << 10, nowNanos);
        int acceptedCount = 0;
        while (queue.offerCall(createCall(1, 0, KEYWORD), nowNanos)) {
            acceptedCount++;
        }
        assertThat(acceptedCount).isBetween(48, 50);
        offerCalls(2, KEYWORD, 20);
    }

    @Test
    void aBacklogIsReportedOnlyAsItsCollectionsDelay() {
        offerCalls(1, KEYWORD, 200);
        runTurns(199);
        assertThat(responses.getLast().getQueueDelayMs()).isGreaterThan(100);
        assertThat(responses.getLast().getSharedQueueDelayMs()).isZero();
        offerCalls(2, KEYWORD, 1);
        runTurn(MS);
        assertThat(responses.getLast()).isEqualTo(ReaderResponse.getDefaultInstance());
    }

    @Test
    void manySmallCollectionsReportASharedDelay() {
        for (int collectionId = 0; collectionId < 200; collectionId++) {
            offerCalls(collectionId, KEYWORD, 1);
        }
        runTurns(200);
        assertThat(responses.getLast().getSharedQueueDelayMs()).isGreaterThan(100);
    }

    @Test
    void aShortPauseIsReportedBelowTheTarget() {
        offerCalls(1, KEYWORD, 5);
        runTurn(30 * MS);
        runTurns(4);
        assertThat(responses.getLast().getQueueDelayMs()).isBetween(1, 19);
    }

    private void runTurns(int turnCount) {
        for (int i = 0; i < turnCount; i++) {
            runTurn(MS);
        }
    }

    private Turn runTurn(long durationNanos) {
        Turn turn = startTurn();
        nowNanos += durationNanos;
        turn.calls.forEach(call -> call.complete(ReaderResponse.getDefaultInstance()));
        queue.finishTurn(turn, nowNanos);
        return turn;
    }

    private Turn startTurn() {
        return Objects.requireNonNull(queue.startTurn(nowNanos), "no turn can start");
    }

    private void offerCalls(long collectionId, ReaderRequest request, int callCount) {
        for (int i = 0; i < callCount; i++) {
            assertThat(queue.offerCall(createCall(collectionId, 0, request), nowNanos))
                    .isTrue();
        }
    }

    private Call createCall(long collectionId, int partition, ReaderRequest request) {
        BatchScope scope = new BatchScope(Lane.VECTOR, collectionId, 0, BitSet.valueOf(new long[] {1L << partition}));
        return new Call(scope, request, new Deadline(nowNanos, 1_000), responses::add);
    }

    private static FairCallQueue createQueue(int coreCount) {
        return new FairCallQueue(coreCount, 64, 1 << 30, 0);
    }
}
