package io.tidemark.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnalyzerTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Refund_Policy.pdf | refund policy pdf
            INV-2041 v1.2     | inv 2041 v1 2
            Café Cafe\u0301   | cafe cafe
            Straße ＡＢＣ ﬁn ½ | strasse abc fin 1 2
            Tiếng Việt        | tieng viet
            can’t 😀 ok       | can t ok
            Ελλάς Йод         | ελλάσ йод
            東京都 猫          | 東京 京都 猫
            パスワード         | パス スワ ワー ード
            iPhone手机壳2      | iphone 手机 机壳 2
            น้ำ๑๒             | น้ ้ํ ํา ๑๒
            한국어 हिन्दी       | 한국어 हिन्दी
            𠀀𠀁𠀂             | 𠀀𠀁 𠀁𠀂
            """)
    void normalizesAndSplitsText(String text, String expectedTokens) {
        assertThat(listTokens(text)).containsExactly(expectedTokens.split(" ", -1));
    }

    @Test
    void asciiPathEqualsUnicodePath() {
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            StringBuilder text = new StringBuilder();
            random.ints(random.nextInt(round % 100 == 0 ? 9000 : 200), 0, 128).forEach(text::appendCodePoint);
            assertThat(listTokens(text.toString())).isEqualTo(listTokens(text + "…"));
        }
    }

    @Test
    void keepsTokensOfAnyLength() {
        for (int length : new int[] {63, 64, 65, 128, 4096, 100_000}) {
            assertThat(listTokens("A".repeat(length))).containsExactly("a".repeat(length));
        }
    }

    @Test
    void listsDistinctTokensInQueryOrder() {
        assertThat(Analyzer.listDistinctTokens(ByteString.copyFromUtf8("b A b, c a")))
                .map(ByteString::toStringUtf8)
                .containsExactly("b", "a", "c");
        assertThat(Analyzer.listDistinctTokens(ByteString.copyFromUtf8(" ?! "))).isEmpty();
    }

    @Test
    void stemsOnlyTokensOfAsciiLetters() {
        ByteString text = ByteString.copyFromUtf8("Running ponies, cafés: is 2ponies relational Ελλάς 東京都");
        assertThat(Analyzer.listTokens(AnalyzerKind.ENGLISH, text))
                .map(ByteString::toStringUtf8)
                .containsExactly("run", "poni", "cafe", "is", "2ponies", "relat", "ελλάσ", "東京", "京都");
    }

    @Test
    void keepsTheFirstLetterOfAStem() {
        Random random = new Random(3);
        List<String> parts = List.of("a", "y", "s", "ed", "ing", "ies", "at", "bl", "iz", "ational", "e", "eed", "ful");
        for (int round = 0; round < 20_000; round++) {
            StringBuilder word = new StringBuilder();
            random.ints(1 + random.nextInt(4), 0, parts.size()).forEach(index -> word.append(parts.get(index)));
            assertThat(Analyzer.stemToken(AnalyzerKind.ENGLISH, ByteString.copyFromUtf8(word.toString()))
                            .toStringUtf8())
                    .startsWith(word.substring(0, 1));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Running, fast        | running:0-7 fast:9-13
            😀 Cafe\u0301s Straße | cafes:2-8 strasse:9-15
            ½ 東京都              | 1:0-1 2:0-1 東京:2-4 京都:3-5
            \u00ADco\u00ADop ﬁn | coop:1-6 fin:7-9
            """)
    void locatesTokensInCodePointsOfTheOriginal(String text, String expectedRanges) {
        List<String> ranges = new ArrayList<>();
        Analyzer.locateTokens(
                AnalyzerKind.STANDARD,
                ByteString.copyFromUtf8(text),
                () -> {},
                (_, buffer, offset, length, start, end) ->
                        ranges.add(new String(buffer, offset, length, UTF_8) + ":" + start + "-" + end));
        assertThat(ranges).containsExactly(expectedRanges.split(" ", -1));
    }

    @ParameterizedTest
    @CsvSource({"STANDARD", "MULTILINGUAL"})
    void locatesTheSameTokensThatItIndexes(AnalyzerKind analyzer) {
        Random random = new Random(2);
        int[] blockStarts = {
            0x20, 0x40, 0x80, 0xC0, 0x300, 0x340, 0x900, 0x9C0, 0xBC0, 0xE00, 0xE30, 0xF70, 0x1100, 0x1160, 0x11A0,
            0x1F80, 0x2000, 0x3080, 0x3130, 0x3300, 0xAC00, 0xFB00, 0xFDF0, 0xFE00, 0xFF70, 0x1D160, 0x1F600
        };
        for (int round = 0; round < 50_000; round++) {
            StringBuilder text = new StringBuilder();
            random.ints(random.nextInt(12), 0, blockStarts.length)
                    .forEach(block -> text.appendCodePoint(
                            random.nextInt(4) == 0 ? 'a' : blockStarts[block] + random.nextInt(64)));
            List<String> tokens = new ArrayList<>();
            Analyzer.locateTokens(
                    analyzer,
                    ByteString.copyFromUtf8(text.toString()),
                    () -> {},
                    (_, buffer, offset, length, start, end) -> {
                        tokens.add(new String(buffer, offset, length, UTF_8));
                        assertThat(end).isBetween(start + 1, text.codePointCount(0, text.length()));
                    });
            assertThat(tokens)
                    .map(ByteString::copyFromUtf8)
                    .isEqualTo(Analyzer.listTokens(analyzer, ByteString.copyFromUtf8(text.toString())));
        }
    }

    private static List<String> listTokens(String text) {
        List<String> tokens = new ArrayList<>();
        Analyzer.tokenizeStandard(
                ByteString.copyFromUtf8(text),
                (buffer, offset, length) -> tokens.add(new String(buffer, offset, length, UTF_8)));
        return tokens;
    }
}
