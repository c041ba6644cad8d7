package io.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.index.stored.StoredTextComponent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BacklogTest {
    private static final int OPERATION_COUNT = 10_000;
    private static final int FLUSH_SIZE = 100;

    enum Workload {
        INSERTS,
        TOMBSTONES,
        HOT_DOCUMENT
    }

    @ParameterizedTest
    @EnumSource
    void aDrainInstallsFewManifestsAndReportsItsProgress(Workload workload, @TempDir Path directory)
            throws IOException {
        PartitionFixture fixture = new PartitionFixture(directory);
        Random random = new Random(1);
        for (long commitTs = 1; commitTs <= OPERATION_COUNT; commitTs++) {
            fixture.log.add(
                    switch (workload) {
                        case INSERTS -> RandomData.createUpsert(random, commitTs, 1, "d" + commitTs);
                        case TOMBSTONES -> RandomData.createDelete(commitTs, 1, "d" + commitTs);
                        case HOT_DOCUMENT -> RandomData.createUpsert(random, commitTs, 1, "hot");
                    });
        }
        try (PartitionIndex index = fixture.openIndex(Runnable::run, Runnable::run, 4)) {
            index.allowLargeHeads(32);
            index.startBulkLoad();
            index.applyMutations(fixture.log, OPERATION_COUNT);
            index.endBulkLoad();
            try (PartitionSnapshot snapshot = index.acquireSnapshot(OPERATION_COUNT)) {
                assertThat(snapshot.getSources(StoredTextComponent.INSTANCE).sources())
                        .hasSizeLessThan(10);
            }

            int installationCount = 0;
            for (long flushedTs = FLUSH_SIZE; flushedTs <= OPERATION_COUNT; flushedTs += FLUSH_SIZE) {
                fixture.flushThrough(flushedTs);
                fixture.mergeByPolicy();
                if (!index.deferManifest(flushedTs)) {
                    index.installManifest(fixture.getManifest());
                    installationCount++;
                }
                assertThat(index.countDeltaOperations())
                        .isCloseTo(OPERATION_COUNT - flushedTs, within(OPERATION_COUNT / 20L));
            }

            assertThat(installationCount).isBetween(1, 10);
            assertThat(index.getFlushedTs()).isEqualTo(OPERATION_COUNT);
            try (PartitionSnapshot snapshot = index.acquireSnapshot(OPERATION_COUNT / 2)) {
                PartitionModel.verifySnapshot(
                        snapshot, fixture.log, 1, OPERATION_COUNT / 2, RandomData.createFilter(random, 2));
            }
        }
    }
}
