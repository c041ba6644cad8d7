package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.KeywordSearchTest.generateTokens;
import static io.tidemark.index.keyword.NaiveScorer.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.ScoreFloor;
import io.tidemark.api.proto.Statistics;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.RowVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** {@link KeywordSearchTest} compares single queries with the naive scorer. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KeywordBatchTest {
    private static final long COLLECTION_ID = 2;
    private static final long SNAPSHOT_TS = 500;
    private static final int VOCABULARY_SIZE = 500;
    /** More than one slice has. */
    private static final int PARTITION_COUNT = 30;

    private final List<PartitionSources<KeywordIndex>> partitions = new ArrayList<>();
    private int sourceListingCount;

    @BeforeAll
    void createPartitions() throws IOException {
        Random random = new Random(1);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            List<Version> versions = KeywordSearchTest.generateVersions(random, 10_000 * partition, VOCABULARY_SIZE);
            Source<KeywordIndex> head =
                    KeywordSources.createHead(versions.stream().limit(1200).toList());
            Source<KeywordIndex> source =
                    partition % 3 == 0 ? head : KeywordSources.writeSegment(List.of(head), _ -> true);
            partitions.add(new PartitionSources<>(List.of(source), () -> sourceListingCount++));
        }
    }

    @Test
    void mixedQueriesGetTheResultsThatTheyGetAlone() {
        Random random = new Random(2);
        KeywordBatch batch = new KeywordBatch(partitions, COLLECTION_ID, SNAPSHOT_TS);
        List<Runnable> assertions = new ArrayList<>();
        for (int query = 0; query < 30; query++) {
            KeywordRequest.Builder builder = createRequest(
                    1 + random.nextInt(100),
                    generateTokens(random, 1 + random.nextInt(query % 4 == 0 ? 150 : 4), 2 * VOCABULARY_SIZE));
            if (random.nextBoolean()) {
                builder.setFilter(RowVersion.createRangeFilter(1, random.nextInt(100)));
            }
            KeywordRequest request =
                    builder.clone().setReturnsMatchCount(query % 7 == 0).build();
            Statistics statistics = KeywordSearch.computeStatistics(
                    partitions, COLLECTION_ID, SNAPSHOT_TS, request.getTermsList(), TextFields.ALL_FIELDS);
            KeywordRequest floorRequest = builder.setStatistics(statistics)
                    .setFloor(ScoreFloor.newBuilder().setScore(1))
                    .build();

            Supplier<Statistics> counts =
                    batch.addStatistics(request.getTermsList(), TextFields.ALL_FIELDS, () -> false);
            Supplier<Hits> hits = batch.addSearch(request, () -> false, _ -> {});
            Supplier<ReaderResponse.Builder> candidates = batch.addCandidateSearch(floorRequest, () -> false);
            assertions.add(() -> {
                assertThat(counts.get()).isEqualTo(statistics);
                assertThat(hits.get()).isEqualTo(searchAlone(request));
                assertThat(candidates.get().build())
                        .isEqualTo(KeywordSearch.searchCandidates(partitions, COLLECTION_ID, SNAPSHOT_TS, floorRequest)
                                .build());
            });
        }

        batch.execute();

        assertions.forEach(Runnable::run);
    }

    @Test
    void aFailedOrAbandonedQueryDoesNotAffectTheOthers() {
        KeywordRequest request = createRequest(10, List.of("term1", "5")).build();
        KeywordRequest longRequest = createRequest(
                        10, IntStream.range(0, 1024).mapToObj(Integer::toString).toList())
                .build();
        KeywordBatch batch = new KeywordBatch(partitions, COLLECTION_ID, SNAPSHOT_TS);
        Supplier<Hits> abandoned = batch.addSearch(longRequest, () -> true, _ -> {});
        Supplier<Hits> invalid = batch.addSearch(
                request.toBuilder()
                        .setStatistics(Statistics.getDefaultInstance())
                        .build(),
                () -> false,
                _ -> {});
        Supplier<Hits> valid = batch.addSearch(request, () -> false, _ -> {});

        batch.execute();

        assertThatThrownBy(abandoned::get).hasMessageContaining("timeout_ms");
        assertThatThrownBy(invalid::get).hasMessageContaining("2 terms but 0 document frequencies");
        assertThat(valid.get().getIdsCount()).isEqualTo(10);
        assertThat(valid.get()).isEqualTo(searchAlone(request));
    }

    @Test
    void shortQueriesShareOneLookup() {
        Random random = new Random(3);
        KeywordBatch batch = new KeywordBatch(partitions, COLLECTION_ID, SNAPSHOT_TS);
        for (int query = 0; query < 64; query++) {
            var _ = batch.addSearch(
                    createRequest(10, generateTokens(random, 4, VOCABULARY_SIZE))
                            .build(),
                    () -> false,
                    _ -> {});
        }
        sourceListingCount = 0;

        batch.execute();

        assertThat(sourceListingCount).isEqualTo(PARTITION_COUNT);
    }

    private Hits searchAlone(KeywordRequest request) {
        return KeywordSearch.searchHits(partitions, COLLECTION_ID, SNAPSHOT_TS, request);
    }
}
