package io.tidemark.broker.search;

import static io.tidemark.broker.search.ConditionalVectorRanking.MAX_SCANNED_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.SortKey;
import io.tidemark.broker.search.ConditionalVectorRanking.Neighbours;
import io.tidemark.query.merge.LaneHit;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConditionalVectorRankingTest {
    @Test
    void equalsBruteForce() {
        Random random = new Random(1);
        for (int trial = 0; trial < 300; trial++) {
            int documentCount = random.nextInt(1 << random.nextInt(1, 16));
            double share = Math.pow(10, -random.nextInt(4));
            BitSet qualifying = new BitSet();
            IntStream.range(random.nextBoolean() ? 0 : random.nextInt(documentCount + 1), documentCount)
                    .filter(_ -> random.nextDouble() < share)
                    .forEach(qualifying::set);
            int vectorCount = random.nextBoolean() ? documentCount : random.nextInt(documentCount + 1);
            int rankedCount = random.nextBoolean() ? vectorCount : random.nextInt(vectorCount + 1);

            assertEqualsBruteForce(
                    new FakeLanes(documentCount, vectorCount, rankedCount, qualifying::get),
                    1 + random.nextInt(1 << random.nextInt(11)));
        }
    }

    @Test
    void refusesOnlyIfBothScansExceedTheLimit() {
        int count = 3 * MAX_SCANNED_COUNT;

        assertEqualsBruteForce(new FakeLanes(count, count, count, rank -> rank >= MAX_SCANNED_COUNT - 100), 100);
        assertEqualsBruteForce(new FakeLanes(count, count, count, rank -> rank >= count - MAX_SCANNED_COUNT), 100);
        assertThatThrownBy(() -> findTopHits(new FakeLanes(count, count, count, rank -> rank >= count / 2), 100))
                .hasMessageContainingAll("Over 100000 documents", "'rank_window' is 100");
    }

    private static void assertEqualsBruteForce(FakeLanes lanes, int hitCount) {
        List<LaneHit> matches = createHits(
                IntStream.range(0, lanes.vectorCount).filter(lanes.condition).limit(hitCount + 1));

        List<LaneHit> hits = findTopHits(lanes, hitCount);

        assertThat(hits).isEqualTo(matches.subList(0, Math.min(hitCount, matches.size())));
        assertThat(new ConditionalVectorRanking(lanes)
                        .mayHaveOtherMatch(hits.stream().map(LaneHit::id).collect(Collectors.toSet())))
                .isEqualTo(matches.size() > hitCount);
    }

    private static List<LaneHit> findTopHits(FakeLanes lanes, int hitCount) {
        return new ConditionalVectorRanking(lanes).findTopHits(lanes.listNeighbours(null, 2 * hitCount), hitCount);
    }

    private static List<LaneHit> createHits(IntStream ranks) {
        return ranks.mapToObj(
                        rank -> new LaneHit(ByteString.copyFromUtf8("t" + rank), (float) -rank, rank, SortKey.MISSING))
                .toList();
    }

    /**
     * A document is its exact vector rank, from 0. The first {@code vectorCount} have a vector, and the approximate ranking has
     * the first {@code rankedCount}. Qualifying documents are listed in the reverse order.
     */
    private record FakeLanes(int documentCount, int vectorCount, int rankedCount, IntPredicate condition)
            implements ConditionalVectorRanking.Lanes {
        @Override
        public Neighbours listNeighbours(LaneHit after, int hitCount) {
            List<LaneHit> hits = createHits(IntStream.range(after == null ? 0 : getRank(after) + 1, rankedCount)
                    .limit(hitCount));
            return new Neighbours(hits, hits.size() < hitCount, rankedCount < vectorCount);
        }

        @Override
        public List<LaneHit> listQualifying(LaneHit after, int hitCount) {
            int endRank = after == null ? documentCount : getRank(after);
            return createHits(IntStream.iterate(endRank - 1, rank -> rank >= 0, rank -> rank - 1)
                    .filter(condition)
                    .limit(hitCount));
        }

        @Override
        public List<LaneHit> retainQualifying(List<LaneHit> neighbours) {
            return createHits(neighbours.stream().mapToInt(FakeLanes::getRank).filter(condition));
        }

        @Override
        public List<LaneHit> scoreVectors(List<LaneHit> documents, int hitCount) {
            return createHits(documents.stream()
                    .mapToInt(FakeLanes::getRank)
                    .filter(rank -> rank < vectorCount)
                    .sorted()
                    .limit(hitCount));
        }

        private static int getRank(LaneHit hit) {
            return Math.toIntExact(hit.commitTs());
        }
    }
}
