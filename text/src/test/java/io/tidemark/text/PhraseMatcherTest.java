package io.tidemark.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.TextConditions.Phrase;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PhraseMatcherTest {
    private static final List<String> WORDS = List.of("run", "Running", "ponies", "東京都", "b", "b");

    @Test
    void equalsSublistSearch() {
        Random random = new Random(1);
        int matchCount = 0;
        for (int round = 0; round < 5000; round++) {
            AnalyzerKind analyzer = round % 2 == 0 ? AnalyzerKind.STANDARD : AnalyzerKind.ENGLISH;
            ByteString text = generateText(random, 1 + random.nextInt(120));
            List<ByteString> tokens = listExpectedUnits(analyzer, text);
            TextConditions.Builder conditions = TextConditions.newBuilder().setAnalyzer(analyzer);
            boolean expected = true;
            for (int count = random.nextInt(4); count > 0; count--) {
                List<ByteString> phrase = random.nextBoolean()
                        ? tokens.subList(random.nextInt(tokens.size()), tokens.size())
                        : listExpectedUnits(analyzer, generateText(random, 1 + random.nextInt(4)));
                boolean isRequired = random.nextInt(3) > 0;
                expected &= isRequired == (Collections.indexOfSubList(tokens, phrase) >= 0);
                Phrase.Builder builder =
                        isRequired ? conditions.addRequiredPhrasesBuilder() : conditions.addExcludedPhrasesBuilder();
                builder.addAllTokens(phrase);
            }
            assertThat(new PhraseMatcher(conditions.build()).matchesText(text)).isEqualTo(expected);
            matchCount += expected ? 1 : 0;
        }
        assertThat(matchCount).isBetween(1500, 4000);
    }

    @Test
    void everyExcerptOfUnspacedTextFindsItAndSatisfiesItsTerms() {
        String alphabet = "支付失败のロックー환불을กครับน้ำ，・ ";
        Random random = new Random(2);
        for (int round = 0; round < 20_000; round++) {
            AnalyzerKind analyzer = AnalyzerKind.forNumber(round % 4);
            String text = random.ints(12, 0, alphabet.length())
                    .mapToObj(index -> alphabet.substring(index, index + 1))
                    .collect(Collectors.joining())
                    .replaceAll(Analyzer.isMultilingual(analyzer) ? "ー" : "[환불을]", "ー");
            int start = random.nextInt(text.length());
            String excerpt = text.substring(start, random.nextInt(start, text.length()) + 1);
            List<ByteString> units = PhraseUnits.listUnits(analyzer, ByteString.copyFromUtf8(excerpt));
            if (units.isEmpty()) {
                continue;
            }
            TextConditions.Builder conditions = TextConditions.newBuilder().setAnalyzer(analyzer);
            conditions.addRequiredPhrasesBuilder().addAllTokens(units);
            List<ByteString> tokens = Analyzer.listTokens(analyzer, ByteString.copyFromUtf8(text));

            assertThat(new PhraseMatcher(conditions.build()).matchesText(ByteString.copyFromUtf8(text)))
                    .as("%s in %s under %s", excerpt, text, analyzer)
                    .isTrue();
            assertThat(PhraseTerms.fromUnits(analyzer, units).requirements())
                    .as("%s in %s under %s", excerpt, text, analyzer)
                    .allMatch(requirement -> tokens.contains(requirement.term())
                            || (!requirement.prefix().isEmpty()
                                    && tokens.stream().anyMatch(token -> token.startsWith(requirement.prefix()))));
            assertThat(PhraseTerms.fromUnits(analyzer, units).pairedCharacters())
                    .as("%s in %s under %s", excerpt, text, analyzer)
                    .allMatch(character -> tokens.stream()
                            .anyMatch(token -> token.startsWith(character) || token.endsWith(character)));
        }
    }

    /** Independent of {@link PhraseUnits}: a Han character between spaces is a token by itself. */
    private static List<ByteString> listExpectedUnits(AnalyzerKind analyzer, ByteString text) {
        return Analyzer.listTokens(
                analyzer, ByteString.copyFromUtf8(text.toStringUtf8().replace("東京都", "東 京 都")));
    }

    private static ByteString generateText(Random random, int wordCount) {
        return ByteString.copyFromUtf8(
                random.ints(wordCount, 0, WORDS.size()).mapToObj(WORDS::get).collect(Collectors.joining(", ")));
    }
}
