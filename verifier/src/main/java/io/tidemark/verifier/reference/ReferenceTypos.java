package io.tidemark.verifier.reference;

import com.ibm.icu.lang.UCharacter;
import io.tidemark.client.Filter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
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

    ReferenceTypos(
            ReferenceQuery query,
            VersionTable.Snapshot snapshot,
            Map<String, Integer> tokenIds,
            @Nullable Filter filter) {
        this.query = query;
        Map<Integer, Integer> countsById = new HashMap<>();
        for (int index = 0; index < snapshot.liveRows().length; index++) {
            if (ReferenceFilter.matchesFilter(
                    filter, snapshot.getLiveVersion(index).attributes())) {
                Arrays.stream(snapshot.tokenIds(), snapshot.getTokenStart(index), snapshot.getTokenEnd(index))
                        .distinct()
                        .forEach(id -> countsById.merge(id, 1, Integer::sum));
            }
        }
        tokenIds.forEach((token, id) -> documentCounts.compute(token, (_, _) -> countsById.get(id)));
    }

    Map<String, String> findCorrections() {
        Map<String, String> absentTermsByWord = new LinkedHashMap<>();
        query.words().stream()
                .filter(this::isCorrectable)
                .forEach(word -> absentTermsByWord.put(word.unstemmed(), word.term()));
        for (int index = 0; index < query.words().size(); index++) {
            ReferenceToken word = query.words().get(index);
            if (query.clauses().get(index).stream().anyMatch(documentCounts::containsKey)
                    || (word.unstemmed().equals(query.prefix())
                            && documentCounts.keySet().stream().anyMatch(token -> token.startsWith(word.term())))) {
                absentTermsByWord.remove(word.unstemmed());
            }
        }
        Map<String, String> corrections = new LinkedHashMap<>();
        absentTermsByWord.entrySet().stream()
                .limit(MAX_ABSENT_WORD_COUNT)
                .forEach(entry -> findCorrection(entry.getKey(), entry.getValue())
                        .ifPresent(term -> corrections.put(entry.getKey(), term)));
        return corrections;
    }

    private boolean isCorrectable(ReferenceToken word) {
        return word.unstemmed().codePoints().count() <= MAX_WORD_LENGTH
                && word.unstemmed().codePoints().anyMatch(UCharacter::isLetter)
                && !ReferencePhrase.fromTokens(query.analyzer(), List.of(word)).hasUnspacedRun();
    }

    private Optional<String> findCorrection(String word, String term) {
        int maxEditCount = word.codePoints().count() >= MIN_TWO_EDIT_LENGTH ? 2 : 1;
        Set<String> stems = listEditedStems(word);
        return documentCounts.entrySet().stream()
                .filter(entry -> stems.contains(entry.getKey())
                        || countEdits(
                                        term.codePoints().toArray(),
                                        entry.getKey().codePoints().toArray())
                                <= maxEditCount)
                .min(Map.Entry.<String, Integer>comparingByValue()
                        .reversed()
                        .thenComparing(Map.Entry.comparingByKey(DocumentVersion.ID_ORDER)))
                .map(Map.Entry::getKey);
    }

    private Set<String> listEditedStems(String word) {
        if (!query.analyzer().hasStemming() || !word.matches("[a-z]+")) {
            return Set.of();
        }
        List<StringBuilder> edits = new ArrayList<>();
        for (char letter = 'a'; letter <= 'z'; letter++) {
            edits.add(new StringBuilder(word).append(letter));
            for (int index = 0; index < word.length(); index++) {
                edits.add(new StringBuilder(word).insert(index, letter));
                edits.add(new StringBuilder(word).deleteCharAt(index).insert(index, letter));
            }
        }
        for (int index = 0; index < word.length(); index++) {
            edits.add(new StringBuilder(word).deleteCharAt(index));
            edits.add(new StringBuilder(word).deleteCharAt(index).insert(Math.max(0, index - 1), word.charAt(index)));
        }
        return edits.stream()
                .map(edit -> ReferenceStemmer.stemToken(edit.toString()))
                .collect(Collectors.toSet());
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
