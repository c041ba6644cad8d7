package io.tidemark.reader.proof;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.ScoreFloor;
import io.tidemark.api.proto.Statistics;
import io.tidemark.query.merge.LaneHit;
import io.tidemark.query.merge.Ranking;
import io.tidemark.query.merge.ResultMerger;
import io.tidemark.query.proof.CandidateProof;
import io.tidemark.query.proof.KeywordProbe;
import io.tidemark.reader.proof.CorpusGenerator.Shape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever the estimates are, a proved answer equals brute force bit for bit. {@code -Dtidemark.seed=N} selects other data. */
class CandidateProofTest {
    private static final long SEED = Long.getLong("tidemark.seed", 1);

    private enum Estimate {
        PROBE,
        /** The probe reads a much earlier snapshot. */
        STALE_PROBE,
        /** Each statistic is off by a random factor, and the floor is at the score of a row near the last hit. */
        ADVERSARIAL
    }

    private record Query(List<String> terms, int maxPriority, int hitCount, long snapshotTs, Estimate estimate) {
        KeywordRequest toRequest() {
            KeywordRequest.Builder request = KeywordRequest.newBuilder()
                    .addAllTerms(Lists.transform(terms, ByteString::copyFromUtf8))
                    .setHitCount(hitCount);
            if (maxPriority < Write.PRIORITY_COUNT) {
                request.getFilterBuilder()
                        .getRangeBuilder()
                        .setField(Write.PRIORITY_FIELD)
                        .setMinimum(0)
                        .setMaximum(maxPriority);
            }
            return request.build();
        }
    }

    private final Random random = new Random(SEED);
    private final Multiset<Estimate> provedCounts = EnumMultiset.create(Estimate.class);
    private final Multiset<Estimate> unprovedCounts = EnumMultiset.create(Estimate.class);

    @ParameterizedTest
    @EnumSource
    void provedAnswersAndTheirNextPagesEqualBruteForce(Shape shape, @TempDir Path directory) throws IOException {
        CorpusGenerator generator = new CorpusGenerator(shape, random);
        List<Write> writes = generator.generateWrites();
        long lastTs = writes.getLast().commitTs();
        try (IndexedPartitions partitions = new IndexedPartitions(directory, writes, shape.partitionCount, random)) {
            for (long snapshotTs : new long[] {lastTs, lastTs - 2L * random.nextInt(1, 400)}) {
                BruteForceRanker reference = new BruteForceRanker(writes, snapshotTs);
                for (int i = 0; i < (shape == Shape.IDENTICAL_TEXTS ? 16 : 120); i++) {
                    Query query = new Query(
                            generator.generateTerms(),
                            random.nextInt(3) > 0 ? Write.PRIORITY_COUNT : chooseValue(0, 10, 100, 500),
                            chooseValue(1, 2, 10, 10, 100, 100, 1_000),
                            snapshotTs,
                            Estimate.values()[Math.min(i % 4, 2)]);
                    checkQuery(query, shape, partitions, reference);
                }
            }
        }
        assertThat(provedCounts).contains(Estimate.PROBE, Estimate.ADVERSARIAL);
        if (shape == Shape.IDENTICAL_TEXTS) {
            // A stale probe predates 95% of this corpus, so it need prove nothing. Ties alone must not fail the proof.
            assertThat(provedCounts.count(Estimate.PROBE))
                    .isGreaterThanOrEqualTo(3 * unprovedCounts.count(Estimate.PROBE));
        } else {
            assertThat(provedCounts).contains(Estimate.STALE_PROBE);
        }
        assertThat(provedCounts).hasSizeGreaterThan(5);
        assertThat(unprovedCounts).hasSizeGreaterThan(5);
    }

