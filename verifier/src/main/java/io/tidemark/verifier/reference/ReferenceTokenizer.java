package io.tidemark.verifier.reference;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UCharacterCategory;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Normalizer2;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The tokenization rules, one pass a rule. */
public final class ReferenceTokenizer {
    private static final int PROLONGED_SOUND_MARK = 0x30FC;

    private enum CharacterClass {
        SEPARATOR,
        SPACED,
        UNSPACED
    }

    private ReferenceTokenizer() {}

    /** Returns the standard tokens of {@code text} in order, with repetitions. */
    public static List<String> tokenizeText(String text) {
        return listStandardTokens(text).stream().map(ReferenceToken::term).toList();
    }

    private static List<ReferenceToken> listStandardTokens(String text) {
        int[] codePoints = foldText(text);
        List<ReferenceToken> tokens = new ArrayList<>();
        CharacterClass runClass = CharacterClass.SEPARATOR;
        int runStart = 0;
        for (int index = 0; index < codePoints.length; index++) {
            CharacterClass characterClass = classifyCharacter(codePoints[index], runClass);
            if (characterClass != runClass) {
                addRunTokens(codePoints, runStart, index, runClass, tokens);
                runClass = characterClass;
                runStart = index;
            }
        }
        addRunTokens(codePoints, runStart, codePoints.length, runClass, tokens);
        return tokens;
    }

    /** Returns the tokens that a collection with {@code analyzer} indexes: those with a position, then the variants. */
    static List<ReferenceToken> analyzeText(ReferenceAnalyzer analyzer, String text) {
        Stream<ReferenceToken> tokens = analyzer.isMultilingual()
                ? ReferenceMultilingualTokenizer.tokenizeText(analyzer.revision(), text).stream()
                : listStandardTokens(text).stream();
        return (analyzer.hasStemming() ? tokens.map(ReferenceToken::applyStemmer) : tokens).toList();
    }

    /** Returns the length of the longest prefix of {@code text} that ends at or before {@code foldedOffset} once it is folded. */
    static int findUnfoldedOffset(ReferenceAnalyzer analyzer, String text, int foldedOffset) {
        int low = 0;
        int high = text.codePointCount(0, text.length());
        while (low < high) {
            int middle = (low + high + 1) / 2;
            String prefix = text.substring(0, text.offsetByCodePoints(0, middle));
            int foldedLength = analyzer.isMultilingual()
                    ? ReferenceMultilingualTokenizer.measureFoldedLength(analyzer.revision(), prefix)
                    : foldText(prefix).length;
            if (foldedLength <= foldedOffset) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return text.offsetByCodePoints(0, low);
    }

    private static int[] foldText(String text) {
        return stripLatinAccents(Normalizer2.getNFKCCasefoldInstance().normalize(text))
                .codePoints()
                .toArray();
    }

    public static List<String> listIndexedTokens(ReferenceAnalyzer analyzer, String text) {
        return analyzeText(analyzer, text).stream().map(ReferenceToken::term).toList();
    }

    private static String stripLatinAccents(String text) {
        StringBuilder stripped = new StringBuilder(text.length());
        int lastKept = ' ';
        for (int codePoint :
                Normalizer2.getNFDInstance().normalize(text).codePoints().toArray()) {
            boolean isAccent = UCharacter.getType(codePoint) == UCharacterCategory.NON_SPACING_MARK
                    && UCharacter.isLetter(lastKept)
                    && UScript.getScript(lastKept) == UScript.LATIN;
            if (!isAccent) {
                stripped.appendCodePoint(codePoint);
                lastKept = codePoint;
            }
        }
        return Normalizer2.getNFCInstance().normalize(stripped);
    }

    private static CharacterClass classifyCharacter(int codePoint, CharacterClass previousClass) {
        return switch (UCharacter.getType(codePoint)) {
            case UCharacterCategory.DECIMAL_DIGIT_NUMBER -> CharacterClass.SPACED;
            case UCharacterCategory.UPPERCASE_LETTER,
                    UCharacterCategory.LOWERCASE_LETTER,
                    UCharacterCategory.TITLECASE_LETTER,
                    UCharacterCategory.MODIFIER_LETTER,
                    UCharacterCategory.OTHER_LETTER,
                    UCharacterCategory.LETTER_NUMBER,
                    UCharacterCategory.OTHER_NUMBER ->
                isWrittenWithoutSpaces(codePoint) ? CharacterClass.UNSPACED : CharacterClass.SPACED;
            case UCharacterCategory.NON_SPACING_MARK,
                    UCharacterCategory.COMBINING_SPACING_MARK,
                    UCharacterCategory.ENCLOSING_MARK ->
                isWrittenWithoutSpaces(codePoint) || previousClass == CharacterClass.UNSPACED
                        ? CharacterClass.UNSPACED
                        : CharacterClass.SPACED;
            default -> CharacterClass.SEPARATOR;
        };
    }

    private static boolean isWrittenWithoutSpaces(int codePoint) {
        return switch (UScript.getScript(codePoint)) {
            case UScript.HAN,
                    UScript.HIRAGANA,
                    UScript.KATAKANA,
                    UScript.THAI,
                    UScript.LAO,
                    UScript.KHMER,
                    UScript.MYANMAR -> true;
            default -> codePoint == PROLONGED_SOUND_MARK;
        };
    }

    private static void addRunTokens(
            int[] codePoints, int start, int end, CharacterClass runClass, List<ReferenceToken> tokens) {
        if (runClass == CharacterClass.UNSPACED && end - start > 1) {
            for (int index = start; index + 1 < end; index++) {
                tokens.add(createWord(codePoints, index, index + 2));
            }
        } else if (runClass != CharacterClass.SEPARATOR) {
            tokens.add(createWord(codePoints, start, end));
        }
    }

    private static ReferenceToken createWord(int[] codePoints, int start, int end) {
        return new ReferenceToken(ReferenceToken.Kind.WORD, new String(codePoints, start, end - start), start, end);
    }
}
