package io.tidemark.benchmarks.replay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SizingRuleTest {
    @ParameterizedTest
    @CsvSource({"0, 1", "1000000, 2", "1000001, 3", "100000000, 200", "3000000000, 200", "6000000000, 400"})
    void followsTheDocumentedRule(long documentCount, long expectedPartitionCount) {
        assertThat(TidemarkEngine.computePartitionCount(documentCount, TidemarkEngine.DEFAULT_DOCUMENTS_PER_PARTITION))
                .isEqualTo(expectedPartitionCount);
    }
}
