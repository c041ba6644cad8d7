package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.client.Analyzer;
import io.tidemark.verifier.reference.ReferenceTokenizer;
import java.util.List;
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
    private static final List<String> CODE_GROUPS = List.of(
            "DE89", "NWBK", "X054", "3704", "0044", "3M02", "00", "606", "1Z", "AA1", "US", "for", "w12", "1234567", "",
            "12,", "(7", "я12", "12я", "口GB29", "4n't");

    @ParameterizedTest
    @EnumSource(Analyzer.class)
    void agreesOnRandomText(Analyzer analyzer) {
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

    @Test
    void agreesOnRandomCodes() {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            assertSameTokens(
                    Analyzer.MULTILINGUAL,
                    random.ints(random.nextInt(16), 0, 4 + random.nextInt(CODE_GROUPS.size() - 3))
                            .mapToObj(CODE_GROUPS::get)
                            .collect(Collectors.joining(" ")));
        }
    }

    @Test
    void agreesOnEveryCodePointOfTheFirstTwoPlanes() {
        IntStream.range(0, 0x20000)
                .filter(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
                .forEach(codePoint -> assertSameTokens(
                        Analyzer.MULTILINGUAL,
                        "? a?1 ??\u0301 क? 1?2 a\u200B?\u200Bb".replace("?", Character.toString(codePoint))));
    }

    private static void assertSameTokens(Analyzer analyzer, String text) {
        List<String> tokens = io.tidemark.text.Analyzer.listTokens(
                        AnalyzerKind.valueOf(analyzer.name()), ByteString.copyFromUtf8(text))
                .stream()
                .map(ByteString::toStringUtf8)
                .sorted()
                .toList();
        assertThat(tokens)
                .as("%s", text)
                .isEqualTo(ReferenceTokenizer.listIndexedTokens(analyzer, text).stream()
                        .sorted()
                        .toList());
    }
}
