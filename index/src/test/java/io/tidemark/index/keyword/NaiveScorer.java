package io.tidemark.index.keyword;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Candidates;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.ScoreFloor;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Statistics;
import io.tidemark.index.spi.PartitionSources;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringTokenizer;
import java.util.stream.Collectors;

/** Brute-force BM25 over space-separated lower-case tokens. */
final class NaiveScorer {
    private record Document(Version version, Map<String, Integer> frequencies, int length) {}

    private record Hit(float score, ByteString id, long commitTs, Document document) {}

    private record Group(List<ByteString> ids, boolean isTruncated) {}

    private static final Comparator<Hit> RANK_ORDER = Comparator.comparingDouble((Hit hit) -> -hit.score())
            .thenComparing(Hit::id, ByteString.unsignedLexicographicalComparator());

    private final List<Document> documents = new ArrayList<>();

    NaiveScorer(List<Version> versions) {
        for (Version version : versions) {
            Map<String, Integer> frequencies = new HashMap<>();
            StringTokenizer tokens = new StringTokenizer(version.text());
            documents.add(new Document(version, frequencies, tokens.countTokens()));
            while (tokens.hasMoreTokens()) {
                frequencies.merge(tokens.nextToken(), 1, Integer::sum);
            }
        }
    }

    static KeywordRequest.Builder createRequest(int hitCount, List<String> terms) {
        return KeywordRequest.newBuilder()
                .setHitCount(hitCount)
                .addAllTerms(
                        terms.stream().distinct().map(ByteString::copyFromUtf8).toList());
    }

    /**
     * Compares up to three pages, the statistics, and the candidates above a floor. Later pages pass the statistics in the request.
     * One goes first, before counting has given the snapshot its bitmaps of hidden rows.
     */
    void assertSearchIsExact(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            KeywordRequest.Builder request) {
        List<Document> live = documents.stream()
                .filter(document -> document.version().collectionId() == collectionId
                        && document.version().isVisible(snapshotTs))
                .toList();
        List<String> terms =
                request.getTermsList().stream().map(ByteString::toStringUtf8).toList();
        Statistics statistics = computeStatistics(live, terms);

        List<Hit> ranking = live.stream()
                .filter(document -> !request.hasFilter() || document.version().matchesFilter(request.getFilter()))
                .map(document -> scoreDocument(document, terms, statistics))
                .filter(hit -> hit.score() > 0)
                .sorted(RANK_ORDER)
                .toList();
        int hitCount = request.getHitCount();
        for (int start : new int[] {hitCount, 0, Math.max(1, ranking.size() / 2)}) {
            if (start > ranking.size()) {
                continue;
            }
            request.clearStatistics().clearAfter();
            if (start > 0) {
                Hit last = ranking.get(start - 1);
                request.setStatistics(statistics)
                        .setAfter(
                                SearchAfter.newBuilder().setScore(last.score()).setId(last.id()));
            }
            Hits.Builder expected = Hits.newBuilder();
            for (Hit hit : ranking.subList(start, Math.min(ranking.size(), start + hitCount))) {
                expected.addIds(hit.id()).addScores(hit.score()).addCommitTimestamps(hit.commitTs());
            }
            assertThat(KeywordSearch.searchHits(partitions, collectionId, snapshotTs, request.build()))
                    .as("terms %s at %s from rank %s", terms, snapshotTs, start + 1)
                    .isEqualTo(expected.build());
        }
        assertThat(KeywordSearch.computeStatistics(
                        partitions, collectionId, snapshotTs, request.getTermsList(), request.getTextFieldMask()))
                .isEqualTo(statistics);
        if (!ranking.isEmpty()) {
            float floor = ranking.size() > hitCount ? ranking.get(hitCount).score() : 0;
            request.clearAfter()
                    .setStatistics(statistics)
                    .setFloor(ScoreFloor.newBuilder().setScore(floor).setMargin(0.05f));
            ReaderResponse.Builder response =
                    KeywordSearch.searchCandidates(partitions, collectionId, snapshotTs, request.build());
            assertThat(response.getStatistics()).isEqualTo(statistics);
            assertCandidatesAreExact(
                    assertDoesNotThrow(() -> Candidates.parseFrom(response.getCandidates())),
                    ranking,
                    terms,
                    hitCount,
                    floor);
        }
    }

    /** Each signature that reaches the returned floor has its lowest {@code hitCount} ids, and says whether it has more. */
    private static void assertCandidatesAreExact(
            Candidates candidates, List<Hit> ranking, List<String> terms, int hitCount, float requestedFloor) {
        float floor = candidates.getFloors(0);
        assertThat(floor).isBetween(requestedFloor, ranking.getFirst().score());
        Map<List<Integer>, Group> expected = ranking.stream()
                .takeWhile(hit -> hit.score() >= floor)
                .collect(Collectors.groupingBy(
                        hit -> computeSignature(hit.document(), terms),
                        Collectors.collectingAndThen(
                                Collectors.toList(),
                                hits -> new Group(
                                        hits.stream()
                                                .limit(hitCount)
                                                .map(Hit::id)
                                                .toList(),
                                        hits.size() > hitCount))));
        Map<List<Integer>, Group> actual = new HashMap<>();
        for (int group = 0, valueEnd = 0, idEnd = 0; group < candidates.getIdCountsCount(); group++) {
            int valueStart = valueEnd;
            int idStart = idEnd;
            valueEnd += 2 + 2 * candidates.getSignatures(valueStart + 1);
            idEnd += candidates.getIdCounts(group);
            actual.put(
                    List.copyOf(candidates.getSignaturesList().subList(valueStart, valueEnd)),
                    new Group(
                            List.copyOf(candidates.getIdsList().subList(idStart, idEnd)),
                            candidates.getTruncations(group)));
        }
        assertThat(actual)
                .as("terms %s above %s", terms, floor)
                .isEqualTo(expected)
                .hasSize(candidates.getIdCountsCount());
    }

    private static List<Integer> computeSignature(Document document, List<String> terms) {
        List<Integer> signature = new ArrayList<>(List.of(document.length(), 0));
        for (int term = 0; term < terms.size(); term++) {
            if (document.frequencies().containsKey(terms.get(term))) {
                signature.addAll(List.of(term, document.frequencies().get(terms.get(term))));
            }
        }
        signature.set(1, signature.size() / 2 - 1);
        return signature;
    }

    private static Statistics computeStatistics(List<Document> live, List<String> terms) {
        Statistics.Builder statistics = Statistics.newBuilder()
                .setDocumentCount(live.size())
                .setTotalLength(live.stream().mapToLong(Document::length).sum());
        for (String term : terms) {
            statistics.addDocumentFrequencies(live.stream()
                    .filter(document -> document.frequencies().containsKey(term))
                    .count());
        }
        return statistics.build();
    }

    private static Hit scoreDocument(Document document, List<String> terms, Statistics statistics) {
        double documentCount = (double) statistics.getDocumentCount();
        double averageLength = (double) statistics.getTotalLength() / documentCount;
        double score = 0;
        for (int i = 0; i < terms.size(); i++) {
            Integer frequency = document.frequencies().get(terms.get(i));
            if (frequency != null) {
                double matchCount = (double) statistics.getDocumentFrequencies(i);
                double idf = StrictMath.log(1 + (documentCount - matchCount + 0.5) / (matchCount + 0.5));
                score += idf * frequency / (frequency + 1.2 * (0.25 + 0.75 * document.length() / averageLength));
            }
        }
        return new Hit(
                (float) score, document.version().id(), document.version().commitTs(), document);
    }
}
