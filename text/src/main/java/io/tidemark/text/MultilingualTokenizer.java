package io.tidemark.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import io.tidemark.text.FoldedCharacter.Kind;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** The multilingual analyzer for text that is not ASCII. An instance splits one text. */
final class MultilingualTokenizer {
    private static final int ZERO_WIDTH_NON_JOINER = 0x200C;

    private final String normalized;
    private final byte[] folded;
    private final RangeTokenConsumer consumer;
    private final CompoundScanner compounds;
    private final SpellingVariants spellings;

    private MultilingualTokenizer(String normalized, RangeTokenConsumer consumer) {
        BytesRefBuilder foldedText = foldText(normalized);
        this.normalized = normalized;
        this.folded = foldedText.bytes();
        this.consumer = consumer;
        this.compounds = new CompoundScanner(folded, foldedText.length(), consumer);
        this.spellings = new SpellingVariants(folded, consumer);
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
            // The last three are French and Spanish trademark signs.
            case '™', '℠', 'ℹ', 'Ⓒ', 'ⓒ', 'Ⓡ', 'ⓡ', 0x1F16A, 0x1F16B, 0x1F16C -> " ";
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
        if (compounds.addRun(start, end)) {
            spellings.emitVariants(start, end, unfolded);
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

    private void emitSlice(TokenRole role, int start, int end) {
        consumer.acceptToken(role, folded, start, end - start, start, end);
    }
}
