package io.tidemark.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.testsupport.ExpectedFailure;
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
    @ExpectedFailure(bug = "search/quoted_han_word_reads_all_text", message = "a text without the first character")
    void readsNoTextThatLacksACharacterOfThePhrase() {
        AnalyzerKind analyzer = AnalyzerKind.STANDARD;
        PhraseTerms terms =
                PhraseTerms.fromUnits(analyzer, PhraseUnits.listUnits(analyzer, ByteString.copyFromUtf8("目的")));
        ByteString token = ByteString.copyFromUtf8("的人");

        assertThat(terms.requirements())
                .as("the requirements that exclude a text without the first character")
                .anyMatch(requirement -> !token.equals(requirement.term())
                        && (requirement.prefix().isEmpty() || !token.startsWith(requirement.prefix())));
    }
}
