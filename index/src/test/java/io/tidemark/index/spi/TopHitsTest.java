package io.tidemark.index.spi;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.index.segment.HeadSource;
import io.tidemark.index.segment.ResolvedMutation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopHitsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 100, 1000})
    void pagesJoinIntoTheFullRanking(int pageSize) {
        Random random = new Random(pageSize);
        HeadSource head = new HeadSource("head", 0, List.of());
        float[] scores = new float[300];
        for (int row = 0; row < scores.length; row++) {
            ByteString id = ByteString.copyFromUtf8((random.nextBoolean() ? "é" : "z") + row);
            head.appendMutation(ResolvedMutation.resolveMutation(
                    new Mutation(row + 1L, 1, Operation.newBuilder().setId(id).build()), List.of()));
            scores[row] = random.nextInt(-3, 4);
        }
        Rows rows = head.getRows();
        List<ByteString> actual = new ArrayList<>();
        for (SearchAfter after = null; ; ) {
            TopHits collector = new TopHits(pageSize, after);
            for (int row = 0; row < scores.length; row++) {
                collector.offerHit(scores[row], rows, row);
            }
            Hits page = collector.toHits();
            actual.addAll(page.getIdsList());
            if (page.getIdsCount() < pageSize) {
                break;
            }
            assertThat(collector.getMinimumScore()).isEqualTo(page.getScores(pageSize - 1));
            after = SearchAfter.newBuilder()
                    .setScore(page.getScores(pageSize - 1))
                    .setId(page.getIds(pageSize - 1))
                    .build();
        }
        assertThat(actual)
                .isEqualTo(IntStream.range(0, scores.length)
                        .boxed()
                        .sorted(Comparator.comparingDouble((Integer row) -> -scores[row])
                                .thenComparing(rows::getId, ByteString.unsignedLexicographicalComparator()))
                        .map(rows::getId)
                        .toList());
    }
}
