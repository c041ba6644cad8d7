package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.NaiveScorer.createRequest;

import com.google.protobuf.ByteString;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Queries whose terms' weights differ by up to six orders of magnitude, so that the lowest are rounded to almost 0. */
public class ExtremeWeightTest {
    private static final double[] DOCUMENT_SHARES = {1, 1, 1, 0.9999, 0.99, 0.5, 0.1, 0.001};
    private static final double[] REPEATING_SHARES = {0, 0.001, 0.05, 0.1, 0.3, 1};
    private static final int[] MAX_FREQUENCIES = {2, 2, 3, 8, 126, 300};

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("keyword.seedCount", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    public void equalsNaiveScorer(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        List<Version> versions = generateVersions(random);
        NaiveScorer scorer = new NaiveScorer(versions);
        Source<KeywordIndex> head = KeywordSources.createHead(versions);
        Source<KeywordIndex> segment = KeywordSources.writeSegment(List.of(head), _ -> true);
        for (int query = 0; query < 2 * DOCUMENT_SHARES.length; query++) {
            List<String> terms = new ArrayList<>(List.of("common" + query / 2));
            random.ints(query % 2L * random.nextInt(4), 0, DOCUMENT_SHARES.length)
                    .forEach(term -> terms.add("common" + term));
            random.ints(query % 2 == 0 ? 1 : random.nextInt(200), 0, versions.size())
                    .forEach(row -> terms.add("unique" + row));
            for (Source<KeywordIndex> source : List.of(head, segment)) {
                scorer.assertSearchIsExact(
                        List.of(new PartitionSources<>(List.of(source))),
                        1,
                        1,
                        createRequest(random.nextBoolean() ? 10 : 300, terms));
            }
        }
    }

    private static List<Version> generateVersions(Random random) {
        int maxPadding = 1 << random.nextInt(7);
        List<StringBuilder> texts = IntStream.range(0, random.nextInt(8_000, 25_000))
                .mapToObj(row -> new StringBuilder("unique" + row).repeat(" padding", random.nextInt(maxPadding)))
                .toList();
        for (int term = 0; term < DOCUMENT_SHARES.length; term++) {
            double repeatingShare = REPEATING_SHARES[random.nextInt(REPEATING_SHARES.length)];
            int maxFrequency = MAX_FREQUENCIES[random.nextInt(MAX_FREQUENCIES.length)];
            for (StringBuilder text : texts) {
                if (random.nextDouble() < DOCUMENT_SHARES[term]) {
                    text.repeat(
                            " common" + term,
                            random.nextDouble() < repeatingShare ? random.nextInt(2, maxFrequency + 1) : 1);
                }
            }
        }
        return IntStream.range(0, texts.size())
                .mapToObj(row -> new Version(
                        1, ByteString.copyFromUtf8("d" + row), texts.get(row).toString(), 0, 1, Long.MAX_VALUE))
                .toList();
    }
}
