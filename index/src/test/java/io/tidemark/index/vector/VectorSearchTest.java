package io.tidemark.index.vector;

import static io.tidemark.index.vector.Searches.computeRecall;
import static io.tidemark.index.vector.Searches.rankHits;
import static io.tidemark.index.vector.Searches.readPages;
import static io.tidemark.index.vector.Searches.readPagesWithLists;
import static io.tidemark.index.vector.Searches.search;
import static io.tidemark.index.vector.Searches.searchExactly;
import static io.tidemark.index.vector.Searches.searchInBatches;
import static io.tidemark.index.vector.Searches.searchWithLists;
import static io.tidemark.index.vector.Searches.streamHits;
import static io.tidemark.index.vector.Searches.withPartitions;
import static io.tidemark.index.vector.Searches.withRequest;
import static io.tidemark.text.Embedding.DIMENSION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.RowVersion;
import io.tidemark.index.vector.Searches.Hit;
import io.tidemark.index.vector.code.ProductQuantizer;
import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.vector.code.VectorSpace;
import io.tidemark.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VectorSearchTest {
    private static final int PARTITION_COUNT = 2;
    private static final int LARGE_PARTITION_COUNT = 100;
    private static final long LARGE_COLLECTION = 2;
    private static final int DOCUMENT_COUNT = 75_000;
    private static final int LAST_TS = 100;
    private static final float ALWAYS_ELIGIBLE_SCORE = 0.25f;

    private static List<TestDocument> documents;
    private static List<PartitionSources<VectorIndex>> mergedLayout;
    private static List<PartitionSources<VectorIndex>> tieredLayout;

    @BeforeAll
    static void buildLayouts() {
        Random random = new Random(1);
        documents = new ArrayList<>();
        for (int number = 0; number < DOCUMENT_COUNT; number++) {
            long collectionId = random.nextInt(20) == 0 ? 1 + 2 * random.nextInt(2) : LARGE_COLLECTION;
            long editTs = random.nextInt(5) == 0 ? 2 + random.nextInt(LAST_TS - 1) : Long.MAX_VALUE;
            documents.add(
                    new TestDocument(collectionId, number, createRowVector(random), random.nextInt(1000), 1, editTs));
            if (editTs <= LAST_TS && random.nextBoolean()) {
                documents.add(new TestDocument(
                        collectionId, number, createRowVector(random), random.nextInt(1000), editTs, Long.MAX_VALUE));
            }
        }
        Collections.shuffle(documents, random);
        mergedLayout = buildLayout(documents, 1);
        tieredLayout = buildLayout(documents, 0.5, 0.8, 0.801, 0.97, 1);
    }

    @Test
    void exactSearchEqualsNaiveScorer() {
        Random random = new Random(2);
        List<VectorQuery> queries = Stream.generate(
                        () -> createQuery(random, 1 + random.nextInt(4), 1 + random.nextInt(300)))
                .map(query -> withRequest(query, query.request().toBuilder().setExact(true)))
                .limit(60)
                .toList();
        assertThat(searchInBatches(queries, 7))
                .isEqualTo(queries.stream().map(VectorSearchTest::searchNaively).toList());
    }

    @Test
    void exactSearchWithCachedNormsEqualsNaiveScorer() {
        Random random = new Random(21);
        List<TestDocument> rows = IntStream.range(0, 3000)
                .mapToObj(number -> new TestDocument(
                        1,
                        number,
                        createVector(random, number == 700 ? 100_000 : 1 + number % 60),
                        0,
                        1,
                        Long.MAX_VALUE))
                .toList();
        List<PartitionSources<VectorIndex>> layout = buildLayout(rows, 0.7, 1);
        for (int tokenCount = 1; tokenCount < 40; tokenCount++) {
            byte[] vector = createVector(random, tokenCount);
            VectorQuery query =
                    new VectorQuery(layout, 1, 1, createRequest(vector, 50).build());

            assertThat(Searches.search(query))
                    .isEqualTo(rankHits(
                            rows.stream()
                                    .map(row -> new Hit(
                                            TestDocument.formatId(row.number()),
                                            computeCosine(vector, row.vector()),
                                            1)),
                            query));
        }
    }

    @Test
    void candidateIdsSelectFromTheExactRanking() {
        Random random = new Random(12);
        for (int trial = 0; trial < 20; trial++) {
            VectorQuery query = createQuery(random, 1 + random.nextInt(4), 1 + random.nextInt(300));
            Set<ByteString> ids = random.ints(1 << random.nextInt(16), -10, DOCUMENT_COUNT + 10)
                    .mapToObj(TestDocument::formatId)
                    .collect(Collectors.toSet());
            Hits allHits =
                    searchNaively(withRequest(query, query.request().toBuilder().setHitCount(DOCUMENT_COUNT)));

            assertThat(Searches.search(
                            withRequest(query, query.request().toBuilder().addAllCandidateIds(ids))))
                    .isEqualTo(rankHits(Searches.streamHits(allHits).filter(hit -> ids.contains(hit.id())), query));
        }
    }

    @Test
    void smallCollectionIsExactByDefault() {
        Random random = new Random(3);
        List<VectorQuery> queries =
                Stream.generate(() -> createQuery(random, 3, 100)).limit(30).toList();
        assertThat(searchInBatches(queries, 30))
                .isEqualTo(queries.stream().map(VectorSearchTest::searchNaively).toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {PARTITION_COUNT, LARGE_PARTITION_COUNT})
    void approximateResultIsIndependentOfLayoutBatchAndCallGrouping(int partitionCount) {
        Random random = new Random(4);
        List<VectorQuery> queries = Stream.generate(
                        () -> createQuery(random, LARGE_COLLECTION, 1 + random.nextInt(150)))
                .map(query -> withPartitionCount(query, partitionCount))
                .limit(200)
                .toList();
        List<Hits> expected = searchInBatches(queries, VectorSearch.MAX_BATCH_SIZE);
        assertThat(searchInBatches(
                        queries.stream()
                                .map(query -> withPartitions(query, mergedLayout))
                                .toList(),
                        1))
                .isEqualTo(expected);
        for (int i = 0; i < queries.size(); i++) {
            VectorQuery query = queries.get(i);
            List<Hits> partitionHits = VectorSearch.searchBatch(tieredLayout.stream()
                    .map(partition -> withPartitions(query, List.of(partition)))
                    .toList());
            Hits.Builder merged = rankHits(partitionHits.stream().flatMap(Searches::streamHits), query).toBuilder();
            partitionHits.stream()
                    .map(Hits::getOmissionScore)
                    .filter(score -> merged.getIdsCount() > 0
                            && score >= merged.getScoresList().getLast())
                    .max(Float::compare)
                    .ifPresent(merged::setOmissionScore);
            assertThat(merged.build()).isEqualTo(expected.get(i));
        }
    }

    /** A head has no lists, so it applies the rule to each row of a flat scan. */
    @Test
    void resultWithListsIsIndependentOfLayoutAndBatch() {
        Random random = new Random(10);
        List<VectorQuery> queries = Stream.generate(
                        () -> createQuery(random, 1 + random.nextInt(3), 1 + random.nextInt(150)))
                .map(query -> withRequest(query, query.request().toBuilder().setCollectionPartitionCount(100)))
                .limit(192)
                .toList();
        List<Hits> expected = searchWithLists(queries, buildLayout(documents, 0.0001, 1), 1);
        assertThat(searchWithLists(queries, mergedLayout, VectorSearch.MAX_BATCH_SIZE))
                .isEqualTo(expected);
        assertThat(searchWithLists(queries, tieredLayout, 7)).isEqualTo(expected);
        assertThat(searchInBatches(queries, 7)).as("results without lists").isNotEqualTo(expected);
    }

    /** A filter is tested on candidates or masks the scan, by its selectivity and the order of the slots. */
    @Test
    void resultWithListsIsIndependentOfHowAFilterOnAdjacentRowsIsApplied() {
        Random random = new Random(14);
        List<TestDocument> rows = IntStream.range(0, 60_000)
                .mapToObj(number -> new TestDocument(
                        number < 1001 ? 1 : 2, number, createVector(random, 9), number, 1, Long.MAX_VALUE))
                .toList();
        List<PartitionSources<VectorIndex>> segments = buildLayout(rows, 1);
        List<VectorQuery> queries = new ArrayList<>();
        for (int[] range : new int[][] {{0, 3000}, {20_000, 20_400}, {31_000, 45_000}, {58_000, 60_000}}) {
            for (int i = 0; i < 16; i++) {
                queries.add(new VectorQuery(
                        segments,
                        2,
                        1,
                        createRequest(createVector(random, 3), 50)
                                .setFilter(RowVersion.createRangeFilter(range[0], range[1]))
                                .build()));
            }
        }
        assertThat(searchWithLists(queries, segments, 5))
                .allMatch(hits -> hits.getIdsCount() == 50)
                .isEqualTo(searchWithLists(queries, buildLayout(rows, 0.0001, 1), 5));
    }

    @ParameterizedTest
    @ValueSource(ints = {PARTITION_COUNT, LARGE_PARTITION_COUNT})
    void pagesJoinIntoOnePage(int partitionCount) {
        Random random = new Random(5);
        for (int i = 0; i < 20; i++) {
            VectorQuery query = withPartitionCount(createQuery(random, LARGE_COLLECTION, 400), partitionCount);
            assertThat(readPages(query, 3 + random.nextInt(60), 400, List.of(mergedLayout, tieredLayout)))
                    .isEqualTo(streamHits(search(query)).toList());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {PARTITION_COUNT, LARGE_PARTITION_COUNT})
    void deepPagingReachesEveryLowScoringMatchOnce(int partitionCount) {
        VectorQuery query = new VectorQuery(
                tieredLayout,
                LARGE_COLLECTION,
                LAST_TS,
                createRequest(createVector(new Random(6), 3), DOCUMENT_COUNT)
                        .setFilter(RowVersion.createRangeFilter(0, 199))
                        .setCollectionPartitionCount(partitionCount)
                        .build());
        List<Hit> expected = streamHits(searchNaively(query)).toList();
        List<Hit> actual = readPages(query, 1000, DOCUMENT_COUNT, List.of(mergedLayout, tieredLayout));
        assertThat(actual).doesNotHaveDuplicates().hasSizeGreaterThan((int) (0.995 * expected.size()));
        assertThat(actual.stream()
                        .filter(hit -> hit.score() <= ALWAYS_ELIGIBLE_SCORE)
                        .toList())
                .isEqualTo(expected.stream()
                        .filter(hit -> hit.score() <= ALWAYS_ELIGIBLE_SCORE)
                        .toList());
    }

    /** Each of many partitions estimates the collection's scores from its own, which are far lower. */
    @ParameterizedTest
    @ValueSource(ints = {PARTITION_COUNT, 40, 100, 200})
    void recallMeetsTargetForShortAndLongQueries(int partitionCount) {
        Random random = new Random(7);
        List<PartitionSources<VectorIndex>> layout =
                partitionCount == PARTITION_COUNT ? tieredLayout : buildPartitions(documents, partitionCount, 1);
        for (int tokenCount : new int[] {1, 2, 60}) {
            List<VectorQuery> queries = Stream.generate(() -> new VectorQuery(
                            layout,
                            LARGE_COLLECTION,
                            LAST_TS,
                            createRequest(createVector(random, tokenCount), 100)
                                    .setCollectionPartitionCount(partitionCount)
                                    .build()))
                    .limit(150)
                    .toList();
            List<Hits> expected = searchExactly(queries);
            for (List<Hits> actual : List.of(searchInBatches(queries, 64), searchWithLists(queries, layout, 64))) {
                assertThat(computeRecall(actual, expected, 10))
                        .as("recall at 10, %d tokens", tokenCount)
                        .isGreaterThanOrEqualTo(0.95);
                // Below 1 shows that these tests exercise the approximate path.
                assertThat(computeRecall(actual, expected, 100))
                        .as("recall at 100, %d tokens", tokenCount)
                        .isBetween(0.90, 0.999);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20, LARGE_PARTITION_COUNT})
    void fillsPageWhenFilterMatchesOnlyDuplicatesOfAnIneligibleRow(int partitionCount) {
        Random random = new Random(8);
        byte[] queryVector = createVector(random, 3);
        byte[] duplicate = Stream.generate(() -> createVector(random, 30))
                .filter(vector -> computeCosine(queryVector, vector) > ALWAYS_ELIGIBLE_SCORE)
                // The lowest of this many levels is about three standard deviations too low.
                .limit(600)
                .min(Comparator.comparingInt(vector -> computeLevel(queryVector, vector)))
                .orElseThrow();
        List<TestDocument> rows = new ArrayList<>();
        for (int number = 0; number < 8000; number++) {
            int attribute = number / PARTITION_COUNT % 2;
            rows.add(new TestDocument(
                    1, number, attribute == 0 ? duplicate : createRowVector(random), attribute, 1, Long.MAX_VALUE));
        }
        VectorRequest request = createRequest(queryVector, 1000)
                .setCollectionPartitionCount(partitionCount)
                .setFilter(RowVersion.createRangeFilter(0, 0))
                .build();
        VectorQuery query = new VectorQuery(buildLayout(rows, 1), 1, 1, request);
        assertThat(search(query).getIdsCount()).isEqualTo(1000);
        assertThat(searchWithLists(List.of(query), query.partitions(), 1)
                        .getFirst()
                        .getIdsCount())
                .isEqualTo(1000);
    }

    @Test
    void recoversHitsBelowAWrongPredictionWhenBestRowsComeFirst() {
        Random random = new Random(9);
        byte[] queryVector = createVector(random, 3);
        List<byte[]> vectors = Stream.generate(() -> createVector(random, 20))
                .limit(5000)
                .sorted(Comparator.comparingDouble(vector -> -computeCosine(queryVector, vector)))
                .toList();
        List<TestDocument> rows = IntStream.range(0, vectors.size())
                .mapToObj(number -> new TestDocument(1, number, vectors.get(number), 0, 1, Long.MAX_VALUE))
                .toList();
        VectorQuery query = withPartitionCount(
                new VectorQuery(
                        buildLayout(rows, 0.001, 1),
                        1,
                        1,
                        createRequest(queryVector, 100).build()),
                30);
        assertThat(search(query)).isEqualTo(search(withPartitions(query, buildLayout(rows.reversed(), 0.001, 1))));
        List<ByteString> expectedIds =
                IntStream.range(0, 100).mapToObj(TestDocument::formatId).toList();
        assertThat(search(withPartitions(withPartitionCount(query, PARTITION_COUNT), buildLayout(rows, 1)))
                        .getIdsList())
                .isEqualTo(expectedIds);
        assertThat(search(query).getIdsList().subList(0, 10)).isEqualTo(expectedIds.subList(0, 10));
        checkRecallOfFullPage(query);
    }

    @Test
    void recoversHitsBelowAWrongPredictionWhenTheFirstPartitionHasTheBestRows() {
        Random random = new Random(17);
        byte[] queryVector = createVector(random, 3);
        List<TestDocument> rows = IntStream.range(0, 6000)
                .mapToObj(number -> new TestDocument(
                        1,
                        number,
                        number < 160 && number % 2 == 0 ? queryVector : createVector(random, 20),
                        0,
                        1,
                        Long.MAX_VALUE))
                .toList();
        VectorQuery query = withPartitionCount(
                new VectorQuery(
                        buildLayout(rows, 1),
                        1,
                        1,
                        createRequest(queryVector, 100).build()),
                LARGE_PARTITION_COUNT);
        assertThat(search(query))
                .isEqualTo(search(withPartitions(query, query.partitions().reversed())));
        assertThat(search(query).getIdsList())
                .startsWith(IntStream.range(0, 80)
                        .mapToObj(index -> TestDocument.formatId(2 * index))
                        .toArray(ByteString[]::new));
        checkRecallOfFullPage(query);
    }

    private static void checkRecallOfFullPage(VectorQuery query) {
        Hits hits = search(query);
        assertThat(hits.getIdsCount()).isEqualTo(100);
        assertThat(computeRecall(List.of(hits), searchExactly(List.of(query)), 100))
                .isGreaterThanOrEqualTo(0.92);
    }

    /** The duplicates exceed what one scan may hold, at one level. */
    @Test
    void pagesThroughVeryManyDuplicates() {
        Random random = new Random(12);
        byte[] queryVector = createVector(random, 3);
        List<TestDocument> rows = IntStream.range(0, 300_000)
                .mapToObj(number -> new TestDocument(
                        1, number, number % 50 == 49 ? createVector(random, 9) : queryVector, 0, 1, Long.MAX_VALUE))
                .toList();
        VectorQuery query = new VectorQuery(
                buildLayout(rows, 0.7, 1), 1, 1, createRequest(queryVector, 120).build());
        assertThat(readPages(query, 40, 120, List.of(query.partitions())))
                .isEqualTo(streamHits(searchExactly(List.of(query)).getFirst()).toList());
    }

    @Test
    void pagesToTheEndWhenFewerRowsThanTheLeadingHitsScoreAboveZero() {
        Random random = new Random(13);
        byte[] queryVector = createVector(random, 3);
        List<byte[]> negativeVectors = Stream.generate(() -> createVector(random, 9))
                .filter(vector -> computeCosine(queryVector, vector) < 0)
                .limit(1000)
                .toList();
        List<TestDocument> rows = IntStream.range(0, 52_000)
                .mapToObj(number -> new TestDocument(
                        1,
                        number,
                        number < 120 ? queryVector : negativeVectors.get(number % 1000),
                        0,
                        1,
                        Long.MAX_VALUE))
                .toList();
        VectorQuery query = new VectorQuery(
                buildLayout(rows, 1), 1, 1, createRequest(queryVector, 1).build());
        assertThat(readPages(query, 10_000, 60_000, List.of(query.partitions())))
                .hasSize(rows.size());
    }

    @Test
    void alwaysFindsARowWithTheDirectionOfTheQuery() {
        Random random = new Random(16);
        byte[] base = createVector(random, 2000);
        List<TestDocument> rows = new ArrayList<>();
        for (int number = 0; number < 4000; number++) {
            byte[] nearDuplicate = base.clone();
            random.ints(3, 0, DIMENSION_COUNT).forEach(i -> nearDuplicate[i] = (byte) random.nextInt(-60, 60));
            rows.add(new TestDocument(1, number, nearDuplicate, 0, 1, Long.MAX_VALUE));
        }
        List<PartitionSources<VectorIndex>> layout = buildLayout(rows, 1);
        List<VectorQuery> queries = rows.stream()
                .limit(300)
                .map(row -> withPartitionCount(
                        new VectorQuery(
                                layout, 1, 1, createRequest(row.vector(), 1).build()),
                        LARGE_PARTITION_COUNT))
                .toList();
        assertThat(searchWithLists(queries, layout, 64)).allMatch(hits -> hits.getScores(0) == 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {PARTITION_COUNT, LARGE_PARTITION_COUNT})
    void pagesWithListsJoinIntoOnePage(int partitionCount) {
        Random random = new Random(18);
        for (int i = 0; i < 20; i++) {
            VectorQuery query = withPartitionCount(createQuery(random, LARGE_COLLECTION, 400), partitionCount);
            assertThat(readPagesWithLists(query, 3 + random.nextInt(60), 400, List.of(mergedLayout, tieredLayout)))
                    .isEqualTo(readPagesWithLists(query, 400, 400, List.of(tieredLayout)));
        }
    }

    /** A partition has about 33 matches: more than an approximate search must score, but under one in 600 documents. */
    @Test
    void selectiveFilterIsExactWithLists() {
        Random random = new Random(19);
        List<VectorQuery> queries = Stream.generate(() -> createQuery(random, LARGE_COLLECTION, 30))
                .map(query -> withRequest(
                        query,
                        query.request().toBuilder()
                                .setCollectionPartitionCount(1000)
                                .setFilter(RowVersion.createRangeFilter(0, 0))))
                .limit(100)
                .toList();
        assertThat(searchWithLists(queries, tieredLayout, 20)).isEqualTo(searchExactly(queries));
    }

    @Test
    void lastPageReportsExactlyWhetherAMatchIsOnNoPage() {
        Random random = new Random(20);
        List<VectorQuery> queries = Stream.generate(() -> createQuery(random, LARGE_COLLECTION, 2 * DOCUMENT_COUNT))
                .map(query -> withPartitionCount(query, LARGE_PARTITION_COUNT))
                .limit(12)
                .toList();
        List<Hits> exact = searchExactly(queries);
        for (List<Hits> results : List.of(searchInBatches(queries, 4), searchWithLists(queries, tieredLayout, 4))) {
            assertThat(results).map(Hits::getOmitsMatches).contains(true, false);
            for (int i = 0; i < queries.size(); i++) {
                assertThat(results.get(i).getOmitsMatches())
                        .isEqualTo(results.get(i).getIdsCount() < exact.get(i).getIdsCount());
            }
        }
    }

    @Test
    void fullPageReportsAnOmittedMatchThatItScores() {
        List<VectorQuery> queries = createDeepQueries();
        List<Hits> exact = searchExactly(queries);
        List<Hits> results = searchInBatches(queries, 4);

        assertThat(results).map(hits -> hits.getOmissionScore() > 0).contains(true, false);
        assertThat(searchInBatches(queries, 1)).isEqualTo(results);
        for (int i = 0; i < queries.size(); i++) {
            assertThat(results.get(i).getIdsCount())
                    .isEqualTo(queries.get(i).request().getHitCount());
            if (results.get(i).getOmissionScore() > 0) {
                assertThat(results.get(i).getIdsList())
                        .isNotEqualTo(exact.get(i).getIdsList());
            }
        }
    }

    @Test
    @ExpectedFailure(bug = "n19-vector-pages-omit-documents", message = "hits that no page has")
    void approximatePagesSkipNoMatch() {
        List<VectorQuery> queries = createDeepQueries();
        List<Hits> exact = searchExactly(queries);
        List<Hits> results = searchInBatches(queries, 4);

        for (int i = 0; i < queries.size(); i++) {
            assertThat(results.get(i).getIdsList())
                    .as("hits that no page has")
                    .containsAll(exact.get(i).getIdsList());
        }
    }

    private List<VectorQuery> createDeepQueries() {
        Random random = new Random(20);
        return Stream.generate(() -> new VectorQuery(
                        tieredLayout,
                        LARGE_COLLECTION,
                        LAST_TS,
                        createRequest(createVector(random, 6), random.nextBoolean() ? 10 : 1_000)
                                .build()))
                .map(query -> withPartitionCount(query, LARGE_PARTITION_COUNT))
                .limit(12)
                .toList();
    }

    @Test
    void zeroQueryMatchesNothing() {
        VectorRequest request = createRequest(new byte[DIMENSION_COUNT], 10).build();
        assertThat(search(new VectorQuery(tieredLayout, LARGE_COLLECTION, LAST_TS, request))
                        .getIdsList())
                .isEmpty();
    }

    @Test
    void refusesVectorOfWrongLength() {
        VectorQuery query = new VectorQuery(
                tieredLayout, 1, LAST_TS, createRequest(new byte[3], 10).build());
        assertThatIllegalArgumentException()
                .isThrownBy(() -> search(query))
                .withMessage("vector has 3 components; expected 64");
    }

    /** Includes zero vectors, saturated components and many exact duplicates. */
    private static byte[] createRowVector(Random random) {
        return switch (random.nextInt(100)) {
            case 0 -> new byte[DIMENSION_COUNT];
            case 1 -> createVector(random, 100_000);
            case 2, 3 -> createVector(new Random(random.nextInt(20)), 5);
            default -> createVector(random, 1 + random.nextInt(63));
        };
    }

    /** Has the distribution of an embedding of {@code tokenCount} distinct tokens. */
    private static byte[] createVector(Random random, int tokenCount) {
        byte[] vector = new byte[DIMENSION_COUNT];
        for (int i = 0; i < DIMENSION_COUNT; i++) {
            long sum = tokenCount < Long.SIZE
                    ? 2L * Long.bitCount(random.nextLong() >>> -tokenCount) - tokenCount
                    : Math.round(random.nextGaussian() * Math.sqrt(tokenCount));
            vector[i] = (byte) Math.clamp(sum, -127, 127);
        }
        return vector;
    }

    private static List<PartitionSources<VectorIndex>> buildLayout(List<TestDocument> rows, double... endFractions) {
        return buildPartitions(rows, PARTITION_COUNT, endFractions);
    }

    private static List<PartitionSources<VectorIndex>> buildPartitions(
            List<TestDocument> rows, int partitionCount, double... endFractions) {
        List<PartitionSources<VectorIndex>> partitions = new ArrayList<>();
        for (int partition : IntStream.range(0, partitionCount).toArray()) {
            List<TestDocument> partitionRows = rows.stream()
                    .filter(document -> document.number() % partitionCount == partition)
                    .toList();
            List<Source<VectorIndex>> sources = new ArrayList<>();
            int start = 0;
            for (double fraction : endFractions) {
                int end = (int) (fraction * partitionRows.size());
                sources.add(VectorSources.createSource(partitionRows.subList(start, end), start > 0 && fraction == 1));
                start = end;
            }
            partitions.add(new PartitionSources<>(sources));
        }
        return partitions;
    }

    private static VectorRequest.Builder createRequest(byte[] vector, int hitCount) {
        return VectorRequest.newBuilder()
                .setVector(ByteString.copyFrom(vector))
                .setHitCount(hitCount)
                .setCollectionPartitionCount(PARTITION_COUNT);
    }

    private static VectorQuery createQuery(Random random, long collectionId, int hitCount) {
        byte[] vector = createRowVector(random);
        if (random.nextInt(5) == 0) {
            vector = documents.get(random.nextInt(documents.size())).vector();
        }
        VectorRequest.Builder request = createRequest(vector, hitCount);
        if (random.nextBoolean()) {
            request.setFilter(RowVersion.createRangeFilter(0, new int[] {0, 2, 32, 99, 499}[random.nextInt(5)]));
        }
        return new VectorQuery(tieredLayout, collectionId, 1 + 33 * random.nextInt(4), request.build());
    }

    private static VectorQuery withPartitionCount(VectorQuery query, int partitionCount) {
        return withRequest(query, query.request().toBuilder().setCollectionPartitionCount(partitionCount));
    }

    private static Hits searchNaively(VectorQuery query) {
        byte[] vector = query.request().getVector().toByteArray();
        byte[] zero = new byte[DIMENSION_COUNT];
        return rankHits(
                documents.stream()
                        .filter(document -> document.collectionId() == query.collectionId()
                                && document.isVisible(query.snapshotTs()))
                        .filter(document -> !query.request().hasFilter()
                                || document.matchesFilter(query.request().getFilter()))
                        .filter(document -> !Arrays.equals(vector, zero) && !Arrays.equals(document.vector(), zero))
                        .map(document -> new Hit(
                                TestDocument.formatId(document.number()),
                                computeCosine(vector, document.vector()),
                                document.commitTs())),
                query);
    }

    private static int computeLevel(byte[] query, byte[] row) {
        return new QueryCode(VectorSpace.EMBEDDING.computeDirection(query))
                .computeLevel(ProductQuantizer.encodeDirection(VectorSpace.EMBEDDING.computeDirection(row)));
    }

    private static float computeCosine(byte[] query, byte[] row) {
        return (float) (computeDot(query, row) / Math.sqrt(computeDot(query, query) * computeDot(row, row)));
    }

    private static double computeDot(byte[] left, byte[] right) {
        double sum = 0;
        for (int i = 0; i < DIMENSION_COUNT; i++) {
            sum += left[i] * right[i];
        }
        return sum;
    }
}
