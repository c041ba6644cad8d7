package io.tidemark.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MultilingualAnalyzerTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            Refund for order 7001, w12. | refund for order 7001 w12 |
            Łódź Đà Nẵng œuf       | lodz da nang oeuf    | łódź đà nẵng œuf
            Müller Søren Straße    | muller soren strasse | mueller soeren
            Bağlantı İPTAL ödəniş  | baglanti iptal odenis | bağlantı i\u0307ptal oedəniş
            Ελλάς ёлка мой         | ελλασ елка мой       | ελλάσ ёлка
            שָׁלוֹם                   | שלום                 | שָׁלוֹם לום
            مرحـــبا شكراً ١٢۳      | مرحبا شكرا 123       | مرحـــبا شكراً ١٢۳
            الفاتورة کتاب          | الفاتوره كتاب        | الفاتورة فاتوره کتاب تاب
            مي\u200Cروم            | مي روم               | ميروم
            हिन्दी ज\u093Cरूर       | हिन्दी जरूर           | ज\u093Cरूर हिंदी
            น้ำ                    | น้ ้ํ ํา              |
            ﾊﾟｽ SIM卡 환불을        | ぱ ぱす す sim 卡 환 환불 불 불을 을 |
            Kettlo™ Brewo® CO₂ 1½  | kettlo brewo co 2 1 1 2 | co2 1-1
            1\uFE0F\u20E3 can’t won´t it's | 1 cant wont it s | 1\u20E3 its
            C C++ F# .NET ASP.NET  | c c++ f# net asp net | .net aspnet
            Wi‑Fi U.S.A.           | wi fi u s a          | wifi us sa usa u.s.a
            v1.5 or 1/5            | v1 5 or 1 5          | v1.5 1/5
            192.0.2.7              | 192 0 2 7            | 192.0 0.2 2.7 192.0.2.7
            $1,299.00              | 1 299 00             | 299.00 1299
            (202) 555-0143         | 202 555 0143         | 555-0143 5550143 202555 2025550143
            re\u200B\u200Bfund a\u200B.b \u200Bc | re fund a b c | refund ab
            ขอ\u200Bลด 手\u200B机    | ขอ อล ลด 手 手机 机 |
            555—0143 yes—no        | 555 0143 yes no      | 555-0143 5550143
            Kettloᵀᴹ 1ˢᵗ nº        | kettlo 1 st n o      | 1st no
            Đoković đak            | dokovic dak          | đoković djokovic đak djak
            đi đường 5đ VNĐ        | di duong 5d vnd      | đi đường 5đ vnđ
            BE68 5390 0754 7034 from me | be68 5390 0754 7034 from me | be68539007547034 be6853900754 53900754 539007547034 07547034
            w123 w456 w789 w12     | w123 w456 w789 w12   |
            in 2019 over 300 had b12 5 times | in 2019 over 300 had b12 5 times |
            """)
    void emitsPositionalTokensAndVariants(String text, String expectedPositional, @Nullable String expectedVariants) {
        assertTokens(AnalyzerKind.MULTILINGUAL_REVISION_1, text, expectedPositional, expectedVariants);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            +12025550143          | 12025550143 | 2025550143
            +442079460958         | 442079460958 | 2079460958
            00353861234567        | 00353861234567 | 353861234567 861234567
            030 901820            | 030 901820 | 30 030901820 30901820
            ada+shop@example      | ada shop example | ada+shop shopexample ada+shopexample ada+shop@example
            a v2.10.3 b           | a v2 10 3 b | v2.10 10.3 v2.10.3 v 2 2.10 2.10.3 3b
            a V8 b python3.11     | a v8 b python3 11 | v 8 python3.11 python 3 3.11
            16GB 1920x1080        | 16gb 1920x1080 | 16 gb 1920 x 1080
            a 16 GB or 5 кг, 3 kettles | a 16 gb or 5 кг 3 kettles | 16gb 5кг
            a INV0004711 b, 007, 000 | a inv0004711 b 007 000 | inv4711 4711 7
            1.05 at 09:05         | 1 05 at 09 05 | 1.05 05at 09:05
            ok🍋👍🏽❤️ 🇩🇪🇫🇷 Brewo®   | ok 🍋 👍 ❤ 🇩🇪 🇫🇷 brewo |
            w123 w405 w0 w12      | w123 w405 w0 w12 |
            """)
    void emitsTheTokensOfRevision2(String text, String expectedPositional, @Nullable String expectedVariants) {
        assertTokens(AnalyzerKind.MULTILINGUAL, text, expectedPositional, expectedVariants);
    }

    private static void assertTokens(
            AnalyzerKind analyzer, String text, String expectedPositional, @Nullable String expectedVariants) {
        List<String> positional = new ArrayList<>();
        List<String> variants = new ArrayList<>();
        Analyzer.splitText(
                analyzer,
                ByteString.copyFromUtf8(text),
                (role, buffer, offset, length, _, _) -> (role == TokenRole.WORD || role == TokenRole.CHARACTER
                                ? positional
                                : variants)
                        .add(new String(buffer, offset, length, UTF_8)));

        assertThat(positional).containsExactly(expectedPositional.split(" ", -1));
        assertThat(variants)
                .containsExactlyInAnyOrder(expectedVariants == null ? new String[0] : expectedVariants.split(" ", -1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ０３ー１２３４ー５６７８               | 0312345678
            03ｰ1234―5678                       | 0312345678
            (202)—555−0143                     | 2025550143
            202 — 555 — 0143                   | 2025550143
            DE89 3704 0044 0532 0130 00        | de89370400440532013000
            GB29 NWBK 6016 1331 9268 19        | gb29nwbk60161331926819
            NO93\u00A08601\u00A01117\u00A0947  | no9386011117947
            ES91 2100 0418 4502 0005 1332      | es9121000418450200051332
            MT84 MALT 0110 0001 2345 MTLC AST0 01S | mt84malt011000012345mtlcast001s
            1Z 999 AA1 01 2345 6784            | 1z999aa10123456784
            DE 123 456 789                     | de123456789
            RR 123 456 789 US                  | rr123456789us
            SW1A 1AA                           | sw1a1aa
            Đorđe                              | djordje
            između                             | izmedju
            Größenänderung                     | groessenaenderung
            """)
    void indexesTheTypedSpellingInAnyContext(String text, String expectedToken) {
        for (String context : List.of("?", "sent to ? from 2020 on", "(?).", "see ? 3 times", "番号?。")) {
            assertThat(Analyzer.listTokens(
                            AnalyzerKind.MULTILINGUAL, ByteString.copyFromUtf8(context.replace("?", text))))
                    .map(ByteString::toStringUtf8)
                    .containsOnlyOnce(expectedToken);
        }
    }

    @Test
    void stemsWordsAndVariantsFromTheUnstemmedText() {
        assertThat(Analyzer.listTokens(AnalyzerKind.MULTILINGUAL_ENGLISH, ByteString.copyFromUtf8("Signed-ins cafés")))
                .map(ByteString::toStringUtf8)
                .containsExactly("sign", "in", "signedin", "cafe", "cafés");
    }

    @Test
    void asciiPathEqualsUnicodePath() {
        String alphabet = "nNtTcV0123456789   '.-#+(),/@\n";
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            StringBuilder text = new StringBuilder();
            random.ints(random.nextInt(200), 0, alphabet.length())
                    .forEach(index -> text.appendCodePoint(
                            random.nextInt(4) == 0 ? random.nextInt(128) : alphabet.charAt(index)));
            assertThat(Analyzer.listTokens(AnalyzerKind.MULTILINGUAL, ByteString.copyFromUtf8(text.toString())))
                    .as("%s", text)
                    .isEqualTo(Analyzer.listTokens(AnalyzerKind.MULTILINGUAL, ByteString.copyFromUtf8(text + "。")));
        }
    }

    /** Stored tokens must match later queries, so no upgrade of the JDK, ICU or Lucene may change these checksums. */
    @ParameterizedTest
    @CsvSource({"STANDARD, d94c5901", "MULTILINGUAL_REVISION_1, 49d6f048", "MULTILINGUAL, 7679f1c2"})
    void tokenizesEveryCodePointAsReleased(AnalyzerKind analyzer, String expectedChecksum) {
        Hasher checksum = Hashing.crc32c().newHasher();
        for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
            Analyzer.tokenizeText(
                    analyzer,
                    ByteString.copyFromUtf8("a" + Character.toString(codePoint).repeat(3)),
                    (buffer, offset, length) ->
                            checksum.putBytes(buffer, offset, length).putByte((byte) 0));
        }
        assertThat(checksum.hash()).hasToString(expectedChecksum);
    }

    @Test
    void hasTheUnicodeVersionOfReleasedData() {
        assertThat(UnicodeVersion.CURRENT).isEqualTo(UnicodeVersion.UNRECORDED);
    }
}
