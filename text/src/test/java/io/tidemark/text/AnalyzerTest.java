package io.tidemark.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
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

    private static List<String> listTokens(String text) {
        List<String> tokens = new ArrayList<>();
        Analyzer.tokenizeText(
                ByteString.copyFromUtf8(text),
                (buffer, offset, length) -> tokens.add(new String(buffer, offset, length, UTF_8)));
        return tokens;
    }
}
