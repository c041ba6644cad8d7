package io.tidemark.verifier.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Analyzer;
import io.tidemark.client.Document;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.WriteRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected corrections follow from docs/scoring.md, and not from the server's answers. */
class ReferenceTyposTest {
    @ParameterizedTest
    @CsvSource({
        "settings need see, seetings, false, set",
        "need meet, meetinsg, false,",
        "connections, conectionz, false, connect",
        "refund, refuned, true, refund",
        "running run, runn, true,"
    })
    void countsEditsBetweenUnstemmedWords(String text, String word, boolean isPrefix, String correction) {
        assertThat(findCorrections(
                        Analyzer.MULTILINGUAL_ENGLISH,
                        text,
                        SearchRequest.of(word).withPrefix(isPrefix)))
                .isEqualTo(correction == null ? Map.of() : Map.of(word, correction));
    }

    @Test
    void aMinorVariantKeepsAWordOfALongQuery() {
        SearchRequest request = SearchRequest.of("one two three four five six müller");

        assertThat(findCorrections(Analyzer.MULTILINGUAL, "one two three four five six mueller miller", request))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"'Zła płatnść, \"płatnść\"', platnsc, platnosc, 'zła platnosc płatnsc'", "Ёлкаа!, елкаа, елка, елка"})
    void embedsTheCorrectionInPlaceOfTheTypedCharacters(String query, String word, String correction, String tokens) {
        ReferenceQuery parsed = ReferenceQuery.parseQuery(
                SearchRequest.of(query).withPhrases(true),
                ReferenceAnalyzer.selectLatest(Analyzer.MULTILINGUAL),
                Map.of(word, correction));

        assertThat(String.join(" ", parsed.standardTokens())).isEqualTo(tokens);
    }

    private static Map<String, String> findCorrections(Analyzer analyzer, String text, SearchRequest request) {
        ReferenceCollection collection = new ReferenceCollection(analyzer);
        collection.applyWrite(1, WriteRequest.ofUpserts(List.of(new Document("a", text))));
        return collection.search(request.withTypos(true), 1).getCorrections();
    }
}
