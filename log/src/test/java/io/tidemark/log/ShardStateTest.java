package io.tidemark.log;

import static io.tidemark.log.TestRecords.buildRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.log.ShardState.Checkpoint;
import io.tidemark.log.proto.AppendReply;
import io.tidemark.log.proto.Batch;
import io.tidemark.log.proto.BatchId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShardStateTest {
    private static Batch buildBatch(long number, long deadlineTs, int partition) {
        return LogFormat.buildBatch(
                BatchId.newBuilder().setNumber(number).build(), deadlineTs, List.of(buildRecord(1, "a", 0, partition)));
    }

    @Test
    void numbersEachBatchOnceAndAgreesWithReplicasRestoredFromAnyCheckpoint() {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            ShardState state = new ShardState();
            List<Batch> log = new ArrayList<>();
            List<AppendReply> replies = new ArrayList<>();
            Map<BatchId, Long> sequences = new HashMap<>();
            for (int index = 0; index < 200; index++) {
                long deadlineTs = (index + random.nextInt(30)) * (ShardState.DEDUPLICATION_WINDOW_MICROS / 20);
                Batch batch = index > 0 && random.nextBoolean()
                        ? log.get(random.nextInt(index))
                        : buildBatch(index, deadlineTs, 0);
                AppendReply reply = state.applyBatch(1, index, batch);
                log.add(batch);
                replies.add(reply);
                if (reply.getOutcome() == AppendReply.Outcome.APPLIED) {
                    sequences.putIfAbsent(batch.getId(), (long) sequences.size());
                    assertThat(reply.getFirstSequence()).as("seed %d", seed).isEqualTo(sequences.get(batch.getId()));
                }
                Checkpoint checkpoint =
                        random.nextInt(10) == 0 ? state.buildCheckpoint(random.nextInt(index + 1)) : null;
                if (checkpoint != null) {
                    state.discardEntries(checkpoint);
                    ShardState replica = new ShardState();
                    replica.restoreSnapshot(
                            1, checkpoint.index(), checkpoint.snapshot().toByteString());
                    for (int replayed = (int) checkpoint.index() + 1; replayed <= index; replayed++) {
                        assertThat(replica.applyBatch(1, replayed, log.get(replayed)))
                                .as("seed %d", seed)
                                .isEqualTo(replies.get(replayed));
                    }
                    assertThat(checkpoint.snapshot().getBatchesCount()).isLessThan(50);
                }
            }
        }
    }

    @Test
    void reportsOnlyUnsequencedPartitions() {
        ShardState state = new ShardState();
        state.applyBatch(1, 1, buildBatch(1, 10, 3));
        state.applyBatch(2, 4, buildBatch(2, 10, 5));

        ShardReport report = state.buildReport(7, 1);

        assertThat(LogFormat.decodePartitions(report.getPartitions()).stream()).containsExactly(5);
        assertThat(List.of(
                        report.getAfterIndex(), report.getLastIndex(), report.getLastTerm(), report.getNextSequence()))
                .containsExactly(1L, 4L, 2L, 2L);
        assertThat(state.buildReport(7, 4)).isNull();
    }

    /** The member applies one entry a second for a day, and the controllers retain an hour. */
    @Test
    void heapDoesNotGrowWhileNoCutArrives() {
        ShardState state = new ShardState();
        LogShard staleShard = LogShard.newBuilder()
                .setSequencedIndex(-1)
                .setTruncatedIndex(-1)
                .build();
        List<Integer> summaryCounts = new ArrayList<>();
        long compactedIndex = -1;
        for (int index = 1; index <= 86_400; index++) {
            state.applyBatch(
                    1,
                    index,
                    buildBatch(index, index * 1_000_000L, 0).toBuilder()
                            .setTruncatedIndex(Math.max(-1, index - 3_600))
                            .build());
            Checkpoint checkpoint =
                    index % 60 == 0 ? state.buildCheckpoint(state.findTruncatedIndex(staleShard)) : null;
            if (checkpoint != null) {
                state.discardEntries(checkpoint);
                compactedIndex = checkpoint.index();
            }
            if (index % 43_200 == 0) {
                summaryCounts.add(
                        state.listEntries(compactedIndex, Integer.MAX_VALUE).size());
            }
        }

        assertThat(summaryCounts).as("the entry summaries on the heap").containsExactly(3_600, 3_600);
    }

    @Test
    void aMemberThatReceivesCutsIgnoresTheTruncatedIndexOfAWriter() {
        ShardState state = new ShardState();
        state.applyBatch(
                1, 9, buildBatch(1, 10, 0).toBuilder().setTruncatedIndex(8).build());

        assertThat(state.findTruncatedIndex(LogShard.newBuilder()
                        .setSequencedIndex(8)
                        .setTruncatedIndex(2)
                        .build()))
                .isEqualTo(2);
    }

    @Test
    void reportDoesNotGrowWhileNoCutArrives() {
        ShardState state = new ShardState();
        List<ShardReport> reports = new ArrayList<>();
        for (int index = 0; index < 4_000; index++) {
            // Each batch of an earlier release has one attribute growth.
            state.applyBatch(
                    1,
                    index,
                    buildBatch(index, 10, 0).toBuilder()
                            .clearListsAttributeGrowths()
                            .build());
            if (index % 2_000 == 1_999) {
                reports.add(state.buildReport(0, -1));
            }
        }
        assertThat(reports.getLast().getSerializedSize())
                .isEqualTo(reports.getFirst().getSerializedSize());

        long recordCount = 0;
        for (ShardReport report = reports.getLast();
                report != null;
                report = state.buildReport(0, report.getLastIndex())) {
            recordCount += report.getAttributeGrowthsCount();
            assertThat(report.getNextSequence()).isEqualTo(recordCount).isEqualTo(report.getLastIndex() + 1);
        }
        assertThat(recordCount).isEqualTo(4_000);
    }

    @Test
    void refusesReadsOfCompactedEntries() {
        ShardState state = new ShardState();
        state.applyBatch(1, 1, buildBatch(1, 10, 3));
        state.applyBatch(1, 2, buildBatch(2, 10, 3));
        state.discardEntries(state.buildCheckpoint(1));

        assertThat(state.listEntries(-1, 10)).isNull();
        assertThat(state.listEntries(1, 10)).hasSize(1);
        assertThat(state.buildReport(0, -1).getAfterIndex()).isEqualTo(1);
    }

    @Test
    void refusesUnknownFormatVersion() {
        Batch batch = buildBatch(1, 10, 0).toBuilder().setFormatVersion(2).build();

        assertThatThrownBy(() -> new ShardState().applyBatch(1, 0, batch)).hasMessageContaining("format_version 2");
    }
}
