package io.tidemark.broker.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.testsupport.ExpectedFailure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteCreditsTest {
    private static final WriteFlow IMPORT = new WriteFlow(1, true);
    private static final long LARGE_BYTES = 1 << 20;
    private static final int COMMIT_MS = 50;

    private final Map<Long, Long> laggingTsByCollection = new HashMap<>();
    private long nowMs;
    private long appliedTs;
    private long firstUncreditedTs = Long.MAX_VALUE;
    private final WriteCredits credits = createCredits();

    @Test
    void creditsReturnWhenTheWriteIsAppliedNotWhenItCommits() {
        commitTwoLargeWrites();
        WriteCredits.Request waiting = requestCredits(IMPORT, 0, LARGE_BYTES);

        advanceTime(1000);
        assertThat(waiting.isAdmitted()).isFalse();
        appliedTs = 1;
        advanceTime(1);
        assertThat(waiting.isAdmitted()).isTrue();
    }

    @Test
    void writeWithAnUnknownOutcomeDelaysNoLaterWritesCredits() {
        requestCredits(IMPORT, 0, 1).recordUnknownOutcome(1_000);
        commitTwoLargeWrites();
        WriteCredits.Request waiting = requestCredits(IMPORT, 0, LARGE_BYTES);
        assertThat(waiting.isAdmitted()).isFalse();

        appliedTs = 2;
        advanceTime(1);
        assertThat(waiting.isAdmitted()).isTrue();
    }

    @Test
    void floodHoldsNeitherSmallWritesNorOtherPartitions() {
        commitTwoLargeWrites();

        assertThat(requestCredits(IMPORT, 0, LARGE_BYTES).isAdmitted()).isFalse();
        assertThat(requestCredits(IMPORT, 1, LARGE_BYTES).isAdmitted()).isTrue();
        for (int index = 0; index < 100; index++) {
            assertThat(requestCredits(new WriteFlow(1 + index % 2, false), 0, 1000)
                            .isAdmitted())
                    .isTrue();
        }
    }

    @Test
    void manyCollectionsShareOneLimit() {
        int admittedCount = 0;
        for (int collectionId = 0; collectionId < 1000; collectionId++) {
            admittedCount +=
                    requestCredits(new WriteFlow(collectionId, false), 0, 1024).isAdmitted() ? 1 : 0;
        }

        assertThat(admittedCount).isEqualTo(257);
    }

    @Test
    void collectionBacklogHoldsOnlyItsOwnImport() {
        commitTwoLargeWrites();
        WriteCredits.Request own = requestCredits(IMPORT, 0, LARGE_BYTES);
        List<WriteCredits.Request> others = Stream.generate(
                        () -> requestCredits(new WriteFlow(2, true), 0, LARGE_BYTES))
                .limit(2)
                .toList();
        assertThat(others.getLast().isAdmitted()).isFalse();

        appliedTs = 2;
        laggingTsByCollection.put(IMPORT.collectionId(), 0L);
        advanceTime(1);

        assertThat(own.isAdmitted()).isFalse();
        assertThat(others).allMatch(WriteCredits.Request::isAdmitted);
    }

    @Test
    void readerDelaysTheCreditsOfBulkWrites() {
        commitTwoLargeWrites();
        appliedTs = 2;
        firstUncreditedTs = 1;
        WriteCredits.Request waiting = requestCredits(IMPORT, 0, LARGE_BYTES);

        advanceTime(400);
        assertThat(waiting.isAdmitted()).isFalse();
        firstUncreditedTs = 2;
        advanceTime(1);
        assertThat(waiting.isAdmitted()).isTrue();
    }

    @Test
    void failedAndRefusedWritesHoldNoCredits() {
        WriteCredits.Request failing = requestCredits(IMPORT, 3, LARGE_BYTES);
        requestCredits(IMPORT, 3, LARGE_BYTES).recordCommit(1);
        WriteCredits.Request refused = requestCredits(IMPORT, 3, LARGE_BYTES);
        assertThatThrownBy(() -> refused.awaitAdmission(0))
                .isInstanceOf(TidemarkException.class)
                .hasMessageContaining("partition 3");

        failing.recordFailure();
        advanceTime(1);

        assertThat(refused.isAdmitted()).isFalse();
        assertThat(requestCredits(IMPORT, 3, LARGE_BYTES).isAdmitted()).isTrue();
    }

    @Test
    void fullQueueRefusesAtOnce() {
        commitTwoLargeWrites();
        for (int index = 0; index < WriteCredits.MAX_WAITING_COUNT_PER_FLOW; index++) {
            requestCredits(IMPORT, 0, LARGE_BYTES);
        }

        assertThatThrownBy(() -> requestCredits(IMPORT, 0, LARGE_BYTES)).isInstanceOf(TidemarkException.class);
    }

    /** Every broker always has a request waiting, and one reader applies the log at a fixed speed. */
    @ParameterizedTest
    @CsvSource({"1, 2000", "1, 100000", "10, 10000", "10, 100000", "30, 30000"})
    void floodKeepsTheReaderBusyAndWithinHalfOfTheStalenessLimit(int brokerCount, long readerBytesPerMs) {
        record Write(WriteCredits.Request request, long commitMs) {}
        long requestBytes = 100_000;
        int durationMs = 10_000;
        WriteCost cost = new WriteCost(IMPORT, Map.of(0, requestBytes));
        List<WriteCredits> brokers =
                Stream.generate(this::createCredits).limit(brokerCount).toList();
        List<WriteCredits.Request> nextRequests = new ArrayList<>(
                brokers.stream().map(broker -> broker.requestCredits(cost)).toList());
        Deque<Write> committingWrites = new ArrayDeque<>();
        long commitTs = 0;
        long appliedBytes = 0;
        long maxLagMs = 0;

        for (; nowMs < durationMs; nowMs++) {
            while (!committingWrites.isEmpty() && committingWrites.getFirst().commitMs() <= nowMs) {
                committingWrites.removeFirst().request().recordCommit(++commitTs);
            }
            appliedBytes = Math.min(commitTs * requestBytes, appliedBytes + readerBytesPerMs);
            appliedTs = appliedBytes / requestBytes;
            maxLagMs = Math.max(maxLagMs, (commitTs * requestBytes - appliedBytes) / readerBytesPerMs);
            for (int index = 0; index < brokerCount; index++) {
                brokers.get(index).admitWaitingRequests();
                while (nextRequests.get(index).isAdmitted()) {
                    committingWrites.add(new Write(
                            nextRequests.set(index, brokers.get(index).requestCredits(cost)), nowMs + COMMIT_MS));
                }
            }
        }

        assertThat(appliedBytes).isGreaterThan(readerBytesPerMs * durationMs * 95 / 100);
        assertThat(maxLagMs).isLessThan(1000);
    }

    /** The log commits nothing from 2,000 to 3,500 ms. A refusal would throw from {@code requestCredits}. */
    @ParameterizedTest
    @CsvSource({"10, 8", "10, 1", "5, 8", "2, 8", "1, 8", "1, 1", "10, 200"})
    void failoverCausesNoRefusal(int writesPerMs, int partitionCount) {
        record Write(WriteCredits.Request request, long commitMs) {}
        List<WriteCredits.Request> waitingRequests = new ArrayList<>();
        Deque<Write> committingWrites = new ArrayDeque<>();
        int requestCount = 0;

        while (nowMs < 5_500) {
            for (int index = 0; index < writesPerMs; index++) {
                waitingRequests.add(requestCredits(new WriteFlow(1, false), requestCount++ % partitionCount, 640));
            }
            waitingRequests.removeIf(
                    request -> request.isAdmitted() && committingWrites.add(new Write(request, nowMs + COMMIT_MS)));
            boolean hasLeader = nowMs < 2_000 || nowMs >= 3_500;
            while (hasLeader
                    && !committingWrites.isEmpty()
                    && committingWrites.getFirst().commitMs() <= nowMs) {
                committingWrites.removeFirst().request().recordCommit(++appliedTs);
            }
            advanceTime(1);
        }

        assertThat(waitingRequests).isEmpty();
    }

    /** The log commits 10 writes a millisecond, each after at least 40 ms, and gets 30. The last 5 s are measured. */
    @Test
    @ExpectedFailure(bug = "availability/k48_commit_latency_in_overload", message = "the commit latency in an overload")
    void overloadOfTheLogIsRefusedAtFullThroughputAndLowLatency() {
        record Write(WriteCredits.Request request, long admissionMs) {}
        int capacityPerMs = 10;
        List<WriteCredits.Request> waitingRequests = new ArrayList<>();
        Deque<Write> committingWrites = new ArrayDeque<>();
        LongSummaryStatistics latenciesMs = new LongSummaryStatistics();

        while (nowMs < 15_000) {
            try {
                for (int index = 0; index < 3 * capacityPerMs; index++) {
                    waitingRequests.add(requestCredits(new WriteFlow(1, false), 0, 640));
                }
            } catch (TidemarkException refusal) {
                // The queue stays full for the rest of this millisecond.
                assertThat(refusal.getCode()).isEqualTo(ErrorCode.OVERLOADED);
            }
            waitingRequests.removeIf(
                    request -> request.isAdmitted() && committingWrites.add(new Write(request, nowMs)));
            for (int index = 0;
                    index < capacityPerMs
                            && !committingWrites.isEmpty()
                            && nowMs - committingWrites.getFirst().admissionMs() >= 40;
                    index++) {
                Write write = committingWrites.removeFirst();
                write.request().recordCommit(++appliedTs);
                if (nowMs >= 10_000) {
                    latenciesMs.accept(nowMs - write.admissionMs());
                }
            }
            advanceTime(1);
        }

        assertThat(waitingRequests.size()).isLessThanOrEqualTo(WriteCredits.MAX_WAITING_COUNT_PER_FLOW);
        assertThat(latenciesMs.getCount()).isEqualTo(5_000L * capacityPerMs);
        assertThat(latenciesMs.getMax()).as("the commit latency in an overload").isLessThan(100);
    }

    private void commitTwoLargeWrites() {
        for (int commitTs = 1; commitTs <= 2; commitTs++) {
            WriteCredits.Request request = requestCredits(IMPORT, 0, LARGE_BYTES);
            request.awaitAdmission(0);
            request.recordCommit(commitTs);
        }
    }

    private WriteCredits.Request requestCredits(WriteFlow flow, int partition, long bytes) {
        return credits.requestCredits(new WriteCost(flow, Map.of(partition, bytes)));
    }

    private void advanceTime(long elapsedMs) {
        nowMs += elapsedMs;
        credits.admitWaitingRequests();
    }

    private WriteCredits createCredits() {
        ApplyProgress progress = new ApplyProgress() {
            @Override
            public long getAppliedTs(long collectionId, long nowNanos) {
                return laggingTsByCollection.getOrDefault(collectionId, appliedTs);
            }

            @Override
            public boolean holdsBulkCredits(long commitTs, long nowNanos) {
                return commitTs >= firstUncreditedTs;
            }

            @Override
            public int countPartitionsPerReader() {
                return 1;
            }
        };
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return TimeUnit.MILLISECONDS.toNanos(nowMs);
            }
        };
        return new WriteCredits(_ -> progress, ticker, _ -> {});
    }
}
