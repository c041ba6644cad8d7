package io.tidemark.benchmarks.relevance;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** nDCG@10 by group and ranker, and the outcome of the exact sample. */
public record RelevanceReport(Map<String, Row> ndcg, int checkedAnswerCount, List<String> violations) {
    private static final double MAX_DEFICIT = 0.01;

    public record Row(int queryCount, double lucene, double keyword, double vector, double hybrid) {
        static Row computeMean(List<Row> rows) {
            return new Row(
                    rows.size(),
                    computeMean(rows, Row::lucene),
                    computeMean(rows, Row::keyword),
                    computeMean(rows, Row::vector),
                    computeMean(rows, Row::hybrid));
        }

        private static double computeMean(List<Row> rows, ToDoubleFunction<Row> column) {
            return rows.stream().mapToDouble(column).average().orElse(0);
        }

        boolean trailsLucene() {
            return Math.min(keyword, hybrid) < lucene - MAX_DEFICIT;
        }
    }

    /**
     * Returns whether every exact answer was right and no keyword or hybrid figure of a whole set trails Lucene by over 0.01.
     * A part of a set, such as {@code xquad/de}, is only marked in the table.
     */
    @JsonProperty
    public boolean isPassed() {
        return violations.isEmpty()
                && ndcg.entrySet().stream()
                        .noneMatch(group -> !group.getKey().contains("/")
                                && group.getValue().trailsLucene());
    }

    public String formatTable() {
        StringBuilder table = new StringBuilder(
                "| Set | Queries | Lucene BM25 | Keyword | Vector | Hybrid |\n|---|---:|---:|---:|---:|---:|\n");
        ndcg.forEach((group, row) -> table.append(String.format(
                Locale.ROOT,
                "| %s | %,d | %.4f | %.4f | %.4f | %.4f%s |\n",
                group,
                row.queryCount(),
                row.lucene(),
                row.keyword(),
                row.vector(),
                row.hybrid(),
                row.trailsLucene() ? " (miss)" : "")));
        return table + "\n" + violations.size() + " violations in " + checkedAnswerCount + " exact answers";
    }
}
