package io.tidemark.broker.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions.Match;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryParserCostTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    @Test
    void longCompoundTakesLinearTime() {
        long startNanos = THREADS.getCurrentThreadCpuTime();

        ParsedQuery query = parseQuery("abcde-".repeat(43_000), List.of());

        assertThat(query.conditions().getRequiredClausesList()).hasSize(2);
        assertThat(query.listCorrectableWords().words()).hasSize(1);
        assertThat(THREADS.getCurrentThreadCpuTime() - startNanos).isLessThan(TimeUnit.SECONDS.toNanos(10));
    }

    @Test
    void memoryOfAWordsOccurrenceDoesNotGrowWithItsSynonyms() {
        assertThat(measureAllocation(32)).isLessThan(measureAllocation(2) * 3 / 2);
    }

    @Test
    void interruptEndsTheParse() {
        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(() -> parseQuery("a b", List.of())).hasMessageContaining("interrupted");
        } finally {
            var _ = Thread.interrupted();
        }
    }

    private static long measureAllocation(int groupSize) {
        List<String> group = IntStream.range(0, groupSize)
                .mapToObj(index -> "a".repeat(index + 1))
                .toList();
        long minBytes = Long.MAX_VALUE;
        for (int run = 0; run < 5; run++) {
            long startBytes = THREADS.getCurrentThreadAllocatedBytes();
            ParsedQuery query = parseQuery("a ".repeat(50_000), List.of(group));
            minBytes = Math.min(minBytes, THREADS.getCurrentThreadAllocatedBytes() - startBytes);
            assertThat(query.conditions().getRequiredClauses(0).getTermIndexesCount())
                    .isEqualTo(groupSize);
        }
        return minBytes;
    }

    private static ParsedQuery parseQuery(String text, List<List<String>> synonyms) {
        return QueryParser.parseQuery(
                ByteString.copyFromUtf8(text),
                new QuerySyntax(Match.ALL, false, false, false, true, synonyms),
                AnalyzerKind.MULTILINGUAL);
    }
}
