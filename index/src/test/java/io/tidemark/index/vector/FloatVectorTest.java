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
import static io.tidemark.index.vector.Searches.toBytes;
import static io.tidemark.index.vector.Searches.withPartitions;
import static io.tidemark.index.vector.Searches.withRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.Value;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.spi.IndexComponent.Head;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.RowVersion;
import io.tidemark.index.vector.Searches.Hit;
import io.tidemark.index.vector.code.VectorSpace;
import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Collections share real partitions. A collection's id is its dimension count, and id 0 has the built-in embedding. */
class FloatVectorTest {
    private static final int[] DIMENSION_COUNTS = {0, 1, 3, 100, 100, 100, 100, 384, 384, 384, 384, 777, 1536};
    private static final int LAST_TS = 26_000;
    /** Makes a small partition take the approximate path. */
    private static final int LARGE_PARTITION_COUNT = 1000;

    private static final List<AutoCloseable> RESOURCES = new ArrayList<>();
    private static final Map<List<Integer>, Document> LIVE_DOCUMENTS = new HashMap<>();
    private static List<PartitionSources<VectorIndex>> smallHeadLayout;
    private static List<PartitionSources<VectorIndex>> largeHeadLayout;

    @SuppressWarnings("ArrayRecordComponent")
    private record Document(int dimensionCount, int number, float[] vector, int attribute, long commitTs) {}

    @BeforeAll
    static void buildLayouts(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        List<Mutation> mutations = new ArrayList<>();
        for (long commitTs = 1; commitTs <= LAST_TS; commitTs++) {
            int dimensionCount = DIMENSION_COUNTS[random.nextInt(DIMENSION_COUNTS.length)];
            Document document = new Document(
                    dimensionCount,
                    random.nextInt(20_000),
                    createRowVector(random, dimensionCount),
                    random.nextInt(100),
                    commitTs);
            LIVE_DOCUMENTS.put(List.of(dimensionCount, document.number()), document);
            mutations.add(new Mutation(commitTs, dimensionCount, createUpsert(document)));
        }
        smallHeadLayout = buildLayout(
                directory.resolve("small"), mutations, 150, new VectorComponent(/* minListRowCount= */ 300));
        largeHeadLayout = buildLayout(directory.resolve("large"), mutations, 2000, VectorComponent.INSTANCE);
    }

    @AfterAll
    static void closePartitions() throws Exception {
        for (AutoCloseable resource : RESOURCES.reversed()) {
            resource.close();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 100, 384, 777, 1536})
    void exactSearchEqualsTheDefinedScore(int dimensionCount) {
        Random random = new Random(dimensionCount);
        List<VectorQuery> queries = Stream.generate(() -> createQuery(random, dimensionCount, 1000))
                .limit(8)
                .toList();
        assertThat(searchExactly(queries))
                .isEqualTo(queries.stream().map(FloatVectorTest::searchNaively).toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 100, 384, 777, 1536})
    void approximateResultIsIndependentOfLayoutBatchAndPaging(int dimensionCount) {
        Random random = new Random(dimensionCount);
        List<VectorQuery> queries = Stream.generate(() -> createQuery(random, dimensionCount, 60))
                .limit(20)
                .toList();
        List<Hits> expected = searchInBatches(queries, 20);
        List<Hits> exact = searchExactly(queries);
        for (int i = 0; i < queries.size(); i++) {
            assertThat(expected.get(i).getIdsCount()).isEqualTo(exact.get(i).getIdsCount());
            assertThat(search(withPartitions(queries.get(i), largeHeadLayout))).isEqualTo(expected.get(i));
            assertThat(readPages(queries.get(i), 3 + i, 60, List.of(smallHeadLayout, largeHeadLayout)))
                    .isEqualTo(streamHits(expected.get(i)).toList());
        }
    }

