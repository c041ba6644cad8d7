package io.tidemark.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import io.tidemark.text.FoldedCharacter.Kind;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** The multilingual analyzer for text that is not ASCII. An instance splits one text. */
final class MultilingualTokenizer {
    private static final int EMOJI_MODIFIER_BYTES = 4;

    private final boolean indexesEmoji;
    private final String normalized;
    private final byte[] folded;
    private final RangeTokenConsumer consumer;
    private final CompoundScanner compounds;
    private final SpellingVariants spellings;
    /** The offset after the latest emoji. */
    private int emojiEnd;

    private MultilingualTokenizer(
            int revision, String normalized, Runnable cancellationCheck, RangeTokenConsumer consumer) {
        BytesRefBuilder foldedText = foldText(normalized, cancellationCheck);
        foldedText.grow(foldedText.length() + Long.BYTES);
        this.indexesEmoji = revision >= 2;
        this.normalized = normalized;
        this.folded = foldedText.bytes();
        this.consumer = consumer;
        this.compounds = new CompoundScanner(revision, folded, foldedText.length(), consumer);
        this.spellings = new SpellingVariants(folded, consumer);
    }

    static void tokenizeText(int revision, String text, RangeTokenConsumer consumer) {
        new MultilingualTokenizer(revision, normalizeRange(text, 0, text.length()), () -> {}, consumer).splitRuns();
    }

    static void locateTokens(int revision, String text, Runnable cancellationCheck, RangeTokenConsumer consumer) {
        UnicodeTokenLocator locator = new UnicodeTokenLocator(
                text,
                MultilingualTokenizer::normalizeRange,
                segment -> foldText(segment).length(),
                cancellationCheck);
        new MultilingualTokenizer(
                        revision, locator.getNormalizedText(), cancellationCheck, locator.wrapConsumer(consumer))
                .splitRuns();
    }

    private static String normalizeRange(String text, int start, int end) {
        return LinearNormalizer.NFKC_CASEFOLD.normalizeText(SignSeparator.separateSigns(text, start, end));
    }

    static BytesRefBuilder foldText(String normalized) {
        return foldText(normalized, () -> {});
    }

    private static BytesRefBuilder foldText(String normalized, Runnable cancellationCheck) {
        BytesRefBuilder folded = new BytesRefBuilder();
        folded.grow(normalized.length() + Long.BYTES);
        FoldedCharacter character = FoldedCharacter.TEXT_START;
        for (int index = 0, codePointCount = 1; index < normalized.length(); codePointCount++) {
            if (codePointCount % UnicodeTokenLocator.CODE_POINTS_PER_CHECK == 0) {
                cancellationCheck.run();
            }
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
            if (character.isEmoji && indexesEmoji && offset >= emojiEnd) {
                emitEmoji(index, offset, character.utf8.length);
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

    /** A flag is one word. A skin tone is in its emoji's range but not in its token, so that every tone matches. */
    private void emitEmoji(int index, int start, int byteCount) {
        int codePoint = normalized.codePointAt(index);
        int nextIndex = index + Character.charCount(codePoint);
        int next = nextIndex < normalized.length() ? normalized.codePointAt(nextIndex) : ' ';
        boolean isFlag = UCharacter.hasBinaryProperty(codePoint, UProperty.REGIONAL_INDICATOR)
                && UCharacter.hasBinaryProperty(next, UProperty.REGIONAL_INDICATOR);
        int length = isFlag ? 2 * byteCount : byteCount;
        emojiEnd = start
                + length
                + (UCharacter.hasBinaryProperty(next, UProperty.EMOJI_MODIFIER) ? EMOJI_MODIFIER_BYTES : 0);
        consumer.acceptToken(TokenRole.WORD, folded, start, length, start, emojiEnd);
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
