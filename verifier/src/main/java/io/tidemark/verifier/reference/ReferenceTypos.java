package io.tidemark.verifier.reference;

import com.ibm.icu.lang.UCharacter;
import io.tidemark.client.Filter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Corrects a query by comparing its words with every token of every document that passes the filter. */
final class ReferenceTypos {
    private static final int MAX_WORD_LENGTH = 64;
    private static final int MAX_ABSENT_WORD_COUNT = 16;
    private static final int MIN_TWO_EDIT_LENGTH = 8;

    private final ReferenceQuery query;
    private final Map<String, Integer> documentCounts = new HashMap<>();
    /** The distinct tokens of the documents, without their positions and kinds. */
    private final Set<ReferenceToken> documentTokens = new HashSet<>();

    ReferenceTypos(
            ReferenceQuery query,
            VersionTable.Snapshot snapshot,
            Map<String, Integer> tokenIds,
            @Nullable Filter filter) {
        this.query = query;
        Map<Integer, Integer> countsById = new HashMap<>();
        for (int index = 0; index < snapshot.liveRows().length; index++) {
            DocumentVersion version = snapshot.getLiveVersion(index);
            if (ReferenceFilter.matchesFilter(filter, version.attributes())) {
                Arrays.stream(snapshot.tokenIds(), snapshot.getTokenStart(index), snapshot.getTokenEnd(index))
                        .distinct()
                        .forEach(id -> countsById.merge(id, 1, Integer::sum));
                if (query.analyzer().hasStemming()) {
                    addUnstemmedTokens(version);
                }
            }
        }
        tokenIds.forEach((token, id) -> documentCounts.compute(token, (_, _) -> countsById.get(id)));
        if (!query.analyzer().hasStemming()) {
            documentCounts.keySet().forEach(term -> addToken(term, term));
        }
    }

    private void addUnstemmedTokens(DocumentVersion version) {
        Map<String, String> texts = version.texts();
        for (String text : texts == null ? List.of(version.text()) : texts.values()) {
            TokenCache.analyzeText(query.analyzer(), text).forEach(token -> addToken(token.unstemmed(), token.term()));
        }
    }

    private void addToken(String unstemmed, String term) {
        documentTokens.add(new ReferenceToken(ReferenceToken.Kind.WORD, unstemmed, term, 0, 0));
    }

    Map<String, String> findCorrections() {
        Set<String> absentWords = query.words().stream()
                .filter(this::isCorrectable)
                .map(ReferenceToken::unstemmed)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        for (int index = 0; index < query.words().size(); index++) {
            if (query.completeClauses().get(index).stream().anyMatch(documentCounts::containsKey)) {
                absentWords.remove(query.words().get(index).unstemmed());
            }
        }
        if (documentTokens.stream().anyMatch(query::matchesPrefix)) {
            absentWords.remove(query.prefix());
        }
        Map<String, String> corrections = new LinkedHashMap<>();
        absentWords.stream()
                .limit(MAX_ABSENT_WORD_COUNT)
                .forEach(word -> findCorrection(word).ifPresent(term -> corrections.put(word, term)));
        return corrections;
    }

    private boolean isCorrectable(ReferenceToken word) {
        return word.unstemmed().codePoints().count() <= MAX_WORD_LENGTH
                && word.unstemmed().codePoints().anyMatch(UCharacter::isLetter)
                && !ReferencePhrase.fromTokens(query.analyzer(), List.of(word)).hasUnspacedRun();
    }

    private Optional<String> findCorrection(String word) {
        int[] codePoints = word.codePoints().toArray();
        int maxEditCount = codePoints.length >= MIN_TWO_EDIT_LENGTH ? 2 : 1;
        return documentTokens.stream()
                .filter(token ->
                        countEdits(codePoints, token.unstemmed().codePoints().toArray()) <= maxEditCount)
                .map(ReferenceToken::term)
                .min(Comparator.<String>comparingInt(term -> -documentCounts.getOrDefault(term, 0))
                        .thenComparing(DocumentVersion.ID_ORDER));
    }

    /** Returns the optimal string alignment distance. */
    private static int countEdits(int[] left, int[] right) {
        int[][] distances = new int[left.length + 1][right.length + 1];
        for (int i = 0; i <= left.length; i++) {
            for (int j = 0; j <= right.length; j++) {
                int distance = i == 0 || j == 0
                        ? i + j
                        : Math.min(
                                Math.min(distances[i - 1][j], distances[i][j - 1]) + 1,
                                distances[i - 1][j - 1] + (left[i - 1] == right[j - 1] ? 0 : 1));
                boolean isSwapped = i > 1 && j > 1 && left[i - 1] == right[j - 2] && left[i - 2] == right[j - 1];
                distances[i][j] = isSwapped ? Math.min(distance, distances[i - 2][j - 2] + 1) : distance;
            }
        }
        return distances[left.length][right.length];
    }
}
