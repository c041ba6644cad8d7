package io.tidemark.verifier.reference;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;

/** The multilingual analyzer's rules for single characters, as sets and tables. */
final class ReferenceFolding {
    static final UnicodeSet MARKS = new UnicodeSet("[[:M:]\\u0640]").freeze();

    private static final UnicodeSet TRADEMARK_SIGNS = new UnicodeSet("[™℠ℹⒸⓒⓇⓡ\\U0001F16A-\\U0001F16C]").freeze();
    private static final UnicodeSet OTHER_SIGNS =
            new UnicodeSet("[[[:No:][:So:][:Sc:]]&[:CWKCF:]-[:Alphabetic:]-[:Radical:]]").freeze();
    private static final Pattern ARABIC_NON_JOINER = Pattern.compile("([\\u0600-\\u06FF])\\u200C");
    private static final Pattern ZERO_WIDTH_GAP = Pattern.compile("(?<!\\u200B)\\u200B++(?=.)");
    private static final UnicodeSet TOKEN_CHARACTERS = new UnicodeSet("[[:L:][:N:][:M:]]").freeze();
    private static final Pattern DASH_BETWEEN_DIGITS = Pattern.compile("(%1$s[ )]?)%2$s(?=[ (]?%1$s)"
            .formatted(
                    formatClass("[:Nd:]"), formatClass("[[:Dash:]\\u30FC\\uFF70\\u3161\\u2500\\u2501\\u2043\\u02D7]")));
    private static final Pattern SUPERSCRIPT_RUN = Pattern.compile(formatClass("[[:L:]&[:dt=Super:]]") + "+");
    private static final Pattern SUPERSCRIPT_TRADEMARK = Pattern.compile("[ᵀˢ]ᴹ|[ᵗˢ]ᵐ|ᴹ[ᶜᴰᴿ]");
    private static final UnicodeSet LATIN = new UnicodeSet("[:sc=Latn:]").freeze();
    private static final UnicodeSet OPTIONALLY_MARKED =
            new UnicodeSet("[[:sc=Latn:][:sc=Grek:][:sc=Cyrl:][:sc=Hebr:][:sc=Arab:][:sc=Syrc:]]").freeze();

    private static final UnicodeSet NUKTAS = new UnicodeSet("[\\u093C\\u09BC\\u0A3C\\u0ABC\\u0B3C\\u0CBC]").freeze();
    private static final Map<String, String> DEAD_CONSONANTS =
            Map.of("ൺ", "ണ്", "ൻ", "ന്", "ർ", "ര്", "ൽ", "ല്", "ൾ", "ള്", "ൿ", "ക്", "ৎ", "ত্");

    /** In each string, the first character replaces the others. */
    private static final Map<String, String> REPLACEMENTS = Stream.of(
                    "'‘’ʻʼ`\u05F3\u05F4",
                    "-\u2010\u2012\u2013\u2212\u05BE·",
                    "eə",
                    "гґғ",
                    "кқҡ",
                    "жҗ",
                    "зҙ",
                    "сҫ",
                    "чҷ",
                    "#♯",
                    "нң",
                    "уүұ",
                    "оө",
                    "аә",
                    "хһҳ",
                    "\u0627\u0671",
                    "\u064A\u0649\u06CC\u06D2",
                    "\u0643\u06A9",
                    "\u0647\u0629\u06BE\u06C1\u06C3\u06D5",
                    "\u0902\u0901")
            .flatMap(group -> group.chars()
                    .skip(1)
                    .mapToObj(variant -> Map.entry(Character.toString(variant), group.substring(0, 1))))
            .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

    private ReferenceFolding() {}

    static String normalizeText(String text) {
        StringBuilder separated = new StringBuilder();
        ARABIC_NON_JOINER
                .matcher(replaceInContext(text).replace('´', '\''))
                .replaceAll("$1-")
                .codePoints()
                .forEach(codePoint -> {
                    if (TRADEMARK_SIGNS.contains(codePoint)) {
                        separated.append(' ');
                    } else if (OTHER_SIGNS.contains(codePoint)) {
                        separated.append('-').appendCodePoint(codePoint).append('-');
                    } else {
                        separated.appendCodePoint(codePoint);
                    }
                });
        return Normalizer2.getNFKCCasefoldInstance().normalize(separated);
    }

    /** Most rules concern only other characters. Skipping them halves the time to tokenize a benchmark's corpus. */
    static boolean isAscii(String text) {
        return text.chars().allMatch(character -> character <= Byte.MAX_VALUE);
    }

    private static String replaceInContext(String text) {
        if (isAscii(text)) {
            return text;
        }
        String separated = ZERO_WIDTH_GAP
                .matcher(text)
                .replaceAll(gap -> gap.start() > 0
                                && TOKEN_CHARACTERS.contains(text.codePointBefore(gap.start()))
                                && ReferenceMultilingualTokenizer.isSpaced(text.codePointAt(gap.end()))
                        ? "\u200B-"
                        : "$0");
        return SUPERSCRIPT_RUN
                .matcher(DASH_BETWEEN_DIGITS.matcher(separated).replaceAll("$1-"))
                .replaceAll(run -> SUPERSCRIPT_TRADEMARK.matcher(run.group()).matches() ? "  " : "-$0-");
    }

    /** Converts an ICU set to a regular expression's class, whose own properties would depend on the JDK. */
    private static String formatClass(String setPattern) {
        StringBuilder ranges = new StringBuilder();
        for (UnicodeSet.EntryRange range : new UnicodeSet(setPattern).ranges()) {
            ranges.append("\\x{%x}-\\x{%x}".formatted(range.codepoint, range.codepointEnd));
        }
        return "[" + ranges + "]";
    }

    /** Folds normalized text that does not start between a letter and its mark. */
    static String foldText(String normalized) {
        StringBuilder folded = new StringBuilder();
        boolean keepsMarks = false;
        for (int codePoint : normalized.codePoints().toArray()) {
            String character = Character.toString(codePoint);
            keepsMarks &= codePoint != 0x0640;
            if (!MARKS.contains(codePoint)) {
                String base = foldBase(character);
                folded.append(base);
                keepsMarks = UCharacter.isLetter(base.codePointAt(0)) && !OPTIONALLY_MARKED.contains(codePoint);
            } else if (keepsMarks && !NUKTAS.contains(codePoint)) {
                folded.append(REPLACEMENTS.getOrDefault(character, character));
            }
        }
        return folded.toString();
    }

    private static String foldBase(String character) {
        int codePoint = character.codePointAt(0);
        if (codePoint >= 'a' && codePoint <= 'z') {
            return character;
        }
        if (UCharacter.isDigit(codePoint)) {
            return String.valueOf(UCharacter.digit(codePoint, 10));
        }
        if (codePoint >= 0x30A1 && codePoint <= 0x30F6) {
            return Character.toString(codePoint - 0x60);
        }
        String base = OPTIONALLY_MARKED.contains(codePoint) && !"йў".contains(character)
                ? Character.toString(
                        Normalizer2.getNFDInstance().normalize(character).codePointAt(0))
                : character;
        if (REPLACEMENTS.containsKey(base) || !LATIN.contains(codePoint)) {
            return REPLACEMENTS.getOrDefault(base, DEAD_CONSONANTS.getOrDefault(base, base));
        }
        char[] ascii = new char[8];
        int length = ASCIIFoldingFilter.foldToASCII(base.toCharArray(), 0, ascii, 0, base.length());
        return String.valueOf(ascii, 0, length).toLowerCase(Locale.ROOT);
    }
}