    private void checkQuery(Query query, Shape shape, IndexedPartitions partitions, BruteForceRanker reference) {
        Statistics exact = reference.computeStatistics(query.terms);
        List<LaneHit> ranking = reference.rankDocuments(query.terms, query.maxPriority, exact);
        KeywordRequest request =
                query.toRequest().toBuilder().setReturnsStatistics(true).build();
        long probeTs = query.estimate == Estimate.STALE_PROBE ? random.nextLong(1, 5_000) : query.snapshotTs;
        KeywordRequest estimated = query.estimate == Estimate.ADVERSARIAL
                ? distortRequest(query, exact, reference)
                : KeywordProbe.createCandidateRequest(
                        request, partitions.probeRandomPartition(request, probeTs), shape.partitionCount);

        ReaderResponse candidates = partitions.searchAllPartitions(estimated, query.snapshotTs, false);
        List<LaneHit> hits = CandidateProof.proveTopHits(estimated, candidates);

        String description = "seed " + SEED + ", " + query + (hits == null ? ", unproved" : ", proved");
        (hits == null ? unprovedCounts : provedCounts).add(query.estimate);
        assertThat(candidates.getStatistics()).as(description).isEqualTo(exact);
        KeywordRequest.Builder exactRequest = query.toRequest().toBuilder().setStatistics(candidates.getStatistics());
        if (hits == null) {
            hits = searchPage(partitions, exactRequest.build(), query.snapshotTs);
        }
        // The equality of records compares the bits of floats.
        assertThat(hits)
                .as(description)
                .isEqualTo(ranking.stream().limit(query.hitCount).toList());
        if (!hits.isEmpty()) {
            exactRequest.setAfter(hits.getLast().toSearchAfter());
            assertThat(KeywordProbe.isSupported(exactRequest.build())).isFalse();
            assertThat(searchPage(partitions, exactRequest.build(), query.snapshotTs))
                    .as("page 2 of " + description)
                    .isEqualTo(ranking.stream()
                            .skip(query.hitCount)
                            .limit(query.hitCount)
                            .toList());
        }
    }

    private static List<LaneHit> searchPage(IndexedPartitions partitions, KeywordRequest request, long snapshotTs) {
        Ranking<LaneHit> page = ResultMerger.getRanking(
                partitions.searchAllPartitions(request, snapshotTs, false).getHits());
        if (!page.hasTopElements(request.getHitCount())) {
            page = ResultMerger.getRanking(
                    partitions.searchAllPartitions(request, snapshotTs, true).getHits());
        }
        return page.elements();
    }

    private KeywordRequest distortRequest(Query query, Statistics exact, BruteForceRanker reference) {
        // The errors are independent and often 0, because the slack for one could hide a missing bound for the other.
        int idfErrorPercent = chooseValue(0, 0, 1, 30, 300, 10_000);
        int lengthErrorPercent = chooseValue(0, 0, 1, 30, 300, 10_000);
        long documentCount = distortCount(exact.getDocumentCount(), idfErrorPercent);
        Statistics.Builder estimate = Statistics.newBuilder()
                .setDocumentCount(documentCount)
                .setTotalLength(distortCount(
                        exact.getTotalLength() * documentCount / exact.getDocumentCount(), lengthErrorPercent));
        for (long frequency : exact.getDocumentFrequenciesList()) {
            estimate.addDocumentFrequencies(Math.min(documentCount, distortCount(frequency, idfErrorPercent)));
        }
        List<LaneHit> ranking = reference.rankDocuments(query.terms, query.maxPriority, estimate.build());
        int index = query.hitCount
                - 1
                + chooseValue(0, 1, random.nextInt(query.hitCount + 3), random.nextInt(8 * query.hitCount));
        float score = ranking.isEmpty()
                ? 1
                : ranking.get(Math.min(index, ranking.size() - 1)).score();
        return query.toRequest().toBuilder()
                .setStatistics(estimate)
                .setFloor(ScoreFloor.newBuilder()
                        .setScore(score + Math.ulp(score) * (float) chooseValue(-100_000, -100, -1, 0, 1))
                        .setMargin((float) chooseValue(0, 1, 50) / 100))
                .build();
    }

    private long distortCount(long count, int maxErrorPercent) {
        return Math.max(
                1, Math.round((double) count * StrictMath.pow(1 + maxErrorPercent / 100.0, random.nextDouble(-1, 1))));
    }

    private int chooseValue(int... values) {
        return values[random.nextInt(values.length)];
    }
}
