package io.tidemark.benchmarks.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.log.Mutation;
import io.tidemark.benchmarks.cluster.SimulatedView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GeneratedLogTest {
    private final PartitionWorkload workload = FullReaderCommand.createWorkload(1, 10_000);
    private final long endTs = SimulatedView.readLatestTs();
    private final long startTs = endTs - TimeUnit.SECONDS.toMicros(10);

    @Test
    void delivers500ChangesASecondToTheIdsOfBothPartitions() throws Exception {
        List<Mutation> mutations = readMutations(0);

        assertThat(mutations).hasSizeBetween(5000, 5002);
        assertThat(mutations.stream()
                        .filter(mutation -> mutation.operation().getPartition() == 1)
                        .count())
                .isBetween(2300L, 2700L);
        assertThat(mutations)
                .filteredOn(mutation -> mutation.operation().getPartition() == 1)
                .allMatch(
                        mutation -> mutation.operation().getId().toStringUtf8().endsWith("-1"));
    }

    @Test
    void aLaterSubscriptionContinuesTheSameLog() throws Exception {
        long middleTs = (startTs + endTs) / 2;

        assertThat(readMutations(middleTs))
                .isEqualTo(readMutations(0).stream()
                        .filter(mutation -> mutation.commitTs() > middleTs)
                        .toList());
    }

    private List<Mutation> readMutations(long afterTs) throws Exception {
        CompletableFuture<List<Mutation>> result = new CompletableFuture<>();
        LogClient.LogConsumer consumer = new LogClient.LogConsumer() {
            private final List<Mutation> received = new ArrayList<>();

            @Override
            public void applyMutations(List<Mutation> mutations, long throughTs) {
                mutations.stream()
                        .filter(mutation -> mutation.commitTs() <= Math.min(throughTs, endTs))
                        .forEach(received::add);
                if (throughTs >= endTs) {
                    result.complete(List.copyOf(received));
                }
            }

            @Override
            public void handleFailure(TidemarkException failure) {
                result.completeExceptionally(failure);
            }
        };
        try (GeneratedLog _ = new GeneratedLog(workload, startTs, afterTs, consumer)) {
            return result.get(1, TimeUnit.MINUTES);
        }
    }
}
