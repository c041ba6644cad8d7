package io.tidemark.query.tree;

import static io.tidemark.query.tree.SimulatedCluster.BROKER_COUNT;
import static io.tidemark.query.tree.SimulatedCluster.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import io.tidemark.api.proto.Lane;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The messages and the load of a simulated cluster. All times are virtual. */
class QueryTreeTrafficTest {
    private final SimulatedCluster cluster = new SimulatedCluster(Long.getLong("tidemark.seed", 1));

    @Test
    void aRootHearsOnlyItsOwnReadersWhileMergersRelayTheOthers() {
        checkSubscriptions(partition -> partition * BROKER_COUNT / PARTITION_COUNT);

        SimulatedBroker lost = cluster.listBrokers().get(3);
        cluster.network.killProcess(lost);
        cluster.clock.advanceTime(300);
        // Reader i holds the partitions i and i + 1, so the first of each slice of 5 reports only to that slice's new
        // merger.
        List<Integer> newMergerIndexes =
                IntStream.of(60, 65, 70, 75).mapToObj(this::findMergerIndex).toList();
        assertThat(newMergerIndexes).doesNotContain(3);
        checkSubscriptions(
                partition -> partition / 20 == 3 ? newMergerIndexes.get(partition % 20 / 5) : partition / 20);

        cluster.restartProcess(lost);
        cluster.clock.advanceTime(1_000);
        checkSubscriptions(partition -> partition * BROKER_COUNT / PARTITION_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"1,1.6", "3,2.5"})
    void lostMergersRangesSpreadOverSeveralBrokers(int lostCount, double maxLoadRatio) {
        double healthyReaderCount = countReadersOfBusiestBroker();
        cluster.listBrokers().subList(3, 3 + lostCount).forEach(cluster.network::killProcess);
        cluster.clock.advanceTime(500);

        double ratio = countReadersOfBusiestBroker() / healthyReaderCount;
        assertThat(ratio).isLessThan(maxLoadRatio);
    }

    private double countReadersOfBusiestBroker() {
        cluster.listReaders().forEach(reader -> reader.sentMessageCounts.clear());
        cluster.clock.advanceTime(500);
        Multiset<String> readerCounts = HashMultiset.create();
        cluster.listReaders().forEach(reader -> readerCounts.addAll(reader.sentMessageCounts.elementSet()));
        return readerCounts.entrySet().stream()
                .mapToInt(Multiset.Entry::getCount)
                .max()
                .orElseThrow();
    }

    @Test
    void onePausedMergerDoesNotDelayTheFailoverOfTheNext() {
        SimulatedBroker root = cluster.listBrokers().getFirst();
        for (SimulatedBroker merger : cluster.listBrokers().subList(1, 6)) {
            merger.setPaused(true);
            for (int index = 0; index < 10; index++) {
                root.startRead(Lane.VECTOR);
                cluster.clock.advanceTime(20);
            }
            merger.setPaused(false);
            cluster.clock.advanceTime(300);
        }

        assertThat(root.latenciesMs).hasSize(50).allMatch(latencyMs -> latencyMs < 150);
    }

    @Test
    void latenessOfAllMergersDelaysAFailover() {
        SimulatedBroker root = cluster.listBrokers().getFirst();
        List<SimulatedBroker> mergers = cluster.listBrokers().subList(1, BROKER_COUNT);
        mergers.forEach(merger -> merger.setPaused(true));
        cluster.clock.advanceTime(150);
        mergers.forEach(merger -> merger.setPaused(false));
        cluster.clock.advanceTime(100);

        mergers.getFirst().setPaused(true);
        root.startRead(Lane.VECTOR);
        cluster.clock.advanceTime(400);

        assertThat(root.latenciesMs).singleElement().matches(latencyMs -> latencyMs > 150);
    }

    @Test
    void aPartitionWithoutReplicasMovesNoRange() {
        cluster.listReaders().subList(49, 51).forEach(reader -> reader.setPaused(true));
        cluster.clock.advanceTime(500);
        SimulatedReader neighbour = cluster.listReaders().get(45);
        neighbour.sentMessageCounts.clear();

        cluster.clock.advanceTime(500);

        assertThat(neighbour.sentMessageCounts.elementSet()).containsExactly("broker-2");
    }

