package io.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.api.log.Mutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailedSealTest {
    private static final int LAST_TS = 1000;

    @ParameterizedTest
    @ValueSource(longs = {1, Long.MAX_VALUE})
    void retriesAddNoHeadUntilASealSucceeds(long headHeapBytes, @TempDir Path directory) throws IOException {
        PartitionFixture fixture = new PartitionFixture(directory);
        Random random = new Random(1);
        List<Mutation> mutations = IntStream.rangeClosed(1, LAST_TS)
                .mapToObj(commitTs -> RandomData.createUpsert(random, commitTs, 1, "d" + commitTs))
                .toList();
        try (PartitionIndex index = fixture.openIndex(_ -> {}, Runnable::run, 4)) {
            index.limitHeadHeap(headHeapBytes);
            // No run can be written while a file has the directory's name.
            Files.createFile(fixture.runDirectory);
            assertThatIOException().isThrownBy(() -> index.applyMutations(mutations, LAST_TS));
            long operationCount = index.countDeltaOperations();
            for (int retry = 0; retry < 20; retry++) {
                assertThatIOException().isThrownBy(() -> index.applyMutations(mutations, LAST_TS));
            }
            assertThat(index.countDeltaOperations()).isEqualTo(operationCount);

            Files.delete(fixture.runDirectory);
            index.applyMutations(mutations, LAST_TS);
            assertThat(index.countDeltaOperations()).isEqualTo(LAST_TS);
        }
    }
}
