package io.tidemark.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.text.UnicodeSet;
import io.tidemark.text.FoldedCharacter.Kind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces the characters that normalization would merge into the adjacent word, or that are typed for a hyphen. */
final class SignSeparator {
    private static final int ZERO_WIDTH_SPACE = 0x200B;
    private static final int ZERO_WIDTH_NON_JOINER = 0x200C;
    /** Includes the look-alikes that Japanese and Korean input methods produce. */
    private static final UnicodeSet DASHES = new UnicodeSet("[[:Dash:]ーｰㅡ─━⁃˗]").freeze();

    private static final UnicodeSet SUPERSCRIPT_LETTERS = new UnicodeSet("[[:dt=Super:]&[:L:]]").freeze();
    private static final List<String> SUPERSCRIPT_TRADEMARKS = List.of("ᵀᴹ", "ᵗᵐ", "ˢᴹ", "ˢᵐ", "ᴹᶜ", "ᴹᴰ", "ᴹᴿ");

    private SignSeparator() {}

    /** Returns the range of {@code text} after the replacements, which also depend on the characters around it. */
    static CharSequence separateSigns(String text, int start, int end) {
        StringBuilder separated = new StringBuilder();
        int copiedEnd = start;
        for (int index = start; index < end; ) {
            int codePoint = text.codePointAt(index);
            int nextIndex = index + Character.charCount(codePoint);
            String replacement = codePoint < 'ª' ? null : findReplacement(text, index, codePoint);
            if (replacement != null) {
                separated.append(text, copiedEnd, index).append(replacement);
                copiedEnd = nextIndex;
            }
            index = nextIndex;
        }
        return copiedEnd == start ? text.substring(start, end) : separated.append(text, copiedEnd, end);
    }

    private static @Nullable String findReplacement(String text, int index, int codePoint) {
        if (DASHES.contains(codePoint)) {
            return isBetweenDigits(text, index) ? "-" : null;
        }
        if (SUPERSCRIPT_LETTERS.contains(codePoint)) {
            return separateSuperscript(text, index, codePoint);
        }
        return switch (codePoint) {
            // The last three are French and Spanish trademark signs.
            case '™', '℠', 'ℹ', 'Ⓒ', 'ⓒ', 'Ⓡ', 'ⓡ', 0x1F16A, 0x1F16B, 0x1F16C -> " ";
            case '´' -> "'";
            // It separates words or allows a line break inside one, and a hyphen matches both readings.
            case ZERO_WIDTH_SPACE -> isBetweenWords(text, index) ? "-" : null;
            // In Persian it is typed as a space, or not at all.
            case ZERO_WIDTH_NON_JOINER -> {
                int previous = getCodePointBefore(text, index);
                yield previous >= 0x0600 && previous <= 0x06FF ? "-" : null;
            }
            default -> isCompatibilitySign(codePoint) ? "-" + Character.toString(codePoint) + "-" : null;
        };
    }

    private static boolean isBetweenDigits(String text, int index) {
        int start = text.startsWith(" ", index - 1) || text.startsWith(")", index - 1) ? index - 1 : index;
        int end = text.offsetByCodePoints(index, 1);
        end += text.startsWith(" ", end) || text.startsWith("(", end) ? 1 : 0;
        return UCharacter.isDigit(getCodePointBefore(text, start)) && UCharacter.isDigit(getCodePointAt(text, end));
    }

    /** Is false inside an unspaced run, whose pairs must equal those of a query without zero-width spaces. */
    private static boolean isBetweenWords(String text, int index) {
        if (FoldedCharacter.TEXT_START.foldNext(getCodePointAt(text, index + 1)).kind != Kind.SPACED) {
            return false;
        }
        int start = index;
        while (getCodePointBefore(text, start) == ZERO_WIDTH_SPACE) {
            start--;
        }
        return UnicodeTokenizer.TOKEN_CHARACTERS.contains(getCodePointBefore(text, start));
    }

    private static String separateSuperscript(String text, int index, int codePoint) {
        if (isTrademarkAt(text, index) || isTrademarkAt(text, index - 1)) {
            return " ";
        }
        boolean isFirst = !SUPERSCRIPT_LETTERS.contains(getCodePointBefore(text, index));
        boolean isLast = !SUPERSCRIPT_LETTERS.contains(getCodePointAt(text, index + Character.charCount(codePoint)));
        return (isFirst ? "-" : "") + Character.toString(codePoint) + (isLast ? "-" : "");
    }

    private static boolean isTrademarkAt(String text, int index) {
        return !SUPERSCRIPT_LETTERS.contains(getCodePointBefore(text, index))
                && !SUPERSCRIPT_LETTERS.contains(getCodePointAt(text, index + 2))
                && SUPERSCRIPT_TRADEMARKS.stream().anyMatch(sign -> text.startsWith(sign, index));
    }

    private static boolean isCompatibilitySign(int codePoint) {
        return switch (UCharacter.getType(codePoint)) {
            case UCharacter.OTHER_NUMBER, UCharacter.OTHER_SYMBOL, UCharacter.CURRENCY_SYMBOL ->
                UCharacter.hasBinaryProperty(codePoint, UProperty.CHANGES_WHEN_NFKC_CASEFOLDED)
                        && !UCharacter.hasBinaryProperty(codePoint, UProperty.ALPHABETIC)
                        && !UCharacter.hasBinaryProperty(codePoint, UProperty.RADICAL);
            default -> false;
        };
    }

    private static int getCodePointBefore(String text, int index) {
        return index > 0 ? text.codePointBefore(index) : ' ';
    }

    private static int getCodePointAt(String text, int index) {
        return index < text.length() ? text.codePointAt(index) : ' ';
    }
}
