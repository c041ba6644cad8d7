package io.tidemark.query.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.SortKey;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Candidates;
import io.tidemark.api.proto.Facet;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Sort;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.Value;
import io.tidemark.api.proto.WordCounts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Any grouping and order of the parts gives the result that is computed directly from their rows. */
class ResultMergerTest {
    private record Row(LaneHit hit, Value facetValue) {}

    /** @param returnedCount the number of leading rows that the reader returns */
    private record Part(List<Row> rows, int returnedCount, boolean isTruncated, int fieldTypes) {}

    @Test
    void mergesHitsInAnyGrouping() {
        Set<Boolean> completenessOutcomes = new HashSet<>();
        for (long seed = 1; seed <= 2_000; seed++) {
            RandomGenerator random = new SplittableRandom(seed);
            Sort sort = random.nextBoolean()
                    ? null
                    : Sort.newBuilder()
                            .setField("f")
                            .setIsAscending(random.nextBoolean())
                            .build();
            int limit = random.nextInt(1, 25);
            Comparator<Row> order = Comparator.comparing(Row::hit, createOrder(sort));
            List<Part> parts = IntStream.range(0, random.nextInt(2, 10))
                    .mapToObj(index -> generatePart(random, index, limit, sort != null, order))
                    .toList();
            ReaderResponse expected = encodePart(computeUnion(parts, limit, order), limit, sort);

            for (int grouping = 0; grouping < 5; grouping++) {
                ReaderResponse merged =
                        mergeRandomly(random, Lists.transform(parts, part -> encodePart(part, limit, sort)));
                assertThat(sortFacet(merged)).as("seed %s", seed).isEqualTo(expected);
            }
            completenessOutcomes.add(ResultMerger.getRanking(expected.getHits()).hasTopElements(limit));
        }
        assertThat(completenessOutcomes).hasSize(2);
    }

    /** With a skew, the first merger has more of the top hits than its depth. */
    @Test
    void mergersThatKeepTheirDepthGiveAnExactOrATruncatedRanking() {
        int limit = 100;
        int partitionCount = 200;
        int partitionsPerMerger = 20;
        int depth = RankDepth.computeDepth(limit, 1.0 / partitionCount);
        for (long seed = 1; seed <= 200; seed++) {
            RandomGenerator random = new SplittableRandom(seed);
            boolean isSkewed = seed % 2 == 0;
            List<LaneHit> allHits = new ArrayList<>();
            List<ReaderResponse> parts = new ArrayList<>();
            for (int partition = 0; partition < partitionCount; partition++) {
                List<Row> rows = new ArrayList<>();
                float score = isSkewed && partition < partitionsPerMerger ? 102 : 100;
                for (int rank = 0; rank < 2 * depth; rank++) {
                    score -= (float) random.nextExponential() + 0.001f;
                    allHits.add(
                            new LaneHit(ByteString.copyFromUtf8(partition + "-" + rank), score, 1, SortKey.MISSING));
                    rows.add(new Row(allHits.getLast(), Value.getDefaultInstance()));
                }
                ReaderResponse.Builder part = encodePart(new Part(rows, depth, true, 0), limit, null).toBuilder();
                part.getHitsBuilder().setPartitionShare(1f / partitionCount);
                parts.add(part.build());
            }
            allHits.sort(createOrder(null));

            List<ReaderResponse> merged = List.copyOf(
                    Lists.transform(Lists.partition(parts, partitionsPerMerger), ResultMerger::mergeResults));
            Ranking<LaneHit> ranking =
                    ResultMerger.getRanking(ResultMerger.mergeResults(merged).getHits());

            assertThat(merged).allMatch(result -> result.getHits().getIdsCount() <= limit / 4);
            assertThat(ranking.elements())
                    .isEqualTo(allHits.subList(0, ranking.elements().size()));
            boolean haveReadersTopHits = ResultMerger.getRanking(
                            ResultMerger.mergeResults(parts).getHits())
                    .hasTopElements(limit);
            assertThat(ranking.hasTopElements(limit)).as("seed %s", seed).isEqualTo(haveReadersTopHits && !isSkewed);
        }
    }

