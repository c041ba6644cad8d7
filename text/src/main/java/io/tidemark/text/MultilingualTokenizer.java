package io.tidemark.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import io.tidemark.text.FoldedCharacter.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** The multilingual analyzer for text that is not ASCII. An instance splits one text. */
final class MultilingualTokenizer {
    private static final int ZERO_WIDTH_NON_JOINER = 0x200C;

    private static final List<byte[]> ARABIC_ARTICLES = Stream.of("ال", "وال", "بال", "كال", "فال", "لل")
            .map(article -> article.getBytes(UTF_8))
            .toList();
    /** Three Arabic letters. */
    private static final int MIN_BYTES_AFTER_ARTICLE = 6;

    private final String normalized;
    private final byte[] folded;
    private final RangeTokenConsumer consumer;
    private final CompoundScanner compounds;

    private MultilingualTokenizer(String normalized, RangeTokenConsumer consumer) {
        BytesRefBuilder foldedText = foldText(normalized);
        this.normalized = normalized;
        this.folded = foldedText.bytes();
        this.consumer = consumer;
        this.compounds = new CompoundScanner(folded, foldedText.length(), consumer);
    }

    static void tokenizeText(String text, RangeTokenConsumer consumer) {
        new MultilingualTokenizer(normalizeText(text), consumer).splitRuns();
    }

    static void locateTokens(String text, RangeTokenConsumer consumer) {
        UnicodeTokenLocator locator = new UnicodeTokenLocator(
                text,
                MultilingualTokenizer::normalizeText,
                segment -> foldText(segment).length());
        new MultilingualTokenizer(locator.getNormalizedText(), locator.wrapConsumer(consumer)).splitRuns();
    }

    private static String normalizeText(String text) {
        StringBuilder separated = new StringBuilder();
        int copiedEnd = 0;
        for (int index = 0, previous = 0; index < text.length(); index += Character.charCount(previous)) {
            int codePoint = text.codePointAt(index);
            String replacement = codePoint < 'ª' ? null : separateSign(previous, codePoint);
            if (replacement != null) {
                separated.append(text, copiedEnd, index).append(replacement);
                copiedEnd = index + Character.charCount(codePoint);
            }
            previous = codePoint;
        }
        return LinearNormalizer.NFKC_CASEFOLD.normalizeText(
                copiedEnd == 0 ? text : separated.append(text, copiedEnd, text.length()));
    }

    /** Returns a replacement for a character that normalization would merge into the adjacent word, or else null. */
    private static @Nullable String separateSign(int previous, int codePoint) {
        return switch (codePoint) {
            case '™', '℠', 0x1F16A, 0x1F16B, 0x1F16C -> " "; // The last three are French and Spanish trademark signs.
            case '´' -> "'";
            // In Persian it is typed as a space, or not at all.
            case ZERO_WIDTH_NON_JOINER -> previous >= 0x0600 && previous <= 0x06FF ? "-" : null;
            default -> isCompatibilitySign(codePoint) ? "-" + Character.toString(codePoint) + "-" : null;
        };
    }

    private static boolean isCompatibilitySign(int codePoint) {
        return switch (UCharacter.getType(codePoint)) {
            case UCharacter.OTHER_NUMBER, UCharacter.OTHER_SYMBOL, UCharacter.CURRENCY_SYMBOL ->
                UCharacter.hasBinaryProperty(codePoint, UProperty.CHANGES_WHEN_NFKC_CASEFOLDED)
                        && !UCharacter.hasBinaryProperty(codePoint, UProperty.ALPHABETIC)
                        && !UCharacter.hasBinaryProperty(codePoint, UProperty.RADICAL);
            default -> codePoint == 'ª' || codePoint == 'º';
        };
    }

    private static BytesRefBuilder foldText(String normalized) {
        BytesRefBuilder folded = new BytesRefBuilder();
        folded.grow(normalized.length());
        FoldedCharacter character = FoldedCharacter.TEXT_START;
        for (int index = 0; index < normalized.length(); ) {
            int codePoint = normalized.codePointAt(index);
            character = character.foldNext(codePoint);
            for (byte value : character.utf8) {
                folded.append(value);
            }
            index += Character.charCount(codePoint);
        }
        return folded;
    }

    /** Walks {@code normalized} by index and {@code folded} by offset, in step. */
    private void splitRuns() {
        FoldedCharacter character = FoldedCharacter.TEXT_START;
        Kind runKind = Kind.SEPARATOR;
        boolean isRunChanged = false;
        for (int index = 0, offset = 0, runIndex = 0, runOffset = 0; index <= normalized.length(); ) {
            int codePoint = index < normalized.length() ? normalized.codePointAt(index) : ' ';
            character = character.foldNext(codePoint);
            if (character.kind != runKind && character.kind != Kind.MARK) {
                if (runKind == Kind.SPACED) {
                    emitSpacedRun(runOffset, offset, isRunChanged ? normalized.substring(runIndex, index) : null);
                } else if (runKind != Kind.SEPARATOR) {
                    emitUnspacedRun(runKind, runOffset, offset);
                }
                runKind = character.kind;
                runIndex = index;
                runOffset = offset;
                isRunChanged = false;
            }
            isRunChanged |= character.isChanged;
            index += Character.charCount(codePoint);
            offset += character.utf8.length;
        }
        compounds.finishText();
    }

    private void emitSpacedRun(int start, int end, @Nullable String unfolded) {
        if (!compounds.addRun(start, end)) {
            return;
        }
        if (unfolded != null) {
            emitExactSpelling(unfolded, start, end);
        }
        if (folded[start] < 0) {
            emitWithoutArticle(start, end);
        }
    }

    private void emitUnspacedRun(Kind kind, int start, int end) {
        UnicodeTokenizer.splitPairs(folded, start, end, (_, offset, length) -> {
            int second = UnicodeTokenizer.skipCodePoint(folded, offset);
            boolean hasCharacters = kind == Kind.CJK && second < end;
            if (hasCharacters && offset == start) {
                emitSlice(TokenRole.CHARACTER, start, second);
            }
            emitSlice(TokenRole.WORD, offset, offset + length);
            if (hasCharacters) {
                emitSlice(TokenRole.CHARACTER, second, offset + length);
            }
        });
    }

    /** Letters that have a conventional ASCII spelling get it, so that the same token also matches that spelling. */
    private void emitExactSpelling(String word, int start, int end) {
        byte[] spelling = word.replace("ä", "ae")
                .replace("ö", "oe")
                .replace("ü", "ue")
                .replace("æ", "ae")
                .replace("ø", "oe")
                .replace("å", "aa")
                .getBytes(UTF_8);
        if (!Arrays.equals(spelling, 0, spelling.length, folded, start, end)) {
            consumer.acceptToken(TokenRole.MINOR_VARIANT, spelling, 0, spelling.length, start, end);
        }
    }

    private void emitWithoutArticle(int start, int end) {
        for (byte[] article : ARABIC_ARTICLES) {
            int nounStart = start + article.length;
            if (end - nounStart >= MIN_BYTES_AFTER_ARTICLE
                    && Arrays.equals(article, 0, article.length, folded, start, nounStart)) {
                consumer.acceptToken(TokenRole.VARIANT, folded, nounStart, end - nounStart, start, end);
            }
        }
    }

    private void emitSlice(TokenRole role, int start, int end) {
        consumer.acceptToken(role, folded, start, end - start, start, end);
    }
}
