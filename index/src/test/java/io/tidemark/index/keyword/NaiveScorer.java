package io.tidemark.index.keyword;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Statistics;
import io.tidemark.index.spi.PartitionSources;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringTokenizer;

/** Brute-force BM25 over space-separated lower-case tokens. */
final class NaiveScorer {
    private record Document(Version version, Map<String, Integer> frequencies, int length) {}

    private record Hit(float score, ByteString id, long commitTs) {}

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

    /** Compares the statistics and up to three pages. Later pages pass the statistics in the request. */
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
        assertThat(KeywordSearch.computeStatistics(partitions, collectionId, snapshotTs, request.getTermsList()))
                .isEqualTo(statistics);
        List<Hit> ranking = live.stream()
                .filter(document -> !request.hasFilter() || document.version().matchesFilter(request.getFilter()))
                .map(document -> scoreDocument(document, terms, statistics))
                .filter(hit -> hit.score() > 0)
                .sorted(RANK_ORDER)
                .toList();
        int hitCount = request.getHitCount();
        for (int start : new int[] {0, hitCount, Math.max(1, ranking.size() / 2)}) {
            if (start > ranking.size()) {
                continue;
            }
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
                (float) score, document.version().id(), document.version().commitTs());
    }
}
