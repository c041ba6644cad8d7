package io.tidemark.index.keyword;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Statistics;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeadHeapTest {
    private static final int ROW_COUNT = 1_000;

    /** Two occurrences at the highest weight saturate a frequency. The search derives the head's postings. */
    @ParameterizedTest
    @ValueSource(ints = {1, Limits.MAX_TEXT_FIELD_WEIGHT})
    void estimateCoversAHeadWhoseRowsRepeatFewTerms(int weight) {
        String words =
                IntStream.range(0, 500).mapToObj(index -> "w" + index + " ").collect(Collectors.joining());
        ByteString text =
                TextFields.encodeFields(List.of(FieldViewLifetimeTest.createField(0, weight, words.repeat(2))));
        List<Version> versions = IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> new Version(1, ByteString.copyFromUtf8("t-" + row), "", 0, 1, Long.MAX_VALUE))
                .toList();
        long initialBytes = LiveHeap.measureBytes();
        Source<KeywordIndex> head = KeywordSources.createHead(versions, _ -> text);
        Statistics statistics = KeywordSearch.computeStatistics(
                List.of(new PartitionSources<>(List.of(head))), 1, 1, List.of(ByteString.copyFromUtf8("w7")), 0b1);
        long addedBytes = LiveHeap.measureBytes() - initialBytes;
        assertThat(statistics.getTotalLength()).isEqualTo(1_000L * weight * ROW_COUNT);
        long estimatedBytes = ((HeadIndex) head.index()).estimateHeapBytes();
        assertThat(addedBytes).isBetween(estimatedBytes / 2, estimatedBytes * 3 / 2);
    }
}
