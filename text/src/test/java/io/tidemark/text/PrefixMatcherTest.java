package io.tidemark.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PrefixMatcherTest {
    @Test
    void findsTheStemOfAWordFromEachOfItsPrefixes() {
        List<String> roots =
                List.of("", "b", "a", "hop", "hopp", "cancell", "poss", "gener", "agr", "tr", "relat", "fil");
        List<String> parts =
                List.of(("s ss es ies ed eed ing y e l t i at iz bl ation ational tion sion ion al ally ency ancy"
                                + " er ent ently ely ous ously ly ator ism ive ness ful ity ibility ability ivity ology ic icate"
                                + " ative ize ance ence able ible ant ement ment ate")
                        .split(" "));
        Random random = new Random(1);
        for (int round = 0; round < Integer.getInteger("prefix.wordCount", 20_000); round++) {
            StringBuilder word = new StringBuilder(roots.get(random.nextInt(roots.size())));
            random.ints(1 + random.nextInt(4), 0, parts.size()).forEach(index -> word.append(parts.get(index)));
            ByteString stem = Analyzer.stemToken(AnalyzerKind.ENGLISH, ByteString.copyFromUtf8(word.toString()));
            for (int length = 1; length <= word.length(); length++) {
                String prefix = word.substring(0, length);
                if (!stem.toStringUtf8().startsWith(prefix)) {
                    assertThat(createMatcher(prefix).listCandidateStems())
                            .as("%s of %s", prefix, word)
                            .contains(stem);
                }
            }
        }
    }

    @Test
    void rejectsOtherWordsWithACandidateStem() {
        PrefixMatcher matcher = createMatcher("off");

        assertThat(matcher.listCandidateStems()).containsExactly(ByteString.copyFromUtf8("of"));
        assertThat(matcher.matchesText(ByteString.copyFromUtf8("in the Offing")))
                .isTrue();
        assertThat(matcher.matchesText(ByteString.copyFromUtf8("out of stock"))).isFalse();
    }

    private static PrefixMatcher createMatcher(String prefix) {
        return new PrefixMatcher(TextConditions.newBuilder()
                .setAnalyzer(AnalyzerKind.ENGLISH)
                .setPrefix(ByteString.copyFromUtf8(prefix))
                .build());
    }
}