    /** With 8 partitions, the collection has just too many documents for an exact search. */
    @ParameterizedTest
    @CsvSource({"100, 8", "384, 8", "100, 1000", "384, 1000"})
    void recallMeetsTarget(int dimensionCount, int partitionCount) {
        Random random = new Random(dimensionCount);
        List<VectorQuery> queries = Stream.generate(() -> createQuery(random, dimensionCount, 100))
                .map(query ->
                        withRequest(query, query.request().toBuilder().setCollectionPartitionCount(partitionCount)))
                .limit(100)
                .toList();
        List<Hits> actual = searchInBatches(queries, 10);
        List<Hits> expected = searchExactly(queries);
        assertThat(computeRecall(actual, expected, 10))
                .as("recall at 10 of one partition")
                .isGreaterThanOrEqualTo(0.95);
        // Below 1 shows that these tests exercise the approximate path.
        assertThat(computeRecall(actual, expected, 100)).isBetween(0.90, 0.9999);
    }

    /** Its conditions are estimated as if they were independent, so the first scan collects too few matches. */
    @Test
    void resultIsIndependentOfAFilterEstimate() {
        Random random = new Random(2);
        Filter correlated = Filter.newBuilder()
                .setAnd(Filter.Children.newBuilder()
                        .addFilters(RowVersion.createRangeFilter(0, 49))
                        .addFilters(Filter.newBuilder().setNot(RowVersion.createRangeFilter(2, 49))))
                .build();
        for (int i = 0; i < 10; i++) {
            VectorQuery query = createQuery(random, 100, 20);
            List<VectorQuery> queries = Stream.of(correlated, RowVersion.createRangeFilter(0, 1))
                    .map(filter ->
                            withRequest(query, query.request().toBuilder().setFilter(filter)))
                    .toList();
            for (List<Hits> hits : List.of(searchInBatches(queries, 1), searchWithLists(queries, smallHeadLayout, 1))) {
                assertThat(hits.getFirst()).isEqualTo(hits.getLast());
                assertThat(hits.getFirst().getIdsCount()).isEqualTo(20);
            }
        }
    }

