package io.tidemark.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Emits the variants of single spaced words of one folded text. */
final class SpellingVariants {
    private static final List<byte[]> ARTICLES =
            encodePrefixes("ال", "وال", "بال", "كال", "فال", "لل", "ولل", "وبال", "ה", "וה", "מה", "שה");
    /** Conjunctions and prepositions. Many other words start with these letters, so a query keeps them. */
    private static final List<byte[]> PROCLITICS = encodePrefixes(
            "و", "ف", "ب", "ك", "ل", "وب", "ول", "ו", "ב", "כ", "ל", "מ", "ש", "וב", "ול", "ומ", "וש", "כש");
    /** Three Arabic or Hebrew letters. */
    private static final int MIN_BYTES_AFTER_PREFIX = 6;

    private static final byte HEBREW_LEAD_BYTE = (byte) 0xD7;
    private static final byte LAST_ARABIC_LEAD_BYTE = (byte) 0xD9;
    private static final byte DEVANAGARI_FIRST_BYTE = (byte) 0xE0;
    private static final byte DEVANAGARI_SECOND_BYTE = (byte) 0xA4;

    /** A Devanagari nasal with a virama, before a consonant of the five stop series. */
    private static final Pattern HALF_NASAL = Pattern.compile("[ङञणनम]\u094D(?=[क-भ])");

    /** A folded syllable or abbreviation. With "dj" for its đ, the name DJI would match the common word "đi". */
    private static final Pattern VIETNAMESE_WORD = Pattern.compile("d[aeiouy]+(?:ch|ng|nh|[cmnpt])?|[^aeiouy]+");

    private final byte[] folded;
    private final RangeTokenConsumer consumer;

    SpellingVariants(byte[] folded, RangeTokenConsumer consumer) {
        this.folded = folded;
        this.consumer = consumer;
    }

    /** {@code unfolded} is the word before folding, or null if folding did not change it. */
    void emitVariants(int start, int end, @Nullable String unfolded) {
        if (unfolded != null) {
            emitSpelling(expandDigraphs(unfolded), start, end);
            if (unfolded.indexOf('đ') >= 0) {
                emitDjSpelling(unfolded, start, end);
            }
        }
        if (folded[start] >= HEBREW_LEAD_BYTE && folded[start] <= LAST_ARABIC_LEAD_BYTE) {
            emitWithoutPrefixes(ARTICLES, TokenRole.VARIANT, start, end);
            emitWithoutPrefixes(PROCLITICS, TokenRole.DOCUMENT_VARIANT, start, end);
        } else if (folded[start] == DEVANAGARI_FIRST_BYTE && folded[start + 1] == DEVANAGARI_SECOND_BYTE) {
            Matcher nasals = HALF_NASAL.matcher(new String(folded, start, end - start, UTF_8));
            if (nasals.find()) {
                emitSpelling(nasals.replaceAll("\u0902"), start, end);
            }
        }
    }

    /** Letters that have a conventional ASCII spelling get it, so that the same token also matches that spelling. */
    private static String expandDigraphs(String word) {
        return word.replace("ä", "ae")
                .replace("ö", "oe")
                .replace("ü", "ue")
                .replace("æ", "ae")
                .replace("ø", "oe")
                .replace("å", "aa");
    }

    private void emitDjSpelling(String unfolded, int start, int end) {
        if (!VIETNAMESE_WORD
                .matcher(new String(folded, start, end - start, UTF_8))
                .matches()) {
            emitSpelling(
                    MultilingualTokenizer.foldText(unfolded.replace("đ", "dj"))
                            .get()
                            .utf8ToString(),
                    start,
                    end);
        }
    }

    private void emitSpelling(String text, int start, int end) {
        byte[] spelling = text.getBytes(UTF_8);
        if (!Arrays.equals(spelling, 0, spelling.length, folded, start, end)) {
            consumer.acceptToken(TokenRole.MINOR_VARIANT, spelling, 0, spelling.length, start, end);
        }
    }

    private void emitWithoutPrefixes(List<byte[]> prefixes, TokenRole role, int start, int end) {
        for (byte[] prefix : prefixes) {
            int stemStart = start + prefix.length;
            if (end - stemStart >= MIN_BYTES_AFTER_PREFIX
                    && Arrays.equals(prefix, 0, prefix.length, folded, start, stemStart)) {
                consumer.acceptToken(role, folded, stemStart, end - stemStart, start, end);
            }
        }
    }

    private static List<byte[]> encodePrefixes(String... prefixes) {
        return Stream.of(prefixes).map(prefix -> prefix.getBytes(UTF_8)).toList();
    }
}
