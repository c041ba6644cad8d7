package io.tidemark.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import com.google.protobuf.ByteString;
import com.ibm.icu.text.Normalizer2;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.TextConditions.Phrase;
import java.io.IOException;
import java.io.StringReader;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Texts of about 1 MiB on which a quadratic algorithm takes minutes, and the equivalence of the linear algorithms. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorstCaseTextTest {
    static Stream<Named<String>> listWorstCaseTexts() {
        return Stream.of(
                named("marks in descending order", "a" + "\u0301".repeat(262_144) + "\u0316".repeat(262_143)),
                named("retained marks", "क" + "\u0301\u0316".repeat(262_000)),
                named("marks between ignorable characters", "α" + "\u0301\u00AD\u0316".repeat(174_000)),
                named("characters that decompose to marks", "ཀ" + "\u0F73".repeat(349_000)),
                named("starters that compose", Character.toString(0x16D67).repeat(262_000)),
                named("largest expansion", "\uFDFA".repeat(349_000)),
                named("run of y", "y".repeat(1_048_000) + "ing"),
                named("one compound", "a.".repeat(524_000)),
                named("one version", "v1" + ".1".repeat(524_000)),
                named("numbers with units", "1 a ".repeat(262_000)),
                named("leading zeros", "a" + "0".repeat(1_048_000) + "1"),
                named("one number", "1 ".repeat(524_000)));
    }

    @ParameterizedTest
    @MethodSource("listWorstCaseTexts")
    void tokenizesLocatesAndEmbedsWorstCaseText(String text) {
        ByteString utf8 = ByteString.copyFromUtf8(text);
        for (AnalyzerKind analyzer : EnumSet.complementOf(EnumSet.of(AnalyzerKind.UNRECOGNIZED))) {
            long[] tokenCounts = new long[2];
            Analyzer.tokenizeText(analyzer, utf8, (_, _, _) -> tokenCounts[0]++);
            Analyzer.locateTokens(analyzer, utf8, () -> {}, (_, _, _, _, _, _) -> tokenCounts[1]++);
            assertThat(tokenCounts[0]).isBetween(1L, 2L * utf8.size()).isEqualTo(tokenCounts[1]);
        }
        assertThat(Embedding.embedText(utf8)).isNotEqualTo(new byte[Embedding.DIMENSION_COUNT]);
    }

    @Test
    void normalizesLongSegmentsAsIcuDoes() {
        int[] starters = {'a', 'E', 0x3B1, 0x1F82, 0x1EC7, 0x9C7, 0xDD9, 0x1100, 0xAC00, 0xFF76, 0x16D63, 0xFDFA};
        int[] followers = {
            0x301, 0x302, 0x316, 0x323, 0x334, 0x344, 0x345, 0x34F, 0xAD, 0x9BE, 0xDCF, 0xDCA, 0xF73, 0x1161, 0x11A8,
            0xFF9E, 0x1D165, 0x16D67, 0x1611E, 0x1611F, 0x16121
        };
        Random random = new Random(1);
        for (int round = 0; round < 5_000; round++) {
            int[] alphabet =
                    random.ints(1 + random.nextInt(5), 0, followers.length).toArray();
            int starterInterval = 2 + random.nextInt(100);
            StringBuilder text = new StringBuilder("\u0301".repeat(64));
            for (int count = random.nextInt(300); count > 0; count--) {
                text.appendCodePoint(
                        random.nextInt(starterInterval) == 0
                                ? starters[random.nextInt(starters.length)]
                                : followers[alphabet[random.nextInt(alphabet.length)]]);
            }
            assertThat(LinearNormalizer.NFKC_CASEFOLD.normalizeText(text))
                    .isEqualTo(Normalizer2.getNFKCCasefoldInstance().normalize(text));
            assertThat(LinearNormalizer.NFC.normalizeText(text))
                    .isEqualTo(Normalizer2.getNFCInstance().normalize(text));
        }
    }

    @Test
    void stemsRunsOfYAsLuceneDoes() throws IOException {
        List<String> parts = List.of("", "a", "b", "s", "e", "ed", "ing", "ies", "ational", "ll", "ness");
        Random random = new Random(2);
        for (int round = 0; round < 5_000; round++) {
            StringBuilder word = new StringBuilder(parts.get(random.nextInt(parts.size())));
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                word.repeat("y", 1 + random.nextInt(40)).append(parts.get(random.nextInt(parts.size())));
            }
            KeywordTokenizer tokenizer = new KeywordTokenizer();
            tokenizer.setReader(new StringReader(word.toString()));
            try (TokenStream lucene = new PorterStemFilter(tokenizer)) {
                lucene.reset();
                assertThat(lucene.incrementToken()).isTrue();
                assertThat(Analyzer.stemToken(AnalyzerKind.ENGLISH, ByteString.copyFromUtf8(word.toString()))
                                .toStringUtf8())
                        .isEqualTo(lucene.getAttribute(CharTermAttribute.class).toString());
            }
        }
    }

    @Test
    void matchesTheLongestPhraseAgainstTheLongestText() {
        Phrase phrase = Phrase.newBuilder()
                .addAllTokens(Collections.nCopies(131_000, ByteString.copyFromUtf8("a")))
                .addTokens(ByteString.copyFromUtf8("b"))
                .build();
        PhraseMatcher matcher = new PhraseMatcher(
                TextConditions.newBuilder().addRequiredPhrases(phrase).build());
        String text = "a ".repeat(524_000);

        assertThat(matcher.matchesText(ByteString.copyFromUtf8(text + "b"))).isTrue();
        assertThat(matcher.matchesText(ByteString.copyFromUtf8(text + "c b"))).isFalse();
    }
}
