package io.tidemark.verifier.reference;

import io.tidemark.client.Filter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates a request's filter, phrases and prefix on the live documents. An index is a position in the live rows. */
final class DocumentConditions {
    private static final int ABSENT_TOKEN_ID = -1;

    private final VersionTable.Snapshot snapshot;
    private final BitSet filterMatches = new BitSet();
    private final BitSet prefixTokenIds = new BitSet();
    /** The tokens that may start with the prefix before stemming, which replaces at most two letters. */
    private final BitSet possibleStemIds = new BitSet();

    private final ReferenceQuery query;
    private final int[][] requiredPhrases;
    private final int[][] excludedPhrases;

    DocumentConditions(
            VersionTable.Snapshot snapshot,
            Map<String, Integer> tokenIds,
            ReferenceQuery query,
            @Nullable Filter filter) {
        this.snapshot = snapshot;
        this.query = query;
        for (int index = 0; index < snapshot.liveRows().length; index++) {
            if (filter == null
                    || ReferenceFilter.matchesFilter(
                            filter, snapshot.getLiveVersion(index).attributes())) {
                filterMatches.set(index);
            }
        }
        if (query.prefix() != null) {
            tokenIds.forEach((token, id) -> prefixTokenIds.set(id, query.matchesPrefix(token)));
        }
        String prefix = query.prefix();
        if (prefix != null && query.analyzer().hasStemming()) {
            tokenIds.forEach((token, id) ->
                    possibleStemIds.set(id, prefix.regionMatches(0, token, 0, Math.max(1, token.length() - 2))));
        }
        requiredPhrases = encodePhrases(query.requiredPhrases(), tokenIds);
        excludedPhrases = encodePhrases(query.excludedPhrases(), tokenIds);
    }

    IntStream streamFilterMatches() {
        return filterMatches.stream();
    }

    boolean satisfiesPrefix(int index) {
        return hasAnyToken(index, prefixTokenIds)
                || (hasAnyToken(index, possibleStemIds)
                        && snapshot.getLiveVersion(index).listTexts().stream()
                                .flatMap(text -> TokenCache.analyzeText(query.analyzer(), text).stream())
                                .anyMatch(query::matchesPrefix));
    }

    private boolean hasAnyToken(int index, BitSet ids) {
        return !ids.isEmpty()
                && Arrays.stream(snapshot.tokenIds(), snapshot.getTokenStart(index), snapshot.getTokenEnd(index))
                        .anyMatch(ids::get);
    }

    boolean satisfiesPhrases(int index) {
        for (int phrase = 0; phrase < requiredPhrases.length; phrase++) {
            if (!containsPhrase(index, query.requiredPhrases().get(phrase), requiredPhrases[phrase])) {
                return false;
            }
        }
        for (int phrase = 0; phrase < excludedPhrases.length; phrase++) {
            if (containsPhrase(index, query.excludedPhrases().get(phrase), excludedPhrases[phrase])) {
                return false;
            }
        }
        return true;
    }

    /** The stored token ids decide a phrase of several spaced words in plain text, which is faster than analyzing the text again. */
    private boolean containsPhrase(int index, ReferencePhrase phrase, int[] unitIds) {
        DocumentVersion version = snapshot.getLiveVersion(index);
        Predicate<String> hasPhrase = text -> phrase.matchesText(query.analyzer(), text);
        if (phrase.hasUnspacedRun()) {
            return version.listTexts().stream()
                    .anyMatch(text -> !ReferenceFolding.isAscii(text) && hasPhrase.test(text));
        }
        return containsTokens(index, unitIds)
                && ((unitIds.length > 1 && version.texts() == null)
                        || version.listTexts().stream().anyMatch(hasPhrase));
    }

    private boolean containsTokens(int index, int[] phrase) {
        int end = phrase.length == 1 ? snapshot.getTokenEnd(index) : snapshot.getPositionEnd(index);
        return IntStream.rangeClosed(snapshot.getTokenStart(index), end - phrase.length)
                .anyMatch(start ->
                        Arrays.equals(snapshot.tokenIds(), start, start + phrase.length, phrase, 0, phrase.length));
    }

    private static int[][] encodePhrases(List<ReferencePhrase> phrases, Map<String, Integer> tokenIds) {
        return phrases.stream()
                .map(phrase -> phrase.units().stream()
                        .mapToInt(token -> tokenIds.getOrDefault(token, ABSENT_TOKEN_ID))
                        .toArray())
                .toArray(int[][]::new);
    }
}
