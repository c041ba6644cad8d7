package io.tidemark.verifier.reference;

import io.tidemark.client.Filter;
import io.tidemark.client.SearchRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Scores every live document for one query, in one lane at a time. */
final class LaneScorer {
    private final List<DocumentVersion> liveVersions;
    private final Map<String, Integer> tokenIds;
    private final List<String> queryTokens;
    private final @Nullable Filter filter;

    LaneScorer(List<DocumentVersion> liveVersions, Map<String, Integer> tokenIds, SearchRequest request) {
        this.liveVersions = liveVersions;
        this.tokenIds = tokenIds;
        this.queryTokens = ReferenceTokenizer.tokenizeText(request.query());
        this.filter = request.filter();
    }

    LaneScores scoreKeywordLane() {
        // A token that no document has ever held adds nothing to any sum.
        int[] termIds = queryTokens.stream()
                .distinct()
                .map(tokenIds::get)
                .filter(Objects::nonNull)
                .mapToInt(Integer::intValue)
                .toArray();
        int[] termIndexByTokenId = new int[Arrays.stream(termIds).max().orElse(-1) + 1];
        Arrays.fill(termIndexByTokenId, -1);
        for (int term = 0; term < termIds.length; term++) {
            termIndexByTokenId[termIds[term]] = term;
        }

        int[] frequencies = new int[termIds.length];
        int[] documentFrequencies = new int[termIds.length];
        long totalLength = 0;
        List<Integer> matchingIndexes = new ArrayList<>();
        for (int index = 0; index < liveVersions.size(); index++) {
            DocumentVersion version = liveVersions.get(index);
            totalLength += version.tokenIds.length;
            if (countTerms(version, termIndexByTokenId, frequencies)) {
                matchingIndexes.add(index);
                for (int term = 0; term < termIds.length; term++) {
                    documentFrequencies[term] += frequencies[term] > 0 ? 1 : 0;
                }
            }
        }

        double averageLength = (double) totalLength / liveVersions.size();
        double[] idfs = Arrays.stream(documentFrequencies)
                .mapToDouble(count -> StrictMath.log(1 + (liveVersions.size() - count + 0.5) / (count + 0.5)))
                .toArray();
        LaneScores scores = new LaneScores(liveVersions);
        for (int index : matchingIndexes) {
            DocumentVersion version = liveVersions.get(index);
            if (ReferenceFilter.matchesFilter(filter, version.attributes)) {
                countTerms(version, termIndexByTokenId, frequencies);
                double lengthNorm = 1.2 * (0.25 + 0.75 * version.tokenIds.length / averageLength);
                double score = 0;
                for (int term = 0; term < termIds.length; term++) {
                    score += idfs[term] * frequencies[term] / (frequencies[term] + lengthNorm);
                }
                scores.setScore(index, (float) score);
            }
        }
        return scores;
    }

    LaneScores scoreVectorLane() {
        byte[] vector = ReferenceEmbedding.embedTokens(queryTokens);
        double squaredNorm = ReferenceEmbedding.computeDotProduct(vector, vector);
        LaneScores scores = new LaneScores(liveVersions);
        for (int index = 0; index < liveVersions.size(); index++) {
            DocumentVersion version = liveVersions.get(index);
            if (squaredNorm > 0
                    && version.squaredNorm > 0
                    && ReferenceFilter.matchesFilter(filter, version.attributes)) {
                int dotProduct = ReferenceEmbedding.computeDotProduct(vector, version.vector);
                scores.setScore(index, (float) (dotProduct / Math.sqrt(squaredNorm * version.squaredNorm)));
            }
        }
        return scores;
    }

    /** Overwrites {@code frequencies} with the count of each query term, and returns whether any occurs. */
    private static boolean countTerms(DocumentVersion version, int[] termIndexByTokenId, int[] frequencies) {
        Arrays.fill(frequencies, 0);
        boolean hasTerm = false;
        for (int tokenId : version.tokenIds) {
            if (tokenId < termIndexByTokenId.length && termIndexByTokenId[tokenId] >= 0) {
                frequencies[termIndexByTokenId[tokenId]]++;
                hasTerm = true;
            }
        }
        return hasTerm;
    }
}
