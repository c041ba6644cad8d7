package io.tidemark.controller.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.AttributeGrowth;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.proto.StateSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AttributeGrowthHistoryTest {
    private AttributeGrowthHistory history = new AttributeGrowthHistory(StateSnapshot.getDefaultInstance());
    private AttributeGrowth previousGrowth = AttributeGrowth.getDefaultInstance();
    private long latestTs = 100;

    @Test
    void acceptedPatchNeverExceedsItsHeadroomAcrossSnapshots() {
        Random random = new Random(1);
        List<AttributeGrowth> accepted = new ArrayList<>();
        for (int count = 0; count < 2_000; count++) {
            AttributeGrowth.Builder growth = createGrowth(
                            random.nextInt(50),
                            latestTs - random.nextInt(20),
                            random.nextInt(100),
                            random.ints(2, 0, 6).sorted().distinct().toArray())
                    .setCollectionId(1 + random.nextInt(2));
            if (sequenceRecord(growth)) {
                for (int idHash : growth.getIdHashesList()) {
                    assertThat(accepted.stream()
                                    .filter(other -> other.getCollectionId() == growth.getCollectionId()
                                            && other.getPosition() > growth.getCheckedTs()
                                            && other.getIdHashesList().contains(idHash))
                                    .mapToInt(AttributeGrowth::getSize)
                                    .sum())
                            .isLessThanOrEqualTo(growth.getHeadroom());
                }
                accepted.add(growth.setPosition(latestTs).build());
            }
            if (random.nextInt(20) == 0) {
                restoreSnapshot();
            }
        }
        assertThat(accepted).hasSizeBetween(500, 1_900);
    }

    @Test
    void fullDocumentConflictsOnlyWithCommittedGrowthOfItsOwnId() {
        long checkedTs = latestTs;
        assertThat(sequenceRecord(createGrowth(1_000, 0, 0, 1))).isTrue();
        assertThat(sequenceRecord(createGrowth(1_000, 0, 0, 2).setCollectionId(2)))
                .isTrue();
        assertThat(sequenceRecord(createGrowth(1_000, checkedTs, 999, 1, 2))).isFalse();

        assertThat(sequenceRecord(createGrowth(1, checkedTs, 0, 2))).isTrue();
        assertThat(sequenceRecord(createGrowth(1, checkedTs, 0, 2))).isFalse();
        assertThat(sequenceRecord(createGrowth(1, checkedTs, 1, 2))).isTrue();
    }

    @Test
    void checkBeforeForgottenOrUnknownGrowthConflicts() {
        long checkedTs = latestTs;
        for (int count = 0; count < 110; count++) {
            sequenceRecord(createGrowth(1, 0, 0, IntStream.range(0, 10_000).toArray()));
        }
        restoreSnapshot();
        assertThat(sequenceRecord(createGrowth(1, checkedTs, 1_000, 1))).isFalse();

        checkedTs = latestTs;
        sequenceRecord(AttributeGrowth.newBuilder());
        assertThat(sequenceRecord(createGrowth(1, checkedTs, 1_000, 1))).isFalse();
        assertThat(sequenceRecord(createGrowth(1, latestTs, 0, 1))).isTrue();
    }

    private static AttributeGrowth.Builder createGrowth(int size, long checkedTs, int headroom, int... idHashes) {
        return AttributeGrowth.newBuilder()
                .setCollectionId(1)
                .setSize(size)
                .setCheckedTs(checkedTs)
                .setHeadroom(headroom)
                .addAllIdHashes(IntStream.of(idHashes).boxed().toList());
    }

    private void restoreSnapshot() {
        StateSnapshot.Builder snapshot = StateSnapshot.newBuilder();
        history.writeSnapshot(snapshot);
        history = new AttributeGrowthHistory(snapshot.build());
    }

    /** Returns whether the record commits. Its report repeats the previous record, as that of a lagging shard does. */
    private boolean sequenceRecord(AttributeGrowth.Builder growth) {
        long sequence = previousGrowth.getPosition() + 1;
        ShardReport report = ShardReport.newBuilder()
                .addAttributeGrowths(previousGrowth)
                .addAttributeGrowths(growth.setPosition(sequence))
                .build();
        previousGrowth = growth.build();
        latestTs++;
        Cut cut = Cut.newBuilder()
                .setTs(latestTs)
                .addRanges(ShardRange.newBuilder()
                        .setFirstSequence(sequence)
                        .setRecordCount(1)
                        .setFirstCommitTs(latestTs))
                .build();
        return !history.markConflicts(cut, List.of(report))
                .getRanges(0)
                .getConflictTimestampsList()
                .contains(latestTs);
    }
}
