package io.tidemark.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the single pass with ICU's passes. */
class NormalizedCharacterTest {
    private static final int SAMPLE_COUNT = Integer.getInteger("tidemark.seedCount", 300_000);

    /** A Latin and a Greek letter, Hangul parts, marks of several classes, a vowel that decomposes, and an ignored character. */
    private static final List<String> NEIGHBOURS = List.of(
            "a",
            "ᾆ",
            "\u1100",
            "가",
            "\u1161",
            "\u0301",
            "\u0334",
            "\u05B0",
            "\u094D",
            "\u0941",
            "\u0E48",
            "\u0E33",
            "\u200B\u0316");

    @ParameterizedTest
    @ValueSource(strings = {"Straße, Việt “ﬁn”", "Возврат ΆΣ", "हिन्दी में", "น้ำที่ดี", "請求（ガ）한국", "\uFEFFكَتَبَ"})
    void ordinaryTextTakesOnePass(String text) {
        assertThat(NormalizedCharacter.tryNormalizeText(text)).isEqualTo(UnicodeTokenizer.normalizeInPasses(text));
    }

    @Test
    void everyCharacterIsRightBesideEachKindOfNeighbour() {
        for (int character = 0; character <= Character.MAX_VALUE; character++) {
            for (String neighbour : NEIGHBOURS) {
                checkText(neighbour + (char) character);
                checkText((char) character + neighbour);
            }
        }
    }

    @Test
    void randomSequencesOfMarksAreRight() {
        int[] marks = IntStream.rangeClosed(0, Character.MAX_VALUE)
                .filter(character -> !UnicodeTokenizer.hasBoundaryBefore(character))
                .toArray();
        Random random = new Random(1);
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            int mark = marks[random.nextInt(marks.length)];
            StringBuilder text = new StringBuilder();
            for (int remainingCount = random.nextInt(2, 6); remainingCount > 0; remainingCount--) {
                text.append((char)
                        switch (random.nextInt(3)) {
                            case 0 -> random.nextInt(0x3400);
                            case 1 -> marks[random.nextInt(marks.length)];
                            default -> mark ^ random.nextInt(64);
                        });
            }
            checkText(text.toString());
        }
    }

    private static void checkText(String text) {
        String actual = NormalizedCharacter.tryNormalizeText(text);
        if (actual != null && !actual.equals(UnicodeTokenizer.normalizeInPasses(text))) {
            throw new AssertionError("The single pass differs for the characters "
                    + text.chars().mapToObj(Integer::toHexString).toList());
        }
    }
}
