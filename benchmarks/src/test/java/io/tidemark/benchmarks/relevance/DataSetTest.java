package io.tidemark.benchmarks.relevance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DataSetTest {
    private static final DataSet.Query QUERY = new DataSet.Query("q", "text");

    @Test
    void discountsByRankAndNormalizesByIdealRanking() {
        DataSet dataSet = new DataSet("set", List.of(), List.of(QUERY), Map.of("q", Set.of("a", "b")));
        assertThat(dataSet.computeNdcg(QUERY, List.of("x", "y", "a"))).isCloseTo(0.5 / 1.63093, within(1e-5));
    }

    @Test
    void ignoresOwnReportInHadoopBugs() {
        DataSet dataSet = new DataSet("hadoop-bugs", List.of(), List.of(QUERY), Map.of("q", Set.of("a")));
        assertThat(dataSet.computeNdcg(QUERY, List.of("q", "a"))).isEqualTo(1);
    }
}
