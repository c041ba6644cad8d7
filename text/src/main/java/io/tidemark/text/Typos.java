package io.tidemark.text;

import com.google.protobuf.ByteString;
import com.ibm.icu.lang.UCharacter;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.AnalyzerKind;
import java.util.Map;

/** The rules of typo correction that depend on the analyzer. */
public final class Typos {
    private Typos() {}

    /** A number is not correctable, because a similar one means something else. Nor is a character pair of an unspaced script. */
    public static boolean isCorrectable(AnalyzerKind analyzer, String word) {
        return word.codePointCount(0, word.length()) <= Limits.MAX_CORRECTED_WORD_LENGTH
                && word.codePoints().anyMatch(UCharacter::isLetter)
                && word.codePoints().noneMatch(codePoint -> PhraseUnits.isUnspaced(analyzer, codePoint));
    }

    /** Returns {@code text} with the characters of each word that is a key of {@code corrections} replaced by its value, between spaces. */
    public static String replaceWords(AnalyzerKind analyzer, String text, Map<ByteString, ByteString> corrections) {
        int[] codePoints = text.codePoints().toArray();
        StringBuilder result = new StringBuilder();
        int[] copiedCount = {0};
        Analyzer.locateTokens(
                analyzer, ByteString.copyFromUtf8(text), () -> {}, (role, buffer, offset, length, start, end) -> {
                    ByteString correction = role == TokenRole.WORD
                            ? corrections.get(ByteString.copyFrom(buffer, offset, length))
                            : null;
                    if (correction != null) {
                        // The ranges of words overlap if one ligature stands for several.
                        result.append(new String(codePoints, copiedCount[0], Math.max(0, start - copiedCount[0])))
                                .append(' ')
                                .append(correction.toStringUtf8())
                                .append(' ');
                        copiedCount[0] = end;
                    }
                });
        return result.append(new String(codePoints, copiedCount[0], codePoints.length - copiedCount[0]))
                .toString();
    }
}
