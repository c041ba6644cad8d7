package io.tidemark.verifier.reference;

import io.tidemark.client.SearchRequest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Scores every live document for one query, in one lane at a time. An index is a position in the live rows. */
final class LaneScorer {
    private final VersionTable.Snapshot snapshot;
    private final int documentCount;
    private final Map<String, Integer> tokenIds;
    private final List<String> queryTokens;
    private final BitSet filterMatches = new BitSet();

    LaneScorer(VersionTable.Snapshot snapshot, Map<String, Integer> tokenIds, SearchRequest request) {
        this.snapshot = snapshot;
        this.documentCount = snapshot.liveRows().length;
        this.tokenIds = tokenIds;
        this.queryTokens = ReferenceTokenizer.tokenizeText(request.query());
        for (int index = 0; index < documentCount; index++) {
            if (request.filter() == null
                    || ReferenceFilter.matchesFilter(
                            request.filter(), snapshot.getLiveVersion(index).attributes())) {
                filterMatches.set(index);
            }
        }
    }

    LaneScores scoreKeywordLane() {
        // A token that no document has ever held adds nothing to any sum.
        int[] termIds = queryTokens.stream()
                .distinct()
                .map(tokenIds::get)
                .filter(Objects::nonNull)
                .mapToInt(Integer::intValue)
                .toArray();
        // Every token id above the query's highest shares the last element, so the scan has no unpredictable branch.
        int[] termIndexByTokenId = new int[Arrays.stream(termIds).max().orElse(-1) + 2];
        Arrays.fill(termIndexByTokenId, -1);
        for (int term = 0; term < termIds.length; term++) {
            termIndexByTokenId[termIds[term]] = term;
        }

        int[] frequencies = new int[termIds.length];
        int[] documentFrequencies = new int[termIds.length];
        long totalLength = 0;
        BitSet matches = new BitSet();
        for (int index = 0; index < documentCount; index++) {
            totalLength += getLength(index);
            if (countTerms(index, termIndexByTokenId, frequencies)) {
                matches.set(index);
                for (int term = 0; term < termIds.length; term++) {
                    documentFrequencies[term] += frequencies[term] > 0 ? 1 : 0;
                }
            }
        }

        double averageLength = (double) totalLength / documentCount;
        double[] idfs = Arrays.stream(documentFrequencies)
                .mapToDouble(count -> StrictMath.log(1 + (documentCount - count + 0.5) / (count + 0.5)))
                .toArray();
        LaneScores scores = new LaneScores(snapshot);
        matches.and(filterMatches);
        matches.stream().forEach(index -> {
            countTerms(index, termIndexByTokenId, frequencies);
            double lengthNorm = 1.2 * (0.25 + 0.75 * getLength(index) / averageLength);
            double score = 0;
            for (int term = 0; term < termIds.length; term++) {
                score += idfs[term] * frequencies[term] / (frequencies[term] + lengthNorm);
            }
            scores.setScore(index, (float) score);
        });
        return scores;
    }

    LaneScores scoreVectorLane() {
        byte[] vector = ReferenceEmbedding.embedTokens(queryTokens);
        double queryNorm = ReferenceEmbedding.computeDotProduct(vector, vector, 0);
        LaneScores scores = new LaneScores(snapshot);
        filterMatches.stream().forEach(index -> {
            int row = snapshot.liveRows()[index];
            double normProduct = queryNorm * snapshot.squaredNorms()[row];
            if (normProduct > 0) {
                int dotProduct = ReferenceEmbedding.computeDotProduct(vector, snapshot.vectors(), row * vector.length);
                scores.setScore(index, (float) (dotProduct / Math.sqrt(normProduct)));
            }
        });
        return scores;
    }

    private int getLength(int index) {
        int row = snapshot.liveRows()[index];
        return snapshot.tokenOffsets()[row + 1] - snapshot.tokenOffsets()[row];
    }

    /** Overwrites {@code frequencies} with the count of each query term, and returns whether any occurs. */
    private boolean countTerms(int index, int[] termIndexByTokenId, int[] frequencies) {
        Arrays.fill(frequencies, 0);
        boolean hasTerm = false;
        int start = snapshot.tokenOffsets()[snapshot.liveRows()[index]];
        int end = start + getLength(index);
        int[] tokens = snapshot.tokenIds();
        for (int offset = start; offset < end; offset++) {
            int term = termIndexByTokenId[Math.min(tokens[offset], termIndexByTokenId.length - 1)];
            if (term >= 0) {
                frequencies[term]++;
                hasTerm = true;
            }
        }
        return hasTerm;
    }
}
