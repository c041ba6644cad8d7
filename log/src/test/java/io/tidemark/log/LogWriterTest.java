package io.tidemark.log;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.api.CommitUnknownException;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.log.WriterSimulation.Commit;
import io.tidemark.log.WriterSimulation.Shard;
import io.tidemark.log.WriterSimulation.Write;
import io.tidemark.log.proto.BatchId;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are virtual. */
class LogWriterTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyOutcomeMatchesTheLogUnderRandomFaults(boolean hasFaultyLinks) {
        Multiset<String> outcomes = HashMultiset.create();
        for (int seed = 0; seed < (hasFaultyLinks ? 30 : 100); seed++) {
            WriterSimulation simulation = new WriterSimulation(seed);
            Random random = simulation.random;
            simulation.faultProbability = random.nextDouble(0.2);
            for (int count = 0; count < 300; count++) {
                simulation.scheduleWrite(
                        random.nextInt(80_000), 1 + random.nextInt(random.nextBoolean() ? 1_000 : 12_000));
            }
            for (int count = 0; count < 40; count++) {
                simulation.scheduleAction(random.nextInt(80_000), () -> injectFault(simulation));
            }
            if (hasFaultyLinks) {
                simulation.cutOffMember = WriterSimulation.MEMBERS.get(seed % 3);
                simulation.controller.lostReplyCount.set(seed % 5);
            }
            simulation.runUntil(120_000);
            checkOutcomes(simulation, "seed " + seed, outcomes);
        }
        assertThat(outcomes.elementSet())
                .containsExactlyInAnyOrder("acknowledged", "refused", "unknown and committed", "unknown and void");
    }

    private static void injectFault(WriterSimulation simulation) {
        Random random = simulation.random;
        Shard shard = simulation.shards.get(random.nextInt(2));
        String member = WriterSimulation.MEMBERS.get(random.nextInt(3));
        switch (random.nextInt(5)) {
            case 0 -> shard.leader = random.nextInt(4) == 0 ? "" : member;
            case 1 -> simulation.pausedMember = random.nextBoolean() ? "" : member;
            case 2 -> shard.isCutOffFromSequencer = random.nextInt(3) == 0;
            case 3 -> shard.commitDelayMs = random.nextInt(3) == 0 ? random.nextInt(6_000) : 3;
            default -> simulation.isSequencerDown = random.nextInt(3) == 0;
        }
    }

    private static void checkOutcomes(WriterSimulation simulation, String description, Multiset<String> outcomes) {
        // toMap fails if a record committed twice.
        Map<WriteRecord, Long> commits =
                simulation.listCommits().stream().collect(toMap(Commit::record, Commit::commitTs));
        for (Write write : simulation.writes) {
            Long commitTs = commits.get(write.record());
            assertThat(write.result()).as(description).isDone();
            if (!write.result().isCompletedExceptionally()) {
                assertThat(commitTs).as(description).isEqualTo(write.result().join());
                outcomes.add("acknowledged");
            } else if (write.result().exceptionNow() instanceof CommitUnknownException unknown) {
                assertThat(commitTs == null || commitTs <= unknown.getCommitDeadlineTs())
                        .as(description)
                        .isTrue();
                if (commitTs != null) {
                    assertThat(unknown.getSettledTs().getNow(Long.MAX_VALUE))
                            .as(description)
                            .isGreaterThanOrEqualTo(commitTs);
                }
                outcomes.add(commitTs == null ? "unknown and void" : "unknown and committed");
            } else {
                assertThat(getErrorCode(write)).as(description).isEqualTo(ErrorCode.UNAVAILABLE);
                assertThat(commitTs).as(description).isNull();
                outcomes.add("refused");
            }
        }
    }

    private static ErrorCode getErrorCode(Write write) {
        return ((TidemarkException) write.result().exceptionNow()).getCode();
    }

    private static long getLatencyMs(Write write) {
        assertThat(write.result()).isCompleted();
        return write.endMs().join() - write.startMs();
    }

    private static WriterSimulation simulateLoad(int intervalMs, int durationMs) {
        return scheduleLoad(new WriterSimulation(0), intervalMs, durationMs);
    }

    private static WriterSimulation scheduleLoad(WriterSimulation simulation, int intervalMs, int durationMs) {
        for (int timeMs = 0; timeMs < durationMs; timeMs += intervalMs) {
            simulation.scheduleWrite(timeMs, 5_000);
        }
        return simulation;
    }

    @Test
    void writeThatCommitsAfterItsTimeoutSettlesAtItsCommit() {
        WriterSimulation simulation = new WriterSimulation(0);
        simulation.shards.forEach(shard -> shard.commitDelayMs = 500);
        simulation.scheduleWrite(1_000, 300);
        simulation.runUntil(2_000);

        CommitUnknownException unknown =
                (CommitUnknownException) simulation.writes.getFirst().result().exceptionNow();
        assertThat(unknown.getSettledTs())
                .isCompletedWithValue(simulation.listCommits().getFirst().commitTs());
    }

    @Test
    void writeWithoutAnyReplySettlesByItsDeadline() {
        WriterSimulation simulation = new WriterSimulation(0);
        simulation.shards.forEach(shard -> shard.commitDelayMs = 60_000);
        simulation.scheduleWrite(1_000, 300);
        simulation.runUntil(6_000);

        CommitUnknownException unknown =
                (CommitUnknownException) simulation.writes.getFirst().result().exceptionNow();
        assertThat(unknown.getSettledTs()).isCompletedWithValueMatching(ts -> ts <= unknown.getCommitDeadlineTs());
    }

    @Test
    void burstThatArrivesAfterTheAcknowledgmentsSharesOneEntry() {
        WriterSimulation simulation = new WriterSimulation(0);
        int burstCount = 20;
        for (int burst = 0; burst < burstCount; burst++) {
            for (int count = 0; count < LogWriter.MIN_LOADED_RECORD_COUNT; count++) {
                simulation.scheduleWrite(40 + 50L * burst, 5_000);
            }
        }
        simulation.runUntil(2_000);

        assertThat(simulation.listCommits()).hasSameSizeAs(simulation.writes);
        assertThat(simulation.shards.stream()
                        .mapToInt(shard -> shard.log.size())
                        .sum())
                .isLessThanOrEqualTo(burstCount);
    }

    @Test
    void pausedLeaderOfAllGroupsDelaysWritesOnlyUntilTheElection() {
        WriterSimulation simulation = simulateLoad(5, 4_000);
        simulation.scheduleAction(1_000, () -> {
            simulation.pausedMember = "a";
            simulation.isSequencerDown = true;
        });
        simulation.scheduleAction(1_900, () -> {
            simulation.shards.forEach(shard -> shard.leader = "b");
            simulation.isSequencerDown = false;
        });

        simulation.runUntil(10_000);

        assertThat(simulation.writes)
                .allSatisfy(write -> assertThat(getLatencyMs(write)).isLessThan(1_100));
        assertThat(simulation.listCommits()).hasSameSizeAs(simulation.writes);
    }

    @Test
    void movesVoidRecordsAndNewBatchesOffAnUnavailableShard() {
        WriterSimulation simulation = simulateLoad(5, 4_000);
        simulation.scheduleAction(500, () -> simulation.shards.getFirst().commitDelayMs = 8_000);

        simulation.runUntil(20_000);

        assertThat(simulation.writes.stream().filter(write -> getLatencyMs(write) > 200))
                .hasSizeBetween(1, 10);
        assertThat(simulation.listCommits()).hasSameSizeAs(simulation.writes);
    }

    @Test
    void pauseOfAWholeShardDelaysNoWriteByTwoSeconds() {
        WriterSimulation simulation = simulateLoad(5, 1_000);
        simulation.scheduleAction(500, () -> simulation.shards.getFirst().commitDelayMs = 8_000);

        simulation.runUntil(20_000);

        for (Write write : simulation.writes) {
            assertThat(getLatencyMs(write))
                    .as("the latency of a write that met the paused shard")
                    .isLessThan(2_000);
        }
        checkOutcomes(simulation, "a paused shard", HashMultiset.create());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revokedBatchThatIsSequencedBeforeItsDeadlineCommitsOnce(boolean losesCommandReplies) {
        WriterSimulation simulation = simulateLoad(5, 1_000);
        simulation.controller.lostReplyCount.set(losesCommandReplies ? Integer.MAX_VALUE : 0);
        simulation.scheduleAction(500, () -> simulation.shards.getFirst().isCutOffFromSequencer = true);
        simulation.scheduleAction(3_000, () -> simulation.shards.getFirst().isCutOffFromSequencer = false);

        simulation.runUntil(10_000);

        assertThat(simulation.controller.commands).isNotEmpty();
        assertThat(simulation.writes)
                .allSatisfy(write -> assertThat(getLatencyMs(write)).isLessThan(losesCommandReplies ? 2_700 : 1_200));
        checkOutcomes(simulation, "a shard without a link to the sequencer", HashMultiset.create());
    }

    @Test
    void writeCommitsIfEveryShardIsSlow() {
        WriterSimulation simulation = simulateLoad(5_000, 20_000);
        simulation.shards.forEach(shard -> shard.commitDelayMs = 3_000);

        simulation.runUntil(25_000);

        assertThat(simulation.writes)
                .allSatisfy(write -> assertThat(write.result()).isCompleted());
        assertThat(simulation.listCommits()).hasSameSizeAs(simulation.writes);
    }

    @Test
    void followersForwardBatchesOnlyWhileTheLeaderIsUnreachable() {
        WriterSimulation simulation = simulateLoad(5, 12_000);
        simulation.scheduleAction(1_000, () -> simulation.cutOffMember = "a");
        simulation.scheduleAction(6_000, () -> simulation.cutOffMember = "");

        simulation.runUntil(8_000);
        int forwardedBatchCount = simulation.forwardedBatchCount;
        simulation.runUntil(13_000);

        assertThat(simulation.forwardedBatchCount).isPositive().isEqualTo(forwardedBatchCount);
        assertThat(simulation.writes)
                .allSatisfy(write -> assertThat(getLatencyMs(write)).isLessThan(write.startMs() < 2_000 ? 700 : 70));
        checkOutcomes(simulation, "an unreachable leader", HashMultiset.create());
    }

    @Test
    void movesABatchThatAShardLacksAlthoughItSequencedAnotherWritersBatch() {
        WriterSimulation simulation = simulateLoad(5, 4_000);
        Shard shard = simulation.shards.getFirst();
        simulation.scheduleAction(500, () -> shard.commitDelayMs = 8_000);
        simulation.scheduleAction(
                1_000,
                () -> WriterSimulation.applyBatch(
                        shard,
                        LogFormat.buildBatch(
                                BatchId.newBuilder().setWriterId(2).build(),
                                0,
                                List.of(TestRecords.buildRecord(1, "other", 0, 0)))));

        simulation.runUntil(20_000);

        assertThat(simulation.writes)
                .allSatisfy(write -> assertThat(write.result()).isCompleted());
        assertThat(simulation.listCommits()).hasSameSizeAs(simulation.writes);
    }

    @Test
    void shardThatStaysSlowDelaysUnderOnePercentOfWrites() {
        WriterSimulation simulation = simulateLoad(5, 120_000);
        simulation.shards.getFirst().commitDelayMs = 500;

        simulation.runUntil(130_000);

        long lateCount = simulation.writes.stream()
                .filter(write -> getLatencyMs(write) > 150)
                .count();
        assertThat(lateCount).isLessThan(simulation.writes.size() / 100);
    }

    @Test
    void briefStallOfTheHealthyShardSendsNoBatchToTheSlowOne() {
        WriterSimulation simulation = simulateLoad(5, 10_000);
        simulation.shards.getFirst().commitDelayMs = 900;
        simulation.scheduleAction(5_000, () -> simulation.shards.getLast().commitDelayMs = 250);
        simulation.scheduleAction(5_200, () -> simulation.shards.getLast().commitDelayMs = 3);

        simulation.runUntil(12_000);

        assertThat(simulation.shards.getFirst().state.buildReport(0, -1).getNextSequence())
                .isLessThanOrEqualTo(10);
        assertThat(simulation.listCommits()).hasSameSizeAs(simulation.writes);
    }

    @Test
    void oneBriefStallLeavesAShardItsShareOfTheBatches() {
        WriterSimulation simulation = simulateLoad(5, 10_000);
        Shard stalled = simulation.shards.getFirst();
        simulation.scheduleAction(1_000, () -> stalled.commitDelayMs = 300);
        simulation.scheduleAction(1_200, () -> stalled.commitDelayMs = 3);
        simulation.runUntil(12_000);

        assertThat(stalled.log)
                .hasSizeGreaterThan(simulation.shards.getLast().log.size() * 9 / 10);
    }

    @Test
    void aBatchCarriesTheTruncatedIndexOfItsShard() {
        WriterSimulation simulation = simulateLoad(5, 2_000);
        simulation.scheduleAction(
                1_000,
                () -> simulation.controller.truncateLog(
                        simulation.controller.getLatestCut().getTs()));
        simulation.runUntil(3_000);

        assertThat(simulation.shards.getLast().log.getLast().getTruncatedIndex())
                .isPositive()
                .isEqualTo(simulation.controller.getLogShards().getLast().getTruncatedIndex());
    }

    @Test
    void spacesBatchesUnderLoad() {
        WriterSimulation simulation = simulateLoad(1, 2_000);

        simulation.runUntil(3_000);

        assertThat(simulation.shards).allSatisfy(shard -> assertThat(shard.log).hasSizeBetween(18, 23));
        assertThat(simulation.writes)
                .allSatisfy(write -> assertThat(getLatencyMs(write)).isLessThan(70));
        assertThat(simulation.writes.stream()
                        .mapToLong(LogWriterTest::getLatencyMs)
                        .average()
                        .orElseThrow())
                .isLessThan(40);
    }

    @Test
    void theDefaultBatchIntervalDelaysNoWriteUnderLightLoad() {
        WriterSimulation simulation = simulateLoad(23, 2_000);

        simulation.runUntil(3_000);

        assertThat(simulation.writes)
                .allSatisfy(write -> assertThat(getLatencyMs(write)).isLessThan(40));
    }

    @Test
    void onlyTheBatchIntervalDelaysAWriteUnderLoad() {
        WriterSimulation simulation = scheduleLoad(new WriterSimulation(0, 20_000), 1, 2_000);

        simulation.runUntil(3_000);

        assertThat(simulation.shards).allSatisfy(shard -> assertThat(shard.log).hasSizeBetween(45, 55));
        assertThat(simulation.writes)
                .allSatisfy(write -> assertThat(getLatencyMs(write)).isLessThan(40));
    }

    @Test
    void refusesWritesThatWereNeverSent() {
        WriterSimulation simulation = simulateLoad(100, 300);
        simulation.shards.forEach(shard -> shard.leader = "");

        simulation.runUntil(6_000);

        assertThat(simulation.writes).extracting(LogWriterTest::getErrorCode).containsOnly(ErrorCode.UNAVAILABLE);
    }

    @Test
    void refusesWritesSequencedAfterTheDrop() {
        WriterSimulation simulation = new WriterSimulation(0);
        simulation.shards.forEach(shard -> shard.commitDelayMs = 300);
        simulation.scheduleWrite(100, 5_000);
        simulation.scheduleAction(300, () -> simulation.controller.markCollectionDropped(1));

        simulation.runUntil(1_000);

        assertThat(simulation.listCommits()).hasSize(1);
        assertThat(simulation.writes)
                .extracting(LogWriterTest::getErrorCode)
                .containsExactly(ErrorCode.COLLECTION_NOT_FOUND);
    }

    /** The record waits while the broker gets no cut, and the next view no longer has the change's timestamp. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsNoQueuedRecordAfterAnExpiredDropOrPublication(boolean isDropped) {
        WriterSimulation simulation = new WriterSimulation(0);
        simulation.scheduleAction(100, () -> simulation.isSequencerDown = true);
        simulation.scheduleWrite(3_000, 5_000);
        simulation.scheduleAction(4_000, () -> {
            expireName(simulation, isDropped);
            simulation.isSequencerDown = false;
        });

        simulation.runUntil(9_000);

        assertThat(simulation.listCommits()).isEmpty();
        assertThat(simulation.writes)
                .extracting(LogWriterTest::getErrorCode)
                .containsExactly(ErrorCode.COLLECTION_NOT_FOUND);
    }

    /** The broker is suspended between the arrival of the record's cut and the writer's next step. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acknowledgesNoRecordThatAnExpiredDropOrPublicationMayPrecede(boolean isDropped) {
        WriterSimulation simulation = new WriterSimulation(0);
        simulation.scheduleWrite(100, 5_000);
        simulation.controller.addCutListener(cut -> {
            if (cut.getRangesCount() > 0) {
                expireName(simulation, isDropped);
                simulation.controller.truncateLog(cut.getTs());
            }
        });

        simulation.runUntil(6_000);

        assertThat(simulation.writes).extracting(LogWriterTest::getErrorCode).containsExactly(ErrorCode.COMMIT_UNKNOWN);
    }

    private static void expireName(WriterSimulation simulation, boolean isDropped) {
        if (isDropped) {
            simulation.controller.markCollectionDropped(1);
            simulation.controller.expireDrops();
        } else {
            simulation.controller.putCollection(Collection.newBuilder()
                    .setId(1)
                    .setName("renamed")
                    .setPublishedTs(simulation.controller.getLatestCut().getTs())
                    .build());
        }
    }
}
