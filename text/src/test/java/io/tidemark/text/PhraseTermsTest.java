package io.tidemark.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PhraseTermsTest {
    @ParameterizedTest
    @CsvSource({"l'oreal,false", "d'souza,false", "n'diaye,false", "l'une,true", "i'd,true"})
    void distinguishesNamesFromContractions(String text, boolean isContraction) {
        assertThat(Contractions.isContraction(text.getBytes(UTF_8), 0, text.indexOf('\''), text.length()))
                .isEqualTo(isContraction);
    }

    @Test
    void postingsDecideAPhraseOfOnePairedCharacter() {
        int[] alphabet = "支付𠮷のロー々환ก้๑éa1-'，\u0301\u3099 ".codePoints().toArray();
        Random random = new Random(3);
        int decidedCount = 0;
        for (int round = 0; round < 100_000; round++) {
            AnalyzerKind analyzer = AnalyzerKind.forNumber(round % 4);
            int[] codePoints = random.ints(9, 0, alphabet.length)
                    .map(index -> alphabet[index])
                    .toArray();
            String text = new String(codePoints, 1, 8);
            List<ByteString> units =
                    PhraseUnits.listUnits(analyzer, ByteString.copyFromUtf8(Character.toString(codePoints[0])));
            PhraseTerms terms = PhraseTerms.fromUnits(analyzer, units);
            if (terms.pairedCharacters().isEmpty()) {
                continue;
            }
            String character = terms.pairedCharacters().getFirst().toStringUtf8();
            TextConditions.Builder conditions = TextConditions.newBuilder().setAnalyzer(analyzer);
            conditions.addRequiredPhrasesBuilder().addAllTokens(units);

            assertThat(terms.isSufficient()).isTrue();
            assertThat(Analyzer.listTokens(analyzer, ByteString.copyFromUtf8(text)).stream()
                            .anyMatch(token -> token.toStringUtf8().matches(character + ".*|\\P{ASCII}" + character)))
                    .as("%s in %s under %s", character, text, analyzer)
                    .isEqualTo(new PhraseMatcher(conditions.build()).matchesText(ByteString.copyFromUtf8(text)));
            decidedCount++;
        }
        assertThat(decidedCount).isGreaterThan(10_000);
    }
}
