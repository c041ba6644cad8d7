package io.tidemark.verifier.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Analyzer;
import io.tidemark.client.Highlight;
import io.tidemark.client.HighlightOptions;
import io.tidemark.client.SearchRequest;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HighlightCheckerTest {
    /** The code "W2 w11" is a token only before a group that starts with a digit. */
    @ParameterizedTest
    @CsvSource({
        "'x, W2 w11 3', 9, true",
        "'é, W2 w11 3', 9, true",
        "'x, W2 w11 3', 11, false",
        "'é, W2 w11, w2w11', 9, false"
    })
    void judgesAMatchInItsContext(String text, int matchEnd, boolean isValid) {
        ReferenceAnalyzer analyzer = ReferenceAnalyzer.selectLatest(Analyzer.MULTILINGUAL);
        HighlightChecker checker = new HighlightChecker(
                ReferenceQuery.parseQuery(SearchRequest.of("w2w11"), analyzer), analyzer, HighlightOptions.DEFAULT);
        Highlight snippet = new Highlight(text, 0, text.length(), List.of(new Highlight.Match(3, matchEnd)));

        assertThat(checker.findDefect(text, List.of(snippet)).isEmpty()).isEqualTo(isValid);
    }
}