    private int findMergerIndex(int readerIndex) {
        SimulatedReader reader = cluster.listReaders().get(readerIndex);
        reader.sentMessageCounts.clear();
        cluster.clock.advanceTime(100);
        return Lists.transform(cluster.listBrokers(), broker -> broker.name)
                .indexOf(Iterables.getOnlyElement(reader.sentMessageCounts.elementSet()));
    }

    private void checkSubscriptions(IntUnaryOperator mergerIndexByPartition) {
        cluster.listReaders().forEach(reader -> reader.sentMessageCounts.clear());
        cluster.clock.advanceTime(500);
        for (SimulatedReader reader : cluster.listReaders()) {
            assertThat(reader.sentMessageCounts.elementSet())
                    .as(reader.name)
                    .hasSameElementsAs(Lists.transform(
                            reader.assignment.getPartitionsList(),
                            partition -> "broker-" + mergerIndexByPartition.applyAsInt(partition)));
        }
        long nowTs = TimeUnit.NANOSECONDS.toMicros(cluster.clock.readNanos());
        assertThat(cluster.listBrokers()).allMatch(root -> root.isKilled() || nowTs - root.selectSnapshot() < 100_000);
    }

    @Test
    void eachReaderSearchesOneOfItsPartitionsAtATime() {
        cluster.runLoad(4_000, 300);

        List<SimulatedReader> vectorReaders = cluster.listReaders().subList(PARTITION_COUNT, 2 * PARTITION_COUNT);
        assertThat(vectorReaders).allMatch(reader -> reader.searchedPartitions.cardinality() == 1);
        cluster.runLoad(20, 2_000);
        assertThat(vectorReaders).allMatch(reader -> reader.searchedPartitions.cardinality() == 2);
    }

    @Test
    void slowReadersGetNoMoreRepeatsThanTheRetryBudget() {
        cluster.listReaders().forEach(reader -> reader.extraDelayNanos = SimulatedClock.toNanos(400));
        int readCount = 1_000;
        for (int i = 0; i < readCount; i++) {
            cluster.chooseElement(cluster.listBrokers()).startRead(Lane.VECTOR);
            cluster.clock.advanceTime(i % 10 == 0 ? 1 : 0);
        }
        cluster.drainAndCheckIdle();

        double searchCount = cluster.listReaders().stream()
                .mapToDouble(reader -> reader.partitionSearchCount)
                .sum();
        assertThat(searchCount / readCount / PARTITION_COUNT).isBetween(1.0, 1.1);
    }

    /** Each reader pauses for 80 ms once in 8 s, so about two of a lane's readers are paused at any time. */
    @Test
    void pausedReadersOfAWideRoundAreHedgedEarly() {
        cluster.listReaders().forEach(reader -> reader.extraDelayNanos = SimulatedClock.toNanos(5));
        for (int i = 0; i < 100; i++) {
            SimulatedReader reader = cluster.listReaders().get(i * 37 % (2 * PARTITION_COUNT));
            reader.setPaused(true);
            cluster.clock.scheduleEvent(() -> reader.setPaused(false), SimulatedClock.toNanos(80));
            cluster.runLoad(1_000, 20);
        }
        cluster.drainAndCheckIdle();

        var percentiles = Quantiles.percentiles()
                .indexes(50, 99)
                .compute(cluster.listBrokers().stream()
                        .flatMap(root -> root.latenciesMs.stream())
                        .toList());
        // A hedge after 50 ms gives 73 and 131.
        assertThat(percentiles.get(50)).isLessThan(60);
        assertThat(percentiles.get(99)).isLessThan(110);
    }