    @Test
    void refusesVectorOfWrongLength() {
        VectorQuery query = createQuery(new Random(1), 100, 10);
        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        search(withRequest(query, query.request().toBuilder().setFloatVector(toBytes(new float[3])))))
                .withMessage("float_vector has 3 components; the collection has 100");
    }

    @Test
    void patchCopiesTheVectorFromTheSameHead() {
        Head<VectorIndex> head = new VectorHead();
        float[] vector = {1, 2, 3};
        head.appendRow(0, createUpsert(new Document(0, 0, new float[0], 0, 1)));
        head.appendRow(3, createUpsert(new Document(3, 0, vector, 0, 2)));
        head.appendCopy(0, Operation.getDefaultInstance(), head.getIndex(), 0);
        head.appendCopy(3, Operation.getDefaultInstance(), head.getIndex(), 1);

        byte[] record = new byte[new VectorSpace(3).getRecordBytes()];
        head.getIndex().findTable(3, 3).readRecord(3, record, 0);
        assertThat(record).isEqualTo(VectorSpace.createClientRecord(toBytes(vector)));
        byte[] original = new byte[64];
        byte[] copy = new byte[64];
        head.getIndex().findTable(0, 0).readRecord(0, original, 0);
        head.getIndex().findTable(0, 2).readRecord(2, copy, 0);
        assertThat(copy).isEqualTo(original).isNotEqualTo(new byte[64]);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 384, 1536})
    void resultWithListsIsIndependentOfLayoutBatchAndPaging(int dimensionCount) {
        Random random = new Random(dimensionCount);
        List<VectorQuery> queries = Stream.generate(() -> createQuery(random, dimensionCount, 60))
                .limit(20)
                .toList();
        List<Hits> expected = searchWithLists(queries, smallHeadLayout, 20);
        assertThat(searchWithLists(queries, largeHeadLayout, 1)).isEqualTo(expected);
        for (int i = 0; i < queries.size(); i++) {
            assertThat(readPagesWithLists(queries.get(i), 3 + i, 60, List.of(smallHeadLayout, largeHeadLayout)))
                    .isEqualTo(streamHits(expected.get(i)).toList());
        }
        assertThat(computeRecall(expected, searchExactly(queries), 60)).isGreaterThan(0.9);
    }

    /** Includes absent vectors, duplicates, one-hot vectors, and norms that overflow or underflow in float32. */
    private static float[] createRowVector(Random random, int dimensionCount) {
        int kind = dimensionCount == 0 ? 0 : random.nextInt(50);
        float[] vector = kind <= 1
                ? new float[dimensionCount]
                : createVector(kind == 2 ? new Random(1) : random, dimensionCount);
        if (kind == 1) {
            vector[random.nextInt(dimensionCount)] = 1;
        }
        for (int i = 0; i < dimensionCount; i++) {
            vector[i] *= kind == 3 ? 1e37f : kind == 4 ? 1e-42f : 1;
        }
        return vector;
    }

    /** Every vector shares a mean and one of 20 centres, like the output of a text encoder. */
    private static float[] createVector(Random random, int dimensionCount) {
        Random centre = new Random(random.nextInt(20) * 1_000_003L);
        float[] vector = new float[dimensionCount];
        for (int i = 0; i < dimensionCount; i++) {
            vector[i] = (float) (0.5 + 0.5 * centre.nextGaussian() + random.nextGaussian());
        }
        return vector;
    }

    private static Operation createUpsert(Document document) {
        Attribute.Builder attribute = Attribute.newBuilder()
                .setName(RowVersion.ATTRIBUTE_NAME)
                .setValue(Value.newBuilder().setIntegerValue(document.attribute()));
        boolean isAbsent = Arrays.equals(document.vector(), new float[document.dimensionCount()]);
        return Operation.newBuilder()
                .setId(TestDocument.formatId(document.number()))
                .setText(ByteString.copyFromUtf8("ticket " + document.number()))
                .setAttributes(
                        Attributes.newBuilder().addEntries(attribute).build().toByteString())
                .setVectorDimensionCount(document.dimensionCount())
                .setVector(isAbsent ? ByteString.EMPTY : toBytes(document.vector()))
                .build();
    }

    private static List<PartitionSources<VectorIndex>> buildLayout(
            Path directory, List<Mutation> mutations, int headOperationLimit, VectorComponent component)
            throws IOException {
        PartitionIndex index = new PartitionIndex(
                directory,
                directory,
                new PartitionOptions(
                        List.of(component),
                        () -> Retention.KEEP_ALL,
                        Runnable::run,
                        Runnable::run,
                        headOperationLimit));
        RESOURCES.add(index);
        for (Mutation mutation : mutations) {
            index.applyMutations(List.of(mutation), mutation.commitTs());
        }
        var snapshot = index.acquireSnapshot(LAST_TS);
        RESOURCES.add(snapshot);
        return List.of(snapshot.getSources(component));
    }

    private static VectorQuery createQuery(Random random, int dimensionCount, int hitCount) {
        VectorRequest.Builder request = VectorRequest.newBuilder()
                .setFloatVector(toBytes(createVector(random, dimensionCount)))
                .setHitCount(hitCount)
                .setCollectionPartitionCount(LARGE_PARTITION_COUNT);
        if (random.nextInt(3) == 0) {
            request.setFilter(RowVersion.createRangeFilter(0, new int[] {0, 9, 49}[random.nextInt(3)]));
        }
        return new VectorQuery(smallHeadLayout, dimensionCount, LAST_TS, request.build());
    }

    private static Hits searchNaively(VectorQuery query) {
        VectorRequest request = query.request();
        float[] vector = new float[request.getFloatVector().size() / Float.BYTES];
        request.getFloatVector()
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer()
                .get(vector);
        return rankHits(
                LIVE_DOCUMENTS.values().stream()
                        .filter(document -> document.dimensionCount() == query.collectionId())
                        .filter(document -> !request.hasFilter()
                                || document.attribute()
                                        <= request.getFilter().getRange().getMaximum())
                        .map(document -> new Hit(
                                TestDocument.formatId(document.number()),
                                (float) (computeDot(vector, document.vector())
                                        / Math.sqrt(computeDot(vector, vector)
                                                * computeDot(document.vector(), document.vector()))),
                                document.commitTs()))
                        .filter(hit -> !Float.isNaN(hit.score())),
                query);
    }

    private static double computeDot(float[] left, float[] right) {
        double sum = 0;
        for (int i = 0; i < left.length; i++) {
            sum += (double) left[i] * right[i];
        }
        return sum;
    }
}
