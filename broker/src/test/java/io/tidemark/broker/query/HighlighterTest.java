package io.tidemark.broker.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.TextConditions.Match;
import io.tidemark.query.Deadline;
import io.tidemark.text.Analyzer;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class HighlighterTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            refund   | 😀 Refunds for <b>CAFÉ</b>                   | 😀 [Refunds] for
            the caf  | 😀 Refunds for <b>CAFÉ</b>                   | for <b>[CAFÉ]</b>
            東京都    | 私は東京都に住む                              | 私は[東京都]に住む
            red fox  | red one two three four five the red fox ran | [red] one two three~five the [red] [fox] ran
            東京 退款 | 東京あいうえおかきくけこさしすせそたち退款です | [東京]あいうえおかきくけこさしすせそたち~[退款]です
            a        | abcdefghijklmnopqrstuvwxyz                  | [abcdefghijklmnopqrst]
            """)
    void marksMatchesInCodePoints(String query, String text, String expected) {
        List<Snippet> snippets = listSnippets(query, text, Statistics.getDefaultInstance(), 2, 20);

        assertThat(snippets.stream().map(HighlighterTest::markMatches).collect(Collectors.joining("~")))
                .isEqualTo(expected);
    }

    @Test
    void showsAWordInsideAMatchThatIsLongerThanASnippet() {
        ByteString url = ByteString.copyFromUtf8("example.com/help/articles/billing/refund");
        ParsedQuery query = QueryParser.parseQuery(url, QuerySyntax.PLAIN, AnalyzerKind.MULTILINGUAL);

        assertThat(new Highlighter(query, Statistics.getDefaultInstance(), new HighlightOptions(3, 20))
                        .listSnippets(url, createDeadline(600_000)))
                .map(HighlighterTest::markMatches)
                .anyMatch(snippet -> snippet.contains("refund]"));
    }

    @Test
    void prefersARareTermToSeveralCommonOnes() {
        Statistics statistics = Statistics.newBuilder()
                .setDocumentCount(100)
                .addAllDocumentFrequencies(List.of(90L, 90L, 1L))
                .build();

        assertThat(listSnippets("the of kettle", "the of one two three kettle", statistics, 1, 10))
                .map(HighlighterTest::markMatches)
                .containsExactly("[kettle]");
    }

    @Test
    void snippetsAreDisjointBoundedSubstringsWithMatches() {
        List<String> parts = List.of(" ", " ", "\n", "a", "b", "runs", "東", "京", "😀", "\u0301", "½", "ﷺ", "\u00AD");
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            String text = generateText(random, parts, 80);
            String query = generateText(random, parts, 10) + " ";
            int maxCount = 1 + random.nextInt(5);
            int maxLength = 10 + random.nextInt(20);
            List<Snippet> snippets = listSnippets(query, text, Statistics.getDefaultInstance(), maxCount, maxLength);

            assertThat(snippets.size()).isLessThanOrEqualTo(maxCount);
            assertThat(snippets.isEmpty()).isEqualTo(Collections.disjoint(listTokens(text), listTokens(query)));
            int previousEnd = 0;
            for (Snippet snippet : snippets) {
                assertThat(snippet.start()).isGreaterThanOrEqualTo(previousEnd);
                assertThat(snippet.end() - snippet.start()).isBetween(1, maxLength);
                assertThat(snippet.text())
                        .isEqualTo(text.substring(
                                text.offsetByCodePoints(0, snippet.start()),
                                text.offsetByCodePoints(0, snippet.end())));
                assertThat(snippet.matchOffsets().asList())
                        .isNotEmpty()
                        .isSorted()
                        .allMatch(offset -> offset >= snippet.start() && offset <= snippet.end());
                previousEnd = snippet.end();
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = "UNRECOGNIZED", mode = EnumSource.Mode.EXCLUDE)
    void chunksGiveTheSnippetsOfTheWholeText(AnalyzerKind analyzer) {
        List<String> parts = List.of(
                " ", " ", "\n", "\n", "\r\n", "a", "C", "runs", "don", "'t", "12", "3456", "DE89", ".", "-", "::", "#",
                "(", "–", "東", "京", "ค", "😀", "\u0301", "é", "½", "ﷺ", "\u00AD", "\u200B", "ᵀ");
        Random random = new Random(2);
        for (int round = 0; round < 4_000; round++) {
            List<String> usedParts = parts.stream()
                    .filter(part -> part.isBlank() || random.nextInt(4) == 0)
                    .toList();
            ByteString text = ByteString.copyFromUtf8(generateText(random, usedParts, 600));
            ParsedQuery query = QueryParser.parseQuery(
                    ByteString.copyFromUtf8(generateText(random, usedParts, 6)),
                    new QuerySyntax(Match.ANY, false, false, random.nextBoolean()),
                    analyzer);
            List<ByteString> tokens = Analyzer.listTokens(analyzer, text);
            Statistics.Builder statistics = Statistics.newBuilder().setDocumentCount(100);
            query.terms()
                    .forEach(term ->
                            statistics.addDocumentFrequencies(random.nextInt(tokens.contains(term) ? 1 : 0, 3)));
            Highlighter highlighter = new Highlighter(
                    query, statistics.build(), new HighlightOptions(random.nextInt(1, 4), random.nextInt(10, 30)));

            assertThat(highlighter.listSnippets(text, random.nextInt(1, 100), createDeadline(600_000)))
                    .as("round %d", round)
                    .isEqualTo(highlighter.listSnippets(text, text.size(), createDeadline(600_000)));
        }
    }

    /** Allocation measures the work independently of the CPU. */
    @Test
    void analysisEndsOnceLaterTextCannotChangeTheSnippets() {
        ByteString text = ByteString.copyFromUtf8(
                "It doesn’t work:\n" + "WARN a timeout ended the payment of this order in the shop\n".repeat(17_000));
        Highlighter highlighter = new Highlighter(
                QueryParser.parseQuery(
                        ByteString.copyFromUtf8("timeout"), QuerySyntax.PLAIN, AnalyzerKind.MULTILINGUAL),
                Statistics.getDefaultInstance(),
                new HighlightOptions(3, 160));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        assertThat(highlighter.listSnippets(text, createDeadline(600_000))).hasSize(3);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        assertThat(highlighter.listSnippets(text, createDeadline(600_000))).hasSize(3);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(text.size());
    }

    private static String generateText(Random random, List<String> parts, int maxPartCount) {
        return random.ints(random.nextInt(maxPartCount), 0, parts.size())
                .mapToObj(parts::get)
                .collect(Collectors.joining());
    }

    private static List<ByteString> listTokens(String text) {
        return Analyzer.listTokens(AnalyzerKind.ENGLISH, ByteString.copyFromUtf8(text));
    }

    @Test
    void analysisOfOneTextEndsAtTheDeadline() {
        ParsedQuery query = ParsedQuery.deferParsing(ByteString.copyFromUtf8("refund"), QuerySyntax.PLAIN)
                .applyAnalyzer(AnalyzerKind.MULTILINGUAL);
        Statistics statistics = Statistics.newBuilder()
                .setDocumentCount(1)
                .setTotalLength(1)
                .addDocumentFrequencies(1)
                .build();
        ByteString text = ByteString.copyFromUtf8("refund ".repeat(2_000));

        assertThatThrownBy(() -> new Highlighter(query, statistics, new HighlightOptions(3, 160))
                        .listSnippets(text, createDeadline(0)))
                .hasMessageContaining("did not finish");
        assertThatThrownBy(() -> new KeywordExplainer(query, statistics).explainScore(text, createDeadline(0)))
                .hasMessageContaining("did not finish");
    }

    /** Measures CPU time, which the machine's other load cannot shorten. */
    @Test
    void normalizationOfOneTextEndsAtTheDeadline() {
        ParsedQuery query = ParsedQuery.deferParsing(ByteString.copyFromUtf8("refund"), QuerySyntax.PLAIN)
                .applyAnalyzer(AnalyzerKind.MULTILINGUAL);
        Highlighter highlighter = new Highlighter(query, Statistics.getDefaultInstance(), new HighlightOptions(3, 160));
        // Loads the Unicode tables before the measurement.
        assertThat(highlighter.listSnippets(ByteString.copyFromUtf8("refund \uFDFA"), createDeadline(600_000)))
                .hasSize(1);
        ByteString text = ByteString.copyFromUtf8("refund " + "\uFDFA".repeat(349_000));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        // The first run may include class loading and interpreted code.
        long[] cpuNanos = new long[5];
        for (int runIndex = 0; runIndex < cpuNanos.length; runIndex++) {
            long startNanos = threads.getCurrentThreadCpuTime();
            Throwable failure = catchThrowable(() -> highlighter.listSnippets(text, createDeadline(5)));
            cpuNanos[runIndex] = threads.getCurrentThreadCpuTime() - startNanos;
            assertThat(failure).hasMessageContaining("did not finish");
        }

        assertThat(Duration.ofNanos((long) Quantiles.median().compute(cpuNanos)))
                .as("the median CPU time with a timeout_ms of 5")
                .isLessThan(Duration.ofMillis(20));
    }

    private static AnalysisDeadline createDeadline(int timeoutMs) {
        return new AnalysisDeadline(Deadline.startNow(timeoutMs));
    }

    private static List<Snippet> listSnippets(String query, String text, Statistics statistics, int count, int length) {
        ParsedQuery parsed = QueryParser.parseQuery(
                ByteString.copyFromUtf8(query), new QuerySyntax(Match.ANY, false, false, true), AnalyzerKind.ENGLISH);
        return new Highlighter(parsed, statistics, new HighlightOptions(count, length))
                .listSnippets(ByteString.copyFromUtf8(text), createDeadline(600_000));
    }

    private static String markMatches(Snippet snippet) {
        StringBuilder marked = new StringBuilder(snippet.text());
        for (int index = snippet.matchOffsets().length() - 1; index >= 0; index--) {
            int offset = snippet.matchOffsets().get(index) - snippet.start();
            marked.insert(snippet.text().offsetByCodePoints(0, offset), index % 2 == 0 ? '[' : ']');
        }
        return marked.toString();
    }
}
