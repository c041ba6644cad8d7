package io.tidemark.broker.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.TextConditions.Match;
import io.tidemark.api.proto.TextConditions.Phrase;
import io.tidemark.testsupport.HashCollisions;
import io.tidemark.text.Analyzer;
import io.tidemark.text.PhraseMatcher;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryParserTest {
    private static final QuerySyntax FULL = new QuerySyntax(Match.ANY, true, true, true);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a "b c" d          | a b c d | b c |      | d
            “B c” -d.e -"f g"  | b c     | b c | d e,f g |
            a "b c             | a b c   | b c |      |
            a-b "" - -! ba!    | a b ba ab |   |      | ba
            -a"b c"-d          | b c d   | b c | a    | d
            "a -b" "a  -b"     | a b     | a b |      |
            `a `               | a       |     |      |
            a\u3000-東京都      | a       |     | 東 京 都 |
            a －b \u200F-c      | a       |     | b,c  |
            \u200F-\u200E"b c"  |         |     | b c  |
            -a                 |         |     | a    |
            """)
    void splitsPhrasesExclusionsAndThePrefix(
            String text, String terms, String required, String excluded, String prefix) {
        ParsedQuery query = parseQuery(text, FULL);
        TextConditions conditions = getConditions(query);

        assertThat(joinTokens(query.terms())).isEqualTo(Objects.toString(terms, ""));
        assertThat(joinPhrases(conditions.getRequiredPhrasesList())).isEqualTo(Objects.toString(required, ""));
        assertThat(joinPhrases(conditions.getExcludedPhrasesList())).isEqualTo(Objects.toString(excluded, ""));
        assertThat(conditions.getPrefix().toStringUtf8()).isEqualTo(Objects.toString(prefix, ""));
    }

    @Test
    void embedsNothingOfAQueryWithoutTerms() {
        assertThat(parseQuery("™", QuerySyntax.PLAIN).embeddedText()).isEmpty();
        assertThat(parseQuery("™ -a", FULL).embeddedText()).isEmpty();
    }

    @Test
    void eachOperatorIsOptIn() {
        String text = "\"a b\" -\"c d\"";

        assertThat(parseQuery(text, QuerySyntax.PLAIN).conditions()).isNull();
        assertThat(joinTokens(parseQuery(text, new QuerySyntax(Match.ANY, false, true, false))
                        .terms()))
                .isEqualTo("a b d");
        assertThat(joinPhrases(getConditions(parseQuery(text, new QuerySyntax(Match.ANY, true, false, false)))
                        .getRequiredPhrasesList()))
                .isEqualTo("a b,c d");
    }

    @Test
    void stemsEverythingButThePrefix() {
        ParsedQuery query =
                parseQuery("ponies pony \"runs fast\" -jumping running", FULL).applyAnalyzer(AnalyzerKind.ENGLISH);
        TextConditions conditions = getConditions(query);

        assertThat(joinTokens(query.terms())).isEqualTo("poni run fast");
        assertThat(joinPhrases(conditions.getRequiredPhrasesList())).isEqualTo("run fast");
        assertThat(joinPhrases(conditions.getExcludedPhrasesList())).isEqualTo("jump");
        assertThat(conditions.getPrefix().toStringUtf8()).isEqualTo("running");
        assertThat(conditions.getPrefixClause().getTermIndexesList()).containsExactly(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Wi-Fi café "a"      | wi fi cafe a café wifi | wi wifi,fi wifi,cafe café,a
            a b c d Wi-Fi café  | a b c d wi fi cafe wifi | a,b,c,d,wi wifi,fi wifi
            a -b-c 東京 a        | a 東京                  | a,東京
            배송을 회의 앱에서 a     | 배송 송을 회의 앱에 에서 a | 배송,송을 배송,회의,앱에,에서
            서울에서 SIM을 을 a    | 서울 울에 에서 sim 을 a   | 서울,울에 서울,에서 서울,sim,을 sim,을
            배송이력 a           | 배송 송이 이력 a          | 배송,송이,이력
            """)
    void requiresEachWordOrOneOfItsVariants(String text, String terms, String clauses) {
        ParsedQuery query = parseQuery(text, new QuerySyntax(Match.ALL, true, true, true));

        assertThat(joinTokens(query.terms())).isEqualTo(terms);
        assertThat(getConditions(query).getRequiredClausesList())
                .map(clause -> joinTokens(clause.getTermIndexesList().stream()
                        .map(query.terms()::get)
                        .toList()))
                .containsExactly(clauses.split(",", -1));
    }

    @Test
    void limitsDistinctWordsAndDropsExcessVariants() {
        List<String> words = IntStream.range(0, Limits.MAX_QUERY_TOKEN_COUNT)
                .mapToObj(index -> "w" + index)
                .toList();
        String text = String.join(".", words) + " " + String.join(".", words.reversed());

        assertThat(parseQuery(text, FULL).terms()).hasSize(2 * Limits.MAX_QUERY_TOKEN_COUNT);
        assertThatThrownBy(() -> parseQuery(text + " -other", FULL))
                .hasMessageContaining(Limits.MAX_QUERY_TOKEN_COUNT + " distinct tokens");
    }

    @Test
    void appliesTheLimitUnderTheCollectionsAnalyzer() {
        String text = IntStream.range(0, Limits.MAX_QUERY_TOKEN_COUNT)
                .mapToObj(index -> "가" + Character.toString('각' + index) + "가")
                .collect(Collectors.joining(" "));
        ParsedQuery query = ParsedQuery.deferParsing(ByteString.copyFromUtf8(text), QuerySyntax.PLAIN);

        assertThat(query.applyAnalyzer(AnalyzerKind.ENGLISH).terms()).hasSize(Limits.MAX_QUERY_TOKEN_COUNT);
        assertThatThrownBy(() -> query.applyAnalyzer(AnalyzerKind.MULTILINGUAL))
                .hasMessageContaining("distinct tokens");
    }

    @Test
    void collidingTokensCostNoMoreThanOthers() throws Throwable {
        HashCollisions.assertSimilarCost(13, words -> {
            // "an" and "c0" have equal hash codes, which case folding keeps.
            String text = ('"' + String.join("\" \"", words) + '"')
                    .replace("Aa", "an")
                    .replace("BB", "c0");
            ParsedQuery query = parseQuery(text, FULL);

            assertThat(query.terms()).hasSameSizeAs(words);
            assertThat(new PhraseMatcher(getConditions(query)).matchesText(query.text()))
                    .isTrue();
        });
    }

    @Test
    void everyTextIsAQueryWithConsistentParts() {
        List<String> parts =
                List.of("\"", "“", "”", "-", " ", "\u00A0", "a", "runs", "東", "京", "😀", "\u0301", "½", "\0");
        Random random = new Random(1);
        for (int round = 0; round < 50_000; round++) {
            String text = random.ints(random.nextInt(12), 0, parts.size())
                    .mapToObj(parts::get)
                    .collect(Collectors.joining());
            QuerySyntax syntax =
                    new QuerySyntax(Match.ALL, random.nextBoolean(), random.nextBoolean(), random.nextBoolean());
            AnalyzerKind analyzer = AnalyzerKind.forNumber(random.nextInt(2));
            ParsedQuery query = parseQuery(text, syntax).applyAnalyzer(analyzer);

            assertThat(query.terms())
                    .as(text)
                    .isEqualTo(Analyzer.listTokens(analyzer, query.embeddedText()).stream()
                            .distinct()
                            .toList());
            assertThat(getConditions(query).getRequiredPhrasesList())
                    .allMatch(phrase -> phrase.getTokensCount() > 0
                            && phrase.getTokensList().stream().allMatch(unit -> isInTerms(unit, query.terms())));
            if (query.hasPrefix()) {
                assertThat(query.terms()
                                .get(getConditions(query).getPrefixClause().getTermIndexes(0)))
                        .isEqualTo(Analyzer.stemToken(
                                analyzer, getConditions(query).getPrefix()));
            }
        }
    }

    /** A phrase has single Han characters where the terms have their pairs. */
    private static boolean isInTerms(ByteString unit, List<ByteString> terms) {
        return unit.toStringUtf8().matches("[東京\u0301]")
                ? terms.stream().anyMatch(term -> term.startsWith(unit) || term.endsWith(unit))
                : terms.contains(unit);
    }

    private static ParsedQuery parseQuery(String text, QuerySyntax syntax) {
        return QueryParser.parseQuery(ByteString.copyFromUtf8(text), syntax, AnalyzerKind.MULTILINGUAL);
    }

    private static TextConditions getConditions(ParsedQuery query) {
        return Objects.requireNonNullElse(query.conditions(), TextConditions.getDefaultInstance());
    }

    private static String joinPhrases(List<Phrase> phrases) {
        return phrases.stream()
                .map(phrase -> joinTokens(phrase.getTokensList()))
                .collect(Collectors.joining(","));
    }

    private static String joinTokens(List<ByteString> tokens) {
        return tokens.stream().map(ByteString::toStringUtf8).collect(Collectors.joining(" "));
    }
}
