package io.tidemark.verifier.reference;

import com.ibm.icu.text.UnicodeSet;
import io.tidemark.verifier.reference.ReferenceToken.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A text as a phrase compares it.
 *
 * @param units the spaced words, the code points of unspaced runs, and a space for each boundary between Korean or Southeast Asian runs
 */
record ReferencePhrase(List<String> units, boolean hasUnspacedRun) {
    private static final UnicodeSet HAN_AND_KANA = new UnicodeSet("[[:sc=Hani:][:sc=Hira:][:sc=Kana:]ー]").freeze();
    private static final UnicodeSet SOUTHEAST_ASIAN =
            new UnicodeSet("[[[:sc=Thai:][:sc=Laoo:][:sc=Khmr:][:sc=Mymr:]]-[:Nd:]]").freeze();
    private static final UnicodeSet SOUTHEAST_ASIAN_AND_HANGUL =
            new UnicodeSet("[:sc=Hang:]").addAll(SOUTHEAST_ASIAN).freeze();

    static ReferencePhrase fromTokens(ReferenceAnalyzer analyzer, List<ReferenceToken> tokens) {
        UnicodeSet bounded = analyzer.isMultilingual() ? SOUTHEAST_ASIAN_AND_HANGUL : SOUTHEAST_ASIAN;
        List<String> units = new ArrayList<>();
        boolean hasUnspacedRun = false;
        int previousEnd = 0;
        for (ReferenceToken word : tokens) {
            if (word.kind() != Kind.WORD) {
                continue;
            }
            int first = word.term().codePointAt(0);
            if (word.start() < previousEnd) {
                units.add(word.term().substring(Character.charCount(first)));
            } else if (bounded.contains(first) || HAN_AND_KANA.contains(first)) {
                if (bounded.contains(first)
                        && !units.isEmpty()
                        && bounded.contains(units.getLast().codePointAt(0))) {
                    units.add(" ");
                }
                word.term().codePoints().mapToObj(Character::toString).forEach(units::add);
                hasUnspacedRun = true;
            } else {
                units.add(word.term());
            }
            previousEnd = word.end();
        }
        return new ReferencePhrase(units, hasUnspacedRun);
    }

    boolean matchesText(ReferenceAnalyzer analyzer, String text) {
        List<ReferenceToken> tokens = TokenCache.analyzeText(analyzer, text);
        return Collections.indexOfSubList(fromTokens(analyzer, tokens).units(), units) >= 0
                || tokens.stream()
                        .anyMatch(token -> token.kind() != Kind.CONTRACTION && units.equals(List.of(token.term())));
    }
}