    @Test
    void keepsTheParallelListsOfCandidatesAligned() throws IOException {
        List<ReaderResponse> parts = IntStream.range(0, 20)
                .mapToObj(index -> ReaderResponse.newBuilder()
                        .setCandidates(createCandidates(List.of((long) index)).toByteString())
                        .build())
                .toList();
        for (long seed = 1; seed <= 100; seed++) {
            Candidates merged = Candidates.parseFrom(
                    mergeRandomly(new SplittableRandom(seed), parts).getCandidates());

            assertThat(merged.getCommitTimestampsList()).hasSameSizeAs(parts).doesNotHaveDuplicates();
            assertThat(merged).isEqualTo(createCandidates(merged.getCommitTimestampsList()));
        }
    }

    @Test
    void oneFailedPartFailsTheResultInAnyGrouping() {
        ReaderResponse failure =
                ResultMerger.createFailure(new TidemarkException(ErrorCode.OVERLOADED, "The queue is full"));
        List<ReaderResponse> parts =
                new ArrayList<>(Collections.nCopies(8, encodePart(new Part(List.of(), 0, false, 0), 1, null)));
        parts.add(failure);
        for (long seed = 1; seed <= 100; seed++) {
            assertThat(mergeRandomly(new SplittableRandom(seed), parts)).isEqualTo(failure);
        }
    }

    @Test
    void limitsTheUnionOfPossibleCorrections() {
        ReaderResponse first = createWordCounts(0, 60_000);
        WordCounts merged = ResultMerger.mergeResults(List.of(first, createWordCounts(40_000, 100_000)))
                .getWordCounts(0);
        assertThat(merged.getCandidatesCount()).isEqualTo(100_000);
        assertThat(merged.getDocumentCounts(merged.getCandidatesList().indexOf(ByteString.copyFromUtf8("w50000"))))
                .isEqualTo(2);
        assertThat(ResultMerger.mergeResults(List.of(first, createWordCounts(40_000, 100_001)))
                        .getFailure()
                        .getMessage())
                .contains("'typos'");
    }

    private static ReaderResponse createWordCounts(int startIndex, int endIndex) {
        WordCounts.Builder counts = WordCounts.newBuilder();
        for (int index = startIndex; index < endIndex; index++) {
            counts.addCandidates(ByteString.copyFromUtf8("w" + index)).addDocumentCounts(1);
        }
        return ReaderResponse.newBuilder().addWordCounts(counts).build();
    }

    private static ReaderResponse mergeRandomly(RandomGenerator random, List<ReaderResponse> parts) {
        List<ReaderResponse> remaining = new ArrayList<>(parts);
        while (remaining.size() > 1) {
            Collections.shuffle(remaining, random);
            List<ReaderResponse> group = remaining.subList(0, 1 + random.nextInt(remaining.size()));
            ReaderResponse merged = ResultMerger.mergeResults(List.copyOf(group));
            group.clear();
            remaining.add(merged);
        }
        return remaining.getFirst();
    }

    private static Comparator<LaneHit> createOrder(@Nullable Sort sort) {
        Comparator<LaneHit> order = sort == null
                ? Comparator.comparingDouble(hit -> -hit.score())
                : Comparator.comparing(LaneHit::sortKey, SortKey.getOrder(sort.getIsAscending()));
        return order.thenComparing(hit -> hit.id().toByteArray(), Arrays::compareUnsigned);
    }

    private static Part generatePart(
            RandomGenerator random, int partIndex, int limit, boolean isSorted, Comparator<Row> order) {
        List<Row> rows = new ArrayList<>();
        for (int index = random.nextInt(random.nextBoolean() ? 3 : 30); index > 0; index--) {
            ByteString id = ByteString.copyFrom(new byte[] {(byte) random.nextInt(), (byte) partIndex, (byte) index});
            SortKey key = isSorted ? SortKey.fromValue(generateValue(random), true) : SortKey.MISSING;
            rows.add(new Row(
                    new LaneHit(id, (float) random.nextInt(-2, 4), random.nextLong(), key), generateValue(random)));
        }
        rows.sort(order);
        int depth = random.nextBoolean() ? limit : 1 + random.nextInt(limit);
        return new Part(rows, Math.min(depth, rows.size()), rows.size() >= depth, 1 << random.nextInt(8));
    }

