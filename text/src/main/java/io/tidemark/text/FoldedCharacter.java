package io.tidemark.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Normalizer2;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.jspecify.annotations.Nullable;

/** What the multilingual analyzer makes of one code point of {@code NFKC_Casefold} text. Immutable. */
final class FoldedCharacter {
    enum Kind {
        SEPARATOR,
        SPACED,
        /** Han, kana and Hangul, in which one character can be a word. */
        CJK,
        /** Thai, Lao, Khmer and Myanmar. */
        SOUTHEAST_ASIAN,
        /** Belongs to the run of the character before it. */
        MARK
    }

    private static final int TATWEEL = 0x0640;
    private static final FoldedCharacter DROPPED = new FoldedCharacter(Kind.MARK, "", true, false, false);

    /** Filled on demand without a lock: an instance has only final fields. */
    private static final @Nullable FoldedCharacter[] BASIC_PLANE = new FoldedCharacter[Character.MAX_VALUE + 1];

    /** The predecessor of a text's first character. */
    static final FoldedCharacter TEXT_START = DROPPED;

    final Kind kind;
    final byte[] utf8;
    final boolean isChanged;
    /** An emoji also separates runs. */
    final boolean isEmoji;

    private final boolean keepsMarks;

    private FoldedCharacter(Kind kind, String folded, boolean isChanged, boolean keepsMarks, boolean isEmoji) {
        this.isEmoji = isEmoji;
        this.kind = kind;
        this.utf8 = folded.getBytes(UTF_8);
        this.isChanged = isChanged;
        this.keepsMarks = keepsMarks;
    }

    /** Folds the {@code codePoint} that follows this character. */
    FoldedCharacter foldNext(int codePoint) {
        boolean isCacheable = codePoint < BASIC_PLANE.length;
        FoldedCharacter next = isCacheable ? BASIC_PLANE[codePoint] : null;
        if (next == null) {
            next = createCharacter(codePoint);
            if (isCacheable) {
                BASIC_PLANE[codePoint] = next;
            }
        }
        return next.kind == Kind.MARK && !keepsMarks ? DROPPED : next;
    }

    private static FoldedCharacter createCharacter(int codePoint) {
        if (codePoint == TATWEEL) {
            return DROPPED;
        }
        boolean isMark = UnicodeTokenizer.MARKS.contains(codePoint);
        String folded = isMark ? foldMark(codePoint) : foldBase(codePoint);
        boolean isChanged = !folded.equals(Character.toString(codePoint));
        if (isMark) {
            return new FoldedCharacter(Kind.MARK, folded, isChanged, true, false);
        }
        int first = folded.codePointAt(0);
        return new FoldedCharacter(
                classifyBase(first),
                folded,
                isChanged,
                UCharacter.isLetter(first) && !hasOptionalMarks(first),
                isEmoji(first));
    }

    /** The two legal signs follow names, and a query with one must match the name without it. */
    private static boolean isEmoji(int codePoint) {
        return (UCharacter.hasBinaryProperty(codePoint, UProperty.EXTENDED_PICTOGRAPHIC)
                        && codePoint != '©'
                        && codePoint != '®')
                || UCharacter.hasBinaryProperty(codePoint, UProperty.REGIONAL_INDICATOR);
    }

    /** In other scripts, such as Devanagari, Thai and kana, a word without its marks is another word. */
    private static boolean hasOptionalMarks(int codePoint) {
        return switch (UScript.getScript(codePoint)) {
            case UScript.LATIN, UScript.GREEK, UScript.CYRILLIC, UScript.HEBREW, UScript.ARABIC, UScript.SYRIAC -> true;
            default -> false;
        };
    }

    private static Kind classifyBase(int codePoint) {
        if (!UnicodeTokenizer.TOKEN_CHARACTERS.contains(codePoint)) {
            return Kind.SEPARATOR;
        }
        return switch (UScript.getScript(codePoint)) {
            case UScript.HAN, UScript.HIRAGANA, UScript.KATAKANA, UScript.HANGUL -> Kind.CJK;
            case UScript.THAI, UScript.LAO, UScript.KHMER, UScript.MYANMAR -> Kind.SOUTHEAST_ASIAN;
            default -> codePoint == 'ー' ? Kind.CJK : Kind.SPACED;
        };
    }

    private static String foldMark(int mark) {
        return switch (mark) {
            case 0x093C, 0x09BC, 0x0A3C, 0x0ABC, 0x0B3C, 0x0CBC -> ""; // The nukta of six Indic scripts.
            case 0x0901 -> "\u0902"; // Candrabindu is typed as anusvara.
            default -> Character.toString(mark);
        };
    }

    private static String foldBase(int codePoint) {
        if (UCharacter.isDigit(codePoint)) {
            return Integer.toString(UCharacter.digit(codePoint));
        }
        if (codePoint >= 'ァ' && codePoint <= 'ヶ') {
            return Character.toString(codePoint - 'ァ' + 'ぁ');
        }
        // Older keyboards type these letters as a consonant, a virama and a joiner.
        int chilluIndex = "ൺൻർൽൾൿ".indexOf(codePoint);
        if (chilluIndex >= 0) {
            return "ണനരലളക".charAt(chilluIndex) + "\u0D4D";
        }
        if (codePoint == 'ৎ') {
            return "ত\u09CD";
        }
        // Every Cyrillic keyboard that needs these two letters has them.
        boolean isDecomposed = hasOptionalMarks(codePoint) && codePoint != 'й' && codePoint != 'ў';
        String decomposition = isDecomposed ? Normalizer2.getNFDInstance().getDecomposition(codePoint) : null;
        int base = replaceVariant(decomposition == null ? codePoint : decomposition.codePointAt(0));
        return UScript.getScript(base) == UScript.LATIN ? foldToAscii(base) : Character.toString(base);
    }

    /** Returns what people type for a character that has no decomposition. */
    private static int replaceVariant(int codePoint) {
        return switch (codePoint) {
            case '‘', '’', 'ʻ', 'ʼ', '`', 0x05F3, 0x05F4 -> '\''; // The last two are geresh and gershayim.
            case 0x2010, 0x2012, 0x2013, 0x2212, 0x05BE, '·' -> '-'; // Hyphen, two dashes, minus and maqaf.
            case '♯' -> '#';
            case 'ə' -> 'e';
            case 'ґ', 'ғ' -> 'г';
            case 'қ', 'ҡ' -> 'к';
            case 'җ' -> 'ж';
            case 'ҙ' -> 'з';
            case 'ҫ' -> 'с';
            case 'ҷ' -> 'ч';
            case 'ң' -> 'н';
            case 'ү', 'ұ' -> 'у';
            case 'ө' -> 'о';
            case 'ә' -> 'а';
            case 'һ', 'ҳ' -> 'х';
            case 0x0671 -> 0x0627; // Alef.
            case 0x0649, 0x06CC, 0x06D2 -> 0x064A; // Yeh.
            case 0x06A9 -> 0x0643; // Kaf.
            case 0x0629, 0x06BE, 0x06C1, 0x06C3, 0x06D5 -> 0x0647; // Heh.
            default -> codePoint;
        };
    }

    private static String foldToAscii(int letter) {
        char[] input = Character.toChars(letter);
        char[] output = new char[4 * input.length];
        int length = ASCIIFoldingFilter.foldToASCII(input, 0, output, 0, input.length);
        return Ascii.toLowerCase(new String(output, 0, length));
    }
}
