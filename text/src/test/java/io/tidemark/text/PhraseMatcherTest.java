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
            List<ByteString> tokens = Analyzer.listTokens(analyzer, text);
            TextConditions.Builder conditions = TextConditions.newBuilder().setAnalyzer(analyzer);
            boolean expected = true;
            for (int count = random.nextInt(4); count > 0; count--) {
                List<ByteString> phrase = random.nextBoolean()
                        ? tokens.subList(random.nextInt(tokens.size()), tokens.size())
                        : Analyzer.listTokens(analyzer, generateText(random, 1 + random.nextInt(4)));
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

    private static ByteString generateText(Random random, int wordCount) {
        return ByteString.copyFromUtf8(
                random.ints(wordCount, 0, WORDS.size()).mapToObj(WORDS::get).collect(Collectors.joining(", ")));
    }
}
