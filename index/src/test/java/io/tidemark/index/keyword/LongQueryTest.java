package io.tidemark.index.keyword;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.spi.PartitionSources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query with the most terms, on segments that each have nearly all of them. All of their postings take about 100 MB. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LongQueryTest {
    private static final int SEGMENT_COUNT = 100;
    private static final int MIN_MEASURED_CHECK = 64;
    private static final List<String> WORDS = IntStream.range(0, Limits.MAX_QUERY_TOKEN_COUNT)
            .mapToObj(index -> "w" + index)
            .toList();

    private final List<Version> versions = new ArrayList<>();
    private final List<PartitionSources<KeywordIndex>> partitions = new ArrayList<>();

    @BeforeAll
    void writeSegments() throws IOException {
        Random random = new Random(1);
        for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
            int start = versions.size();
            for (int row = 0; row < 3; row++) {
                String text = random.ints(random.nextInt(3_000, 9_000), 0, WORDS.size())
                        .mapToObj(WORDS::get)
                        .collect(Collectors.joining(" "));
                versions.add(new Version(
                        1,
                        ByteString.copyFromUtf8("t-" + versions.size()),
                        text,
                        random.nextInt(100),
                        1,
                        Long.MAX_VALUE));
            }
            partitions.add(new PartitionSources<>(List.of(KeywordSources.writeSegment(
                    List.of(KeywordSources.createHead(
                            versions.subList(start, versions.size()), LongQueryTest::encodeField)),
                    _ -> true))));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"plain", "count", "sort"})
    void holdsAFixedAmountOfHeap(String kind) {
        KeywordRequest.Builder request =
                NaiveScorer.createRequest(versions.size(), WORDS).setReturnsMatchCount(kind.equals("count"));
        Hits ranked = KeywordSearch.searchHits(partitions, 1, 1, request.build());
        if (kind.equals("sort")) {
            request.getSortBuilder().setField("absent");
        }
        long initialBytes = LiveHeap.measureBytes();
        LongSummaryStatistics addedBytes = new LongSummaryStatistics();
        AtomicInteger checkCount = new AtomicInteger();
        BooleanSupplier isAbandoned = () -> {
            int check = checkCount.incrementAndGet();
            // A few measurements for each doubling of the count reach every phase.
            if (check >= MIN_MEASURED_CHECK && check % (Integer.highestOneBit(check) / 2) == 0) {
                addedBytes.accept(LiveHeap.measureBytes() - initialBytes);
            }
            return false;
        };
        Hits hits = KeywordSearch.searchHits(partitions, 1, 1, request.build(), isAbandoned, _ -> {});
        assertThat(addedBytes.getMax()).isBetween(1L << 20, 32L << 20);
        assertThat(hits.getScoresList())
                .hasSize(versions.size())
                .containsExactlyInAnyOrderElementsOf(ranked.getScoresList());
    }

    private static ByteString encodeField(String text) {
        return TextFields.encodeFields(List.of(FieldViewLifetimeTest.createField(0, 1, text)));
    }

    @ParameterizedTest
    @ValueSource(ints = {TextFields.ALL_FIELDS, 0b1})
    void equalsNaiveScorer(int fieldMask) {
        new NaiveScorer(versions)
                .assertSearchIsExact(
                        partitions, 1, 1, NaiveScorer.createRequest(200, WORDS).setTextFieldMask(fieldMask));
    }
}
