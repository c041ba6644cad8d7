package io.tidemark.broker.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.SortKey;
import io.tidemark.broker.search.RankedHit.LaneRank;
import io.tidemark.query.merge.LaneHit;
import io.tidemark.query.merge.Scored;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FusedRankingTest {
    /** The smallest weights round many or all scores to one float. */
    private static final double[] WEIGHTS = {0, Double.MIN_VALUE, 1e-42, 0.02, 1, 1, 1_000};

    @Test
    void equalsBruteForceFusion() {
        for (int seed = 0; seed < 1_000; seed++) {
            Random random = new Random(seed);
            int idCount = 1 + random.nextInt(300);
            List<LaneHit> keywordHits = createLane(random, idCount);
            List<LaneHit> vectorHits = createLane(random, idCount);
            LaneWeights weights =
                    new LaneWeights(WEIGHTS[random.nextInt(WEIGHTS.length)], WEIGHTS[random.nextInt(WEIGHTS.length)]);
            List<RankedHit> expected = Stream.concat(
                            weights.keyword() > 0 ? keywordHits.stream() : Stream.empty(),
                            weights.vector() > 0 ? vectorHits.stream() : Stream.empty())
                    .map(LaneHit::id)
                    .distinct()
                    .map(id -> fuseRanks(id, findRank(keywordHits, id), findRank(vectorHits, id), weights))
                    .sorted(Scored::compareRanks)
                    .toList();

            assertThat(List.copyOf(new FusedRanking(keywordHits, vectorHits, weights)))
                    .as("seed %d", seed)
                    .isEqualTo(expected);
        }
    }

    private static List<LaneHit> createLane(Random random, int idCount) {
        return random.ints(random.nextInt(100), 0, idCount)
                .distinct()
                .mapToObj(id -> new LaneHit(
                        ByteString.copyFromUtf8(Character.toString(id)), random.nextFloat(), 1, SortKey.MISSING))
                .toList();
    }

    private static LaneRank findRank(List<LaneHit> hits, ByteString id) {
        int index = hits.stream().map(LaneHit::id).toList().indexOf(id);
        return index < 0 ? null : new LaneRank(index + 1L, hits.get(index).score());
    }

    private static RankedHit fuseRanks(ByteString id, LaneRank keyword, LaneRank vector, LaneWeights weights) {
        double score = (keyword == null ? 0 : weights.keyword() / (60 + keyword.rank()))
                + (vector == null ? 0 : weights.vector() / (60 + vector.rank()));
        return new RankedHit(id, 1, (float) score, keyword, vector);
    }
}
