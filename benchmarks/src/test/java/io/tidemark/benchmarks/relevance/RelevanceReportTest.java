package io.tidemark.benchmarks.relevance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.benchmarks.relevance.RelevanceReport.Row;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RelevanceReportTest {
    @Test
    void failsForATrailingSetAndMarksATrailingLanguage() {
        Row equal = new Row(1, 0.9, 0.9, 0.1, 0.9);
        Row trailing = new Row(1, 0.9, 0.9, 0.1, 0.88);
        RelevanceReport report = new RelevanceReport(Map.of("xquad", equal, "xquad/vi", trailing), 1, List.of());

        assertThat(report.isPassed()).isTrue();
        assertThat(report.formatTable()).containsOnlyOnce("(miss)");
        assertThat(new RelevanceReport(Map.of("xquad", trailing), 1, List.of()).isPassed())
                .isFalse();
    }
}
