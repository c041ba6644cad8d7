package io.tidemark.text;

import com.google.protobuf.ByteString;
import com.ibm.icu.lang.UCharacter;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.AnalyzerKind;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** The rules of typo correction that depend on the analyzer. */
public final class Typos {
    private Typos() {}

    /** A number is not correctable, because a similar one means something else. Nor is a character pair of an unspaced script. */
    public static boolean isCorrectable(AnalyzerKind analyzer, String word) {
        return word.codePointCount(0, word.length()) <= Limits.MAX_CORRECTED_WORD_LENGTH
                && word.codePoints().anyMatch(UCharacter::isLetter)
                && word.codePoints().noneMatch(codePoint -> PhraseUnits.isUnspaced(analyzer, codePoint));
    }

    /**
     * Returns the stems of all words of ASCII letters within one edit of {@code word}; none unless {@code analyzer} stems {@code word}. A
     * typo can hide a suffix from the stemmer: "billng" is one edit from "billing", but two from its stem "bill".
     */
    public static Set<ByteString> listEditedStems(AnalyzerKind analyzer, String word) {
        if (!Analyzer.hasStemming(analyzer) || !word.chars().allMatch(letter -> letter >= 'a' && letter <= 'z')) {
            return Set.of();
        }
        Set<ByteString> stems = new HashSet<>();
        Consumer<String> addStem = edited -> {
            if (!edited.isEmpty()) {
                stems.add(Analyzer.stemToken(analyzer, ByteString.copyFromUtf8(edited)));
            }
        };
        for (int index = 0; index <= word.length(); index++) {
            String head = word.substring(0, index);
            String tail = word.substring(index);
            String shortTail = tail.isEmpty() ? "" : tail.substring(1);
            addStem.accept(head + shortTail);
            if (tail.length() > 1) {
                addStem.accept(head + tail.charAt(1) + tail.charAt(0) + tail.substring(2));
            }
            for (char letter = 'a'; letter <= 'z'; letter++) {
                addStem.accept(head + letter + tail);
                addStem.accept(head + letter + shortTail);
            }
        }
        return stems;
    }
}
