package io.tidemark.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import org.jspecify.annotations.Nullable;

/** The standard analyzer for text that is not ASCII. */
final class UnicodeTokenizer {
    private static final Normalizer2 NFKC_CASEFOLD = Normalizer2.getNFKCCasefoldInstance();
    private static final Normalizer2 NFD = Normalizer2.getNFDInstance();
    static final UnicodeSet TOKEN_CHARACTERS = new UnicodeSet("[[:L:][:N:][:M:]]").freeze();
    static final UnicodeSet MARKS = new UnicodeSet("[:M:]").freeze();
    private static final int PROLONGED_SOUND_MARK = 0x30FC;

    private enum CharacterClass {
        SEPARATOR,
        SPACED,
        UNSPACED,
        /** Continues an unspaced run, and is otherwise spaced. */
        MARK
    }

    /** Filled on demand without a lock. */
    private static final @Nullable CharacterClass[] BASIC_PLANE_CLASSES = new CharacterClass[Character.MAX_VALUE + 1];

    private UnicodeTokenizer() {}

    static void tokenizeText(String text, TokenConsumer consumer) {
        splitNormalizedText(normalizeText(text), consumer);
    }

    static void locateTokens(String text, Runnable cancellationCheck, RangeTokenConsumer consumer) {
        UnicodeTokenLocator locator = new UnicodeTokenLocator(
                text,
                (_, start, end) -> normalizeText(text.substring(start, end)),
                Utf8::encodedLength,
                cancellationCheck);
        splitNormalizedText(locator.getNormalizedText(), Analyzer.adaptToWords(locator.wrapConsumer(consumer)));
    }

    private static String normalizeText(String text) {
        String normalized = NormalizedCharacter.tryNormalizeText(text);
        return normalized == null ? normalizeInPasses(text) : normalized;
    }

    static String normalizeInPasses(String text) {
        // NFD is linear here, because the marks of its input are already in order.
        return LinearNormalizer.NFC.normalizeText(
                stripLatinAccents(NFD.normalize(LinearNormalizer.NFKC_CASEFOLD.normalizeText(text))));
    }

    /** Returns whether the text before {@code codePoint} and the text from it on can be normalized separately. */
    static boolean hasBoundaryBefore(int codePoint) {
        if (!NFKC_CASEFOLD.hasBoundaryBefore(codePoint)) {
            return false;
        }
        // Accent stripping drops a mark depending on the letter before it, also if its combining class is 0.
        String mapping = NFKC_CASEFOLD.getDecomposition(codePoint);
        return mapping == null
                ? !MARKS.contains(codePoint)
                : !mapping.isEmpty() && !MARKS.contains(mapping.codePointAt(0));
    }

    /** The offsets that {@code consumer} receives are byte offsets into the UTF-8 form of {@code normalized}. */
    private static void splitNormalizedText(String normalized, TokenConsumer consumer) {
        byte[] buffer = normalized.getBytes(UTF_8);
        CharacterClass runClass = CharacterClass.SEPARATOR;
        int runStart = 0;
        int offset = 0;
        for (int index = 0; index < normalized.length(); ) {
            int codePoint = normalized.codePointAt(index);
            CharacterClass characterClass = classifyCharacter(codePoint, runClass);
            if (characterClass != runClass) {
                emitRun(runClass, buffer, runStart, offset, consumer);
                runClass = characterClass;
                runStart = offset;
            }
            index += Character.charCount(codePoint);
            offset = skipCodePoint(buffer, offset);
        }
        emitRun(runClass, buffer, runStart, offset, consumer);
    }

    private static CharSequence stripLatinAccents(String decomposed) {
        StringBuilder stripped = new StringBuilder(decomposed.length());
        int previousRetained = ' ';
        for (int index = 0; index < decomposed.length(); ) {
            int codePoint = decomposed.codePointAt(index);
            index += Character.charCount(codePoint);
            if (UCharacter.getType(codePoint) != UCharacter.NON_SPACING_MARK || !isLatinLetter(previousRetained)) {
                stripped.appendCodePoint(codePoint);
                previousRetained = codePoint;
            }
        }
        return stripped;
    }

    static boolean isLatinLetter(int codePoint) {
        return UScript.getScript(codePoint) == UScript.LATIN && UCharacter.isLetter(codePoint);
    }

    private static CharacterClass classifyCharacter(int codePoint, CharacterClass previousClass) {
        boolean isCacheable = codePoint < BASIC_PLANE_CLASSES.length;
        CharacterClass characterClass = isCacheable ? BASIC_PLANE_CLASSES[codePoint] : null;
        if (characterClass == null) {
            characterClass = computeClass(codePoint);
            if (isCacheable) {
                BASIC_PLANE_CLASSES[codePoint] = characterClass;
            }
        }
        if (characterClass != CharacterClass.MARK) {
            return characterClass;
        }
        return previousClass == CharacterClass.UNSPACED ? CharacterClass.UNSPACED : CharacterClass.SPACED;
    }

    private static CharacterClass computeClass(int codePoint) {
        if (!TOKEN_CHARACTERS.contains(codePoint)) {
            return CharacterClass.SEPARATOR;
        }
        if (isUnspaced(codePoint)) {
            return CharacterClass.UNSPACED;
        }
        return MARKS.contains(codePoint) ? CharacterClass.MARK : CharacterClass.SPACED;
    }

    static boolean isUnspaced(int codePoint) {
        return switch (UScript.getScript(codePoint)) {
            case UScript.HAN,
                    UScript.HIRAGANA,
                    UScript.KATAKANA,
                    UScript.THAI,
                    UScript.LAO,
                    UScript.KHMER,
                    UScript.MYANMAR -> !UCharacter.isDigit(codePoint);
            default -> codePoint == PROLONGED_SOUND_MARK;
        };
    }

    private static void emitRun(CharacterClass runClass, byte[] buffer, int start, int end, TokenConsumer consumer) {
        if (runClass == CharacterClass.SPACED) {
            consumer.acceptToken(buffer, start, end - start);
        } else if (runClass == CharacterClass.UNSPACED) {
            splitPairs(buffer, start, end, consumer);
        }
    }

    /** Passes each pair of adjacent code points of a run to {@code consumer}, or the run if it has only one. */
    static void splitPairs(byte[] buffer, int start, int end, TokenConsumer consumer) {
        int second = skipCodePoint(buffer, start);
        if (second == end) {
            consumer.acceptToken(buffer, start, end - start);
            return;
        }
        for (int first = start; second < end; ) {
            int pairEnd = skipCodePoint(buffer, second);
            consumer.acceptToken(buffer, first, pairEnd - first);
            first = second;
            second = pairEnd;
        }
    }

    /** The number of leading one bits of a UTF-8 lead byte is the length of its sequence. */
    static int skipCodePoint(byte[] buffer, int offset) {
        return offset + Math.max(1, Integer.numberOfLeadingZeros(~(buffer[offset] << 24)));
    }
}