    private static Value generateValue(RandomGenerator random) {
        Value.Builder value = Value.newBuilder();
        switch (random.nextInt(4)) {
            case 0 -> value.setIntegerValue(random.nextInt(-2, 3));
            case 1 -> value.setStringValue("s" + random.nextInt(4));
            case 2 -> value.setBooleanValue(random.nextBoolean());
            default -> {}
        }
        return value.build();
    }

    /** The union is known up to the earliest last hit of a truncated part. */
    private static Part computeUnion(List<Part> parts, int limit, Comparator<Row> order) {
        List<Row> rows =
                parts.stream().flatMap(part -> part.rows.stream()).sorted(order).toList();
        int returnedCount = Math.min(limit, rows.size());
        int fieldTypes = 0;
        for (Part part : parts) {
            fieldTypes |= part.fieldTypes;
            if (part.isTruncated) {
                returnedCount = Math.min(returnedCount, rows.indexOf(part.rows.get(part.returnedCount - 1)) + 1);
            }
        }
        return new Part(
                rows,
                returnedCount,
                returnedCount < rows.size() || parts.stream().anyMatch(Part::isTruncated),
                fieldTypes);
    }

    private static ReaderResponse encodePart(Part part, int limit, @Nullable Sort sort) {
        Hits.Builder hits = Hits.newBuilder()
                .setLimit(limit)
                .setIsTruncated(part.isTruncated)
                .setMatchCount(part.rows.size())
                .addFacets(encodeFacet(
                        part.rows.stream().collect(Collectors.groupingBy(Row::facetValue, Collectors.counting()))));
        if (sort != null) {
            hits.setSort(sort);
        }
        for (Row row : part.rows.subList(0, part.returnedCount)) {
            row.hit
                    .sortKey()
                    .appendTo(hits.addIds(row.hit.id())
                            .addScores(row.hit.score())
                            .addCommitTimestamps(row.hit.commitTs()));
        }
        return ReaderResponse.newBuilder()
                .setHits(hits)
                .addFieldTypes(part.fieldTypes)
                .setStatistics(Statistics.newBuilder()
                        .setDocumentCount(part.rows.size())
                        .setTotalLength(7L * part.rows.size())
                        .addDocumentFrequencies(part.rows.stream()
                                .filter(row -> row.hit.score() > 0)
                                .count()))
                .build();
    }

    /** The order of a facet's values is unspecified. */
    private static ReaderResponse sortFacet(ReaderResponse response) {
        Facet facet = FacetMerger.parseFacet(response.getHits().getFacets(0));
        Map<Value, Long> counts = IntStream.range(0, facet.getValuesCount())
                .boxed()
                .collect(Collectors.toMap(facet::getValues, facet::getCounts));
        return response.toBuilder()
                .setHits(response.getHits().toBuilder().setFacets(0, encodeFacet(counts)))
                .build();
    }

    private static ByteString encodeFacet(Map<Value, Long> counts) {
        Map<Value, Long> sortedCounts =
                new TreeMap<>(Comparator.comparing(value -> SortKey.fromValue(value, true), SortKey.getOrder(true)));
        sortedCounts.putAll(counts);
        return Facet.newBuilder()
                .setField("f")
                .addAllValues(sortedCounts.keySet())
                .addAllCounts(sortedCounts.values())
                .build()
                .toByteString();
    }

    /** Every field of a group is a function of its timestamp. */
    private static Candidates createCandidates(List<Long> commitTimestamps) {
        Candidates.Builder candidates = Candidates.newBuilder();
        for (long commitTs : commitTimestamps) {
            candidates
                    .addFloors((float) commitTs)
                    .addAllSignatures(List.of((int) commitTs, 1, 0, 1))
                    .addIdCounts(1)
                    .addTruncations(commitTs % 2 == 0)
                    .addIds(ByteString.copyFromUtf8("id-" + commitTs))
                    .addCommitTimestamps(commitTs);
        }
        return candidates.build();
    }
}
