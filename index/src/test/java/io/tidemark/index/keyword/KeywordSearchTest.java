package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.NaiveScorer.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.spi.FakeRows;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.RowVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeywordSearchTest {
    private static final int MAX_TS = 1000;
    private static final int GC_HORIZON_TS = 100;

    static IntStream listLargeSeeds() {
        return listSeeds().filter(seed -> seed % 6 == 0);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("keyword.seedCount", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsNaiveScorerOnAnyLayoutAndSnapshot(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        int vocabularySize = 5 << random.nextInt(12);
        List<Version> versions = new ArrayList<>();
        List<Source<KeywordIndex>> sources = new ArrayList<>();
        for (int step = 0; step < 6; step++) {
            List<Version> batch = generateVersions(random, versions.size(), vocabularySize);
            versions.addAll(batch);
            sources.add(KeywordSources.createHead(batch));
            if (random.nextInt(4) > 0) {
                List<Source<KeywordIndex>> inputs = sources.subList(
                        sources.size() - Math.min(sources.size(), 1 + random.nextInt(2)), sources.size());
                Source<KeywordIndex> segment =
                        KeywordSources.writeSegment(inputs, version -> version.endTs() > GC_HORIZON_TS);
                inputs.clear();
                sources.add(segment);
            }
        }
        List<PartitionSources<KeywordIndex>> partitions = sources.stream()
                .map(source -> new PartitionSources<>(List.of(source)))
                .toList();
        NaiveScorer scorer = new NaiveScorer(versions);
        long snapshotTs = MAX_TS / 2;
        for (int query = 0; query < 40; query++) {
            snapshotTs = random.nextBoolean()
                    ? Math.max(GC_HORIZON_TS, snapshotTs + random.nextInt(-3, 4))
                    : random.nextInt(GC_HORIZON_TS, 2 * MAX_TS);
            int termCount = 1 + random.nextInt(random.nextInt(4) == 0 ? 200 : 4);
            KeywordRequest.Builder request = createRequest(
                    1 + random.nextInt(1 << random.nextInt(9)), generateTokens(random, termCount, 2 * vocabularySize));
            if (random.nextInt(3) == 0) {
                request.setFilter(RowVersion.createRangeFilter(1, random.nextInt(1 << random.nextInt(8))));
            }
            scorer.assertSearchIsExact(
                    partitions, random.nextInt(5) > 0 ? 2 : 1 + random.nextInt(4), snapshotTs, request);
        }
    }

    @Test
    void ranksTiedDuplicatesByIdAcrossRanges() throws IOException {
        assertExactInHeadAndSegment(
                80_000,
                row -> row % 1000 == 0 ? "thanks thanks" + row : row % 7 == 0 ? "reply thanks" : "thanks for writing",
                List.of(List.of("thanks"), List.of("writing", "thanks69000", "reply")));
    }

    /** The segments' ids interleave, so a later block holds rows that win a tie and rows that lose it. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void skipsOnlyTiedRowsThatLoseById(int seed) throws IOException {
        Random random = new Random(seed);
        List<String> reply = Stream.concat(
                        Stream.of("thanks", "team"), IntStream.range(0, 18).mapToObj(term -> "t" + term))
                .toList();
        List<Version> versions = new ArrayList<>();
        List<Source<KeywordIndex>> sources = new ArrayList<>();
        for (int segment = 0; segment < 8; segment++) {
            int firstId = random.nextInt(2000);
            for (int row = 0; row < 1500; row++) {
                String text = random.nextInt(20) == 0
                        ? String.join(" ", reply)
                        : (reply.get(random.nextInt(8)) + " ").repeat(1 + random.nextInt(2))
                                + "other ".repeat(random.nextInt(2000) == 0 ? 19 : random.nextInt(20, 23));
                versions.add(new Version(
                        1,
                        ByteString.copyFromUtf8("%05d-%d".formatted(firstId + row, segment)),
                        text,
                        random.nextInt(100),
                        1,
                        random.nextInt(4) == 0 ? 2 : Long.MAX_VALUE));
            }
            List<Version> batch = List.copyOf(versions.subList(versions.size() - 1500, versions.size()));
            sources.add(KeywordSources.writeSegment(List.of(KeywordSources.createHead(batch)), _ -> true));
        }
        NaiveScorer scorer = new NaiveScorer(versions);
        List<PartitionSources<KeywordIndex>> partitions = List.of(new PartitionSources<>(sources));
        for (List<String> terms : List.of(reply, List.of("thanks"), List.of("other"), List.of("other", "team"))) {
            for (int hitCount : new int[] {1, 6, 100}) {
                scorer.assertSearchIsExact(partitions, 1, 2, createRequest(hitCount, terms));
                scorer.assertSearchIsExact(
                        partitions,
                        1,
                        1,
                        createRequest(hitCount, terms).setFilter(RowVersion.createRangeFilter(0, 50)));
            }
        }
    }

    /** Long-tailed lengths and repeated words give many ranges, every kind of tier, and saturated frequencies. */
    @ParameterizedTest
    @MethodSource("listLargeSeeds")
    void equalsNaiveScorerOnManyRanges(int seed) throws IOException {
        Random random = new Random(5 + seed);
        List<List<String>> texts = new ArrayList<>();
        while (texts.size() < 40_000) {
            List<String> tokens =
                    new ArrayList<>(generateTokens(random, (int) Math.exp(random.nextGaussian(2.5, 0.9)), 3000));
            if (!tokens.isEmpty() && random.nextInt(4) == 0) {
                tokens.addAll(
                        Collections.nCopies(random.nextInt(random.nextInt(100) == 0 ? 200 : 6), tokens.getFirst()));
            }
            texts.add(texts.size() > 3 && random.nextInt(10) == 0 ? texts.get(random.nextInt(3)) : tokens);
        }
        List<List<String>> queries = new ArrayList<>(texts.subList(0, 5));
        IntStream.of(1, 2, 3, 60).forEach(termCount -> queries.add(generateTokens(random, termCount, 3000)));
        assertExactInHeadAndSegment(texts.size(), row -> String.join(" ", texts.get(row)), queries);
    }

    /** Among many copies of a text are rows of its length that differ in one frequency, and so must not be skipped with them. */
    @Test
    void skipsOnlyCopiesWithEqualFrequencies() throws IOException {
        List<String> variants = List.of("a a b b c x", "a b b b c x", "a b b c c x", "a b b c d x");
        assertExactInHeadAndSegment(
                12_000,
                row -> row % 1001 == 1000
                        ? variants.get(row / 1001 % 4)
                        : row % 9 == 0 ? "a b b c x x" : "y y y y y " + (row % 4 == 0 ? "a" : "x"),
                List.of(List.of("a", "b", "c", "d"), List.of("a", "y")));
    }

    @Test
    void copiesTheTermsOfAPatchedRowFromAnyHead() {
        String text = IntStream.range(0, 300)
                .mapToObj(term -> "longertoken" + term + " a ")
                .collect(Collectors.joining());
        List<Version> versions = IntStream.rangeClosed(1, 3)
                .mapToObj(commitTs -> new Version(1, ByteString.copyFromUtf8("d"), text, 0, commitTs, commitTs + 1))
                .toList();
        Source<KeywordIndex> original = KeywordSources.createHead(versions.subList(0, 1));
        FakeRows rows = new FakeRows(versions.subList(1, 3), true);
        IndexComponent.Head<KeywordIndex> head = KeywordComponent.INSTANCE.createHead(rows);
        // The operations have no text to tokenize.
        head.appendCopy(1, Operation.getDefaultInstance(), original.index(), 0);
        head.appendCopy(1, Operation.getDefaultInstance(), head.getIndex(), 0);
        for (long snapshotTs = 1; snapshotTs <= 4; snapshotTs++) {
            new NaiveScorer(versions)
                    .assertSearchIsExact(
                            List.of(new PartitionSources<>(List.of(original, new Source<>(rows, head.getIndex())))),
                            1,
                            snapshotTs,
                            createRequest(5, List.of("a", "longertoken299")));
        }
    }

    @Test
    void movesCachedCountsAndHiddenRowsInBothDirections() throws IOException {
        Random random = new Random(6);
        List<Version> versions = IntStream.range(0, 10_000)
                .mapToObj(row -> new Version(
                        1,
                        ByteString.copyFromUtf8("d" + row),
                        String.join(" ", generateTokens(random, 1 + random.nextInt(40), 100)),
                        0,
                        1 + random.nextInt(2500),
                        2 + random.nextInt(10_000)))
                .toList();
        NaiveScorer scorer = new NaiveScorer(versions);
        Source<KeywordIndex> head = KeywordSources.createHead(versions);
        List<String> terms = generateTokens(random, 8, 100);
        for (Source<KeywordIndex> source : List.of(head, KeywordSources.writeSegment(List.of(head), _ -> true))) {
            for (long snapshotTs : new long[] {3000, 3003, 3001, 3010, 3008, 3040, 1000, 1030, 990, 10, 3041}) {
                scorer.assertSearchIsExact(
                        List.of(new PartitionSources<>(List.of(source))), 1, snapshotTs, createRequest(10, terms));
            }
        }
    }

    /** The sample has the best rows of one query, none of another, and most matches of the filter. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void isExactIfTheSampleIsNotTypical(int sampleRepeatCount) throws IOException {
        Random random = new Random(sampleRepeatCount);
        List<Version> versions = new ArrayList<>();
        List<Source<KeywordIndex>> sources = new ArrayList<>();
        for (int rowCount : new int[] {70_000, 6000}) {
            boolean isSample = !sources.isEmpty();
            int start = versions.size();
            for (int row = 0; row < rowCount; row++) {
                String text = "outage ".repeat(random.nextInt(3) + (isSample ? 2 * sampleRepeatCount : 0))
                        + (isSample ? "" : "refund ")
                        + "other ".repeat(random.nextInt(1, 40));
                versions.add(new Version(
                        1,
                        ByteString.copyFromUtf8("id" + versions.size()),
                        text,
                        isSample || row % 500 == 0 ? 1 : 50,
                        1,
                        Long.MAX_VALUE));
            }
            sources.add(KeywordSources.writeSegment(
                    List.of(KeywordSources.createHead(versions.subList(start, versions.size()))), _ -> true));
        }
        List<PartitionSources<KeywordIndex>> partitions = List.of(new PartitionSources<>(sources));
        TermLookup lookup = new TermLookup(partitions, 1, MAX_TS, TextFields.ALL_FIELDS);
        lookup.moveSampleToFront();
        assertThat(lookup.getSampleBlockCount()).isEqualTo(1);

        NaiveScorer scorer = new NaiveScorer(versions);
        for (List<String> terms : List.of(List.of("outage"), List.of("refund"), List.of("outage", "refund", "other"))) {
            scorer.assertSearchIsExact(partitions, 1, MAX_TS, createRequest(100, terms));
            // The later searches find the filter's rows in the cache.
            for (int repeat = 0; repeat < 3; repeat++) {
                scorer.assertSearchIsExact(
                        partitions, 1, MAX_TS, createRequest(100, terms).setFilter(RowVersion.createRangeFilter(1, 2)));
            }
        }
    }

    @Test
    void repeatsSearchIfBestRowsComeFirst() throws IOException {
        assertExactInHeadAndSegment(
                20_000,
                row -> row < 60 ? "refund refund" : "refund" + " other".repeat(5 + row % 9),
                List.of(List.of("refund")));
    }

    @Test
    void supportsAnyFrequencyAndTermLength() throws IOException {
        int[] frequencies = {0, 1, 126, 127, 128, 254, 255, 256, 510, 65_534, 65_535, 65_536, 200_000};
        String longTerm = "x".repeat(70_000);
        assertExactInHeadAndSegment(
                frequencies.length,
                row -> "a ".repeat(frequencies[row]) + (row % 2 == 0 ? "" : longTerm + row % 4),
                List.of(List.of("a"), List.of(longTerm, longTerm + 1, "a"), List.of("a\0", "")));
    }

    @Test
    void splitsBlocksOfLongRows() throws IOException {
        String longTerm = "x".repeat(1_000_000);
        assertExactInHeadAndSegment(40, row -> longTerm + row + " a".repeat(row), List.of(List.of("a", longTerm + 39)));
    }

    @Test
    void searchesLongListsForFewCandidates() throws IOException {
        // "clustered" is far from evenly spread, so the first position that a search tries is far off.
        assertExactInHeadAndSegment(
                40_000,
                row -> (row % 1301 == 0 ? "rare ".repeat(1 + row % 5) : "")
                        + (row % 20_000 < 700 || row % 97 == 0 ? "clustered " : "")
                        + (row % 19 == 0 ? "even " : "")
                        + "filler".repeat(row % 3)
                        + " common".repeat(row % 4),
                List.of(List.of("rare", "clustered"), List.of("even", "rare", "clustered", "common")));
    }

    @Test
    void scoresOneTermAtAnyFrequencyAndLength() throws IOException {
        assertExactInHeadAndSegment(
                3000,
                row -> "a ".repeat(row % 50) + "b ".repeat(row % 20 == 0 ? 1 + row / 20 : 0) + "c ".repeat(row % 61),
                List.of(List.of("a"), List.of("b")));
    }

    @ParameterizedTest
    @ValueSource(ints = {1024, Limits.MAX_QUERY_TOKEN_COUNT, 2 * Limits.MAX_QUERY_TOKEN_COUNT})
    void supportsLongQueriesAndEmptyTexts(int termCount) throws IOException {
        List<String> terms =
                IntStream.range(0, termCount).mapToObj(term -> "t" + term).toList();
        assertExactInHeadAndSegment(
                300,
                row -> String.join(" ", row % 100 == 1 ? terms : terms.subList(row % 7 * row / 3, 3 * row)),
                List.of(terms));
        assertExactInHeadAndSegment(300, row -> "", List.of(terms, List.of()));
    }

    /** A query has up to as many variants as words, which is more terms than one sum can hold. */
    @ParameterizedTest
    @ValueSource(ints = {12_288, 12_289, 14_302, 2 * Limits.MAX_QUERY_TOKEN_COUNT})
    void findsRowsWithAnyOneTermOfTheLongestQueries(int termCount) throws IOException {
        List<String> terms =
                IntStream.range(0, termCount).mapToObj(term -> "t" + term).toList();
        String allTerms = String.join(" ", terms) + " ";
        for (int rowCount : List.of(120, 1_000)) {
            assertExactInHeadAndSegment(
                    rowCount,
                    row -> row < 3 ? allTerms.repeat(row) : row % 3 == 0 ? "other" : terms.get(row * 131 % termCount),
                    List.of(terms));
        }
    }

    private static void assertExactInHeadAndSegment(int rowCount, IntFunction<String> texts, List<List<String>> queries)
            throws IOException {
        List<Version> versions = IntStream.range(0, rowCount)
                .mapToObj(row -> new Version(
                        1,
                        ByteString.copyFromUtf8("%06d".formatted(row)),
                        texts.apply(row),
                        row % 100,
                        rowCount - row,
                        row % 5 == 3 ? rowCount + 1 : Long.MAX_VALUE))
                .toList();
        NaiveScorer scorer = new NaiveScorer(versions);
        Source<KeywordIndex> head = KeywordSources.createHead(versions);
        for (Source<KeywordIndex> source : List.of(head, KeywordSources.writeSegment(List.of(head), version -> true))) {
            List<PartitionSources<KeywordIndex>> partitions = List.of(new PartitionSources<>(List.of(source)));
            for (List<String> terms : queries) {
                scorer.assertSearchIsExact(partitions, 1, rowCount + 1, createRequest(100, terms));
                scorer.assertSearchIsExact(
                        partitions, 1, rowCount, createRequest(3, terms).setFilter(RowVersion.createRangeFilter(7, 8)));
            }
        }
    }

    /** Each batch has its own mean length, so that a block's average length differs from the collection's. */
    static List<Version> generateVersions(Random random, int firstId, int vocabularySize) {
        int maxLength = 4 << random.nextInt(5);
        String duplicateText = String.join(" ", generateTokens(random, 3, vocabularySize));
        List<Version> versions = new ArrayList<>();
        for (int i = random.nextInt(random.nextBoolean() ? 6000 : 300); i > 0; i--) {
            versions.add(new Version(
                    random.nextInt(10) > 0 ? 2 : 1 + random.nextInt(3),
                    ByteString.copyFromUtf8(random.nextInt(1000) + "-" + (firstId + versions.size())),
                    random.nextInt(5) == 0
                            ? duplicateText
                            : String.join(" ", generateTokens(random, random.nextInt(maxLength), vocabularySize)),
                    random.nextInt(100),
                    1 + random.nextInt(random.nextInt(10) == 0 ? MAX_TS : MAX_TS / 3),
                    random.nextInt(3) == 0 ? 1 + random.nextInt(2 * MAX_TS) : Long.MAX_VALUE));
        }
        return versions;
    }

    static List<String> generateTokens(Random random, int count, int vocabularySize) {
        return Stream.generate(() -> (int) Math.pow(vocabularySize, random.nextDouble()))
                .limit(count)
                .map(rank -> "term".repeat(rank % 5) + rank)
                .toList();
    }
}
