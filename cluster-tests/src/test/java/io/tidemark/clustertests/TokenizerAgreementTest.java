package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.AnalyzerRevisions;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.client.Analyzer;
import io.tidemark.verifier.reference.ReferenceAnalyzer;
import io.tidemark.verifier.reference.ReferenceTokenizer;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the server's tokens with the reference's. Neither of their modules depends on the other. */
class TokenizerAgreementTest {
    private static final List<String> PARTS = List.of(
            " ", " ", "-", ".", ".", ",", "'", "’", "(", ") ", "/", "@", "#", "++", "n", "T", "c", "runs", "0", "12",
            "345", "6789", "٣", "ü", "ı", "й", "\u0301", "\u00AD", "\u200C", "ـ", "ال", "طلب", "ज", "\u093C", "\u0901",
            "卡", "パ", "환", "น", "\u0E49", "™", "²", "½", "\uFE71", ":", "::", "و", "ب", "ل", "ف", "ك", "ו", "ה", "ש",
            "כ", "ל", "ב", "מחיר", "न्", "\u200B", "\u200B", "—", "ー", "ᵀ", "ᴹ", "ᵀᴹ", "º", "đ", "Đi");
    private static final List<String> NUMERAL_PARTS = List.of(
            " ",
            " ",
            " ",
            ".",
            ".",
            ",",
            "-",
            ":",
            "/",
            "+",
            "+",
            "(",
            ")",
            "0",
            "00",
            "1",
            "8",
            "44",
            "353",
            "2025550143",
            "٠",
            "V",
            "ver",
            "GB",
            "invoic",
            "e",
            "c",
            "n't",
            "кг",
            "卡",
            "🍋",
            "🏽",
            "🇩",
            "❤\uFE0F",
            "\u200D",
            "\u0301",
            "®",
            "’",
            "\n");
    private static final List<String> CODE_GROUPS = List.of(
            "DE89", "NWBK", "X054", "3704", "0044", "3M02", "00", "606", "1Z", "AA1", "US", "for", "w12", "1234567", "",
            "12,", "(7", "я12", "12я", "口GB29", "4n't");

    @ParameterizedTest
    @EnumSource(names = "UNRECOGNIZED", mode = EnumSource.Mode.EXCLUDE)
    void agreesOnRandomText(AnalyzerKind analyzer) {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            int[] alphabet = random.ints(2 + random.nextInt(8), 0, round % 2 == 0 ? 22 : PARTS.size())
                    .toArray();
            StringBuilder text = new StringBuilder();
            random.ints(random.nextInt(40), 0, alphabet.length)
                    .forEach(index -> text.append(PARTS.get(alphabet[index])));
            assertSameTokens(analyzer, text.toString());
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"MULTILINGUAL", "MULTILINGUAL_REVISION_1"})
    void agreesOnRandomNumeralsAndEmoji(AnalyzerKind analyzer) {
        Random random = new Random(1);
        for (int round = 0; round < 50_000; round++) {
            int[] alphabet =
                    random.ints(2 + random.nextInt(8), 0, NUMERAL_PARTS.size()).toArray();
            assertSameTokens(
                    analyzer,
                    random.ints(random.nextInt(20), 0, alphabet.length)
                            .mapToObj(index -> NUMERAL_PARTS.get(alphabet[index]))
                            .collect(Collectors.joining()));
        }
    }

    @Test
    void agreesOnEveryCountryCode() {
        IntStream.range(0, 1_000)
                .forEach(code -> assertSameTokens(
                        AnalyzerKind.MULTILINGUAL,
                        "+?20250143, 00?20250143, ?20250143, +? (0)2025 0143".replace("?", Integer.toString(code))));
    }

    @ParameterizedTest
    @EnumSource(names = {"MULTILINGUAL", "MULTILINGUAL_REVISION_1"})
    void agreesOnRandomCodes(AnalyzerKind analyzer) {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            assertSameTokens(
                    analyzer,
                    random.ints(random.nextInt(16), 0, 4 + random.nextInt(CODE_GROUPS.size() - 3))
                            .mapToObj(CODE_GROUPS::get)
                            .collect(Collectors.joining(" ")));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"MULTILINGUAL", "MULTILINGUAL_REVISION_1"})
    void agreesOnEveryCodePointOfTheFirstTwoPlanes(AnalyzerKind analyzer) {
        IntStream.range(0, 0x20000)
                .filter(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
                .forEach(codePoint -> assertSameTokens(
                        analyzer, "? a?1 ??\u0301 क? 1?2 a\u200B?\u200Bb".replace("?", Character.toString(codePoint))));
    }

    private static void assertSameTokens(AnalyzerKind analyzer, String text) {
        ReferenceAnalyzer reference = new ReferenceAnalyzer(
                Analyzer.valueOf(AnalyzerRevisions.getName(analyzer).toUpperCase(Locale.ROOT)),
                AnalyzerRevisions.getRevision(analyzer));
        List<String> tokens = io.tidemark.text.Analyzer.listTokens(analyzer, ByteString.copyFromUtf8(text)).stream()
                .map(ByteString::toStringUtf8)
                .sorted()
                .toList();
        assertThat(tokens)
                .as("%s", text)
                .isEqualTo(ReferenceTokenizer.listIndexedTokens(reference, text).stream()
                        .sorted()
                        .toList());
    }
}
