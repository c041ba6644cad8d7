package io.tidemark.verifier.reference;

import io.tidemark.verifier.reference.ReferenceToken.Kind;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;

/** The groups of {@code synonyms}, as indexed tokens. */
record ReferenceSynonyms(List<List<String>> groups) {
    static ReferenceSynonyms analyzeGroups(List<List<String>> groups, ReferenceAnalyzer analyzer) {
        return new ReferenceSynonyms(groups.stream()
                .map(group ->
                        group.stream().map(text -> analyzeWord(text, analyzer)).toList())
                .toList());
    }

    List<String> listSynonyms(String term) {
        return groups.stream()
                .filter(group -> group.contains(term))
                .flatMap(List::stream)
                .filter(other -> !other.equals(term))
                .toList();
    }

    private static String analyzeWord(String text, ReferenceAnalyzer analyzer) {
        List<ReferenceToken> tokens = ReferenceTokenizer.analyzeText(analyzer, text);
        List<ReferenceToken> words =
                tokens.stream().filter(token -> token.kind() == Kind.WORD).toList();
        return words.size() == 1
                ? words.getFirst().term()
                : tokens.stream()
                        .filter(token ->
                                token.isQueryVariant() && words.stream().allMatch(token::overlapsToken))
                        .min(Comparator.<ReferenceToken, Boolean>comparing(token -> token.kind() != Kind.VARIANT)
                                .thenComparingInt(token -> token.term().getBytes(StandardCharsets.UTF_8).length)
                                .thenComparing(ReferenceToken::term, DocumentVersion.ID_ORDER))
                        .map(ReferenceToken::term)
                        .orElseThrow(() -> new IllegalArgumentException("The synonym '" + text + "' is not one word"));
    }
}
