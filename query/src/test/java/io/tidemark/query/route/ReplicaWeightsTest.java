package io.tidemark.query.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.query.route.ReplicaWeights.Share;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaWeightsTest {
    /** Partition p is on the readers p to p + replicaCount - 1. */
    private static List<List<Integer>> createChain(int readerCount, int replicaCount, Set<Integer> lostReaders) {
        return IntStream.range(0, readerCount)
                .mapToObj(partition -> IntStream.range(partition, partition + replicaCount)
                        .mapToObj(reader -> reader % readerCount)
                        .filter(reader -> !lostReaders.contains(reader))
                        .toList())
                .toList();
    }

    private static double computeMaxLoad(List<List<Integer>> placement) {
        return Collections.max(ReplicaWeights.computeShares(placement, 0).stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(Share::reader, Collectors.summingDouble(Share::fraction)))
                .values());
    }

    @ParameterizedTest
    @CsvSource({"2,2", "7,2", "200,2", "9,3"})
    void eachReaderOfAChainIsThePrimaryOfEachOfItsPartitionsInTurn(int readerCount, int replicaCount) {
        List<List<Integer>> placement = createChain(readerCount, replicaCount, Set.of()).stream()
                .map(readers -> readers.stream().sorted().toList())
                .toList();
        List<List<Integer>> rotations = IntStream.range(0, replicaCount)
                .mapToObj(rotation -> ReplicaWeights.computeShares(placement, rotation).stream()
                        .flatMap(List::stream)
                        .filter(share -> share.fraction() == 1)
                        .map(Share::reader)
                        .toList())
                .toList();

        assertThat(rotations)
                .allSatisfy(
                        primaries -> assertThat(primaries).hasSize(readerCount).doesNotHaveDuplicates());
        IntStream.range(0, readerCount)
                .forEach(partition -> assertThat(rotations)
                        .map(primaries -> primaries.get(partition))
                        .hasSameElementsAs(placement.get(partition)));
    }

    @ParameterizedTest
    @CsvSource({"4,2", "8,2", "8,3", "200,2", "200,3"})
    void theBusiestReaderStaysNearTheMeanAfterALoss(int readerCount, int replicaCount) {
        assertThat(computeMaxLoad(createChain(readerCount, replicaCount, Set.of(2))))
                .isCloseTo(readerCount / (readerCount - 1.0), within(0.03));
    }

    @Test
    void sharesOfAnyPlacementAreADistributionOverItsReplicas() {
        RandomGenerator random = new SplittableRandom(1);
        for (int trial = 0; trial < 100; trial++) {
            List<List<Integer>> placement = Stream.generate(() -> random.ints(random.nextInt(5), 0, 12)
                            .distinct()
                            .boxed()
                            .toList())
                    .limit(random.nextInt(30))
                    .toList();

            assertThat(ReplicaWeights.computeShares(placement, trial % 3)).zipSatisfy(placement, (shares, readers) -> {
                assertThat(shares).extracting(Share::reader).containsExactlyInAnyOrderElementsOf(readers);
                assertThat(shares).allMatch(share -> share.fraction() >= 0);
                assertThat(shares.stream().mapToDouble(Share::fraction).sum())
                        .isCloseTo(readers.isEmpty() ? 0 : 1, within(1e-9));
            });
        }
    }
}