    @Test
    void aRestartedMergerGetsItsShareGradually() {
        cluster.clock.advanceTime(12_000);
        cluster.restartProcess(cluster.listBrokers().get(3));
        cluster.clock.advanceTime(1_500);

        cluster.runLoad(400, 500);

        assertThat(cluster.listBrokers().get(4).tree.getMergedQueryCount()).isGreaterThan(150);
        assertThat(cluster.listBrokers().get(3).tree.getMergedQueryCount()).isBetween(1L, 40L);
    }

    @Test
    void theRoundTripExcludesTheReadersServiceTime() {
        cluster.network.readerRoundTripNanos = SimulatedClock.toNanos(10);
        cluster.listReaders().forEach(reader -> reader.extraDelayNanos = SimulatedClock.toNanos(25));
        SimulatedBroker root = cluster.listBrokers().getFirst();
        for (int i = 0; i < 100; i++) {
            root.startRead(Lane.VECTOR);
            cluster.clock.advanceTime(20);
        }

        assertThat(root.tree.getReaders().getRoundTripNanos() / 1e6).isBetween(10.0, 11.0);
    }

    @Test
    void anIdleTreeSendsBothLanesAtOnce() {
        SimulatedBroker root = cluster.listBrokers().getFirst();
        for (int i = 0; i < 20; i++) {
            root.startRead(Lane.VECTOR);
            root.startRead(Lane.KEYWORD);
            cluster.clock.advanceTime(60);
        }

        // The keyword read has 10 hops of at most 0.5 ms, unless a message is delayed. A merger's window would add 10
        // ms.
        double fastestPairMs = Lists.partition(root.latenciesMs, 2).stream()
                .mapToDouble(Collections::max)
                .min()
                .orElseThrow();
        assertThat(fastestPairMs).isLessThan(5.2);
    }

    @Test
    void batchesGrowWithTheLoad() {
        assertThat(measureQueriesPerMessage(20, 1_000)).isLessThan(1.2);
        assertThat(measureQueriesPerMessage(25_000, 100)).isGreaterThan(20);
    }

    /** The brokers' messages take longer than the mergers wait for them, so a batch that waits for its root's tick misses theirs. */
    @Test
    void aFullBatchDoesNotWaitForItsRootsNextDispatch() {
        cluster.network.brokerRoundTripNanos = SimulatedClock.toNanos(8);
        cluster.clock.advanceTime(200);
        for (SimulatedBroker root : cluster.listBrokers().subList(0, 2)) {
            for (int i = 0; i < 1_400; i++) {
                root.runTaskLater(
                        () -> root.startRead(Lane.VECTOR), cluster.clock.random.nextLong(SimulatedClock.toNanos(200)));
            }
        }
        cluster.drainAndCheckIdle();

        // Waiting adds one interval of 10 ms to almost every read.
        assertThat(Stats.meanOf(cluster.listBrokers().getFirst().latenciesMs)).isLessThan(36);
    }

    private double measureQueriesPerMessage(int readsPerSecond, int durationMs) {
        cluster.listReaders().forEach(reader -> reader.wideQueriesPerMessage = new LongSummaryStatistics());
        cluster.runLoad(readsPerSecond, durationMs);
        cluster.drainAndCheckIdle();
        LongSummaryStatistics sizes = new LongSummaryStatistics();
        cluster.listReaders().forEach(reader -> sizes.combine(reader.wideQueriesPerMessage));
        return sizes.getAverage();
    }

    @ParameterizedTest
    @CsvSource({"400,3000", "25000,800"})
    void aLostReadersLoadSpreadsOverManyReaders(int readsPerSecond, int durationMs) {
        List<SimulatedReader> vectorReaders = cluster.listReaders().subList(PARTITION_COUNT, 2 * PARTITION_COUNT);
        cluster.network.killProcess(vectorReaders.get(110));
        cluster.clock.advanceTime(400);

        cluster.runLoad(readsPerSecond, durationMs);

        LongSummaryStatistics loads = vectorReaders.stream()
                .mapToLong(reader -> reader.partitionSearchCount)
                .summaryStatistics();
        // With equal shares, both neighbours would have 1.5 times the mean.
        assertThat((double) loads.getMax() / loads.getAverage()).isLessThan(1.2);
    }
}
