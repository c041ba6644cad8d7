package io.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.index.io.ResidentMemory;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the answers under eviction with those of a wholly resident segment, and counts the bytes that they verify. */
class EvictionTest extends OpenSegmentFixture {
    private static final int THREAD_COUNT = 4;

    @Test
    void repeatedSearchChecksumsNoByte() throws IOException {
        try (PartitionIndex index = openIndex()) {
            List<Object> expected = runAllQueries(index);
            // The second run of a filter can choose another plan.
            assertThat(runAllQueries(index)).isEqualTo(expected);
            long checksummedBytes = ResidentMemory.getChecksummedBytes();
            for (int query = 0; query < QUERY_COUNT - 1; query++) {
                assertThat(runQuery(index, query)).isEqualTo(expected.get(query));
            }
            assertThat(ResidentMemory.getChecksummedBytes()).isPositive().isEqualTo(checksummedBytes);
        }
    }

    @Test
    void onlyUsedBlocksAreResidentUntilTheFilesClose() throws IOException {
        evictAllBlocks();
        long indexBytes = segment.getFilesList().stream()
                .filter(file -> !file.getExtension().equals("text"))
                .mapToLong(file -> file.getSizeBytes())
                .sum();
        // No file fits.
        ResidentMemory.setBudgetBytes(segment.getFilesList().stream()
                .mapToLong(file -> file.getSizeBytes())
                .min()
                .orElseThrow());
        long loadedBytes = ResidentMemory.getLoadedBytes();
        try (PartitionIndex index = openIndex()) {
            removeBudget();
            assertThat(ResidentMemory.getLoadedBytes() - loadedBytes).isLessThan(indexBytes / 3);
            assertThat(runAllQueries(index)).hasSize(QUERY_COUNT);
            assertThat(ResidentMemory.getResidentBytes()).isGreaterThan(indexBytes / 2);
        }
        assertThat(ResidentMemory.getResidentBytes()).isZero();
    }

    @Test
    void firstSearchesOfAPreloadedSegmentReadNoFile() throws IOException {
        try (PartitionIndex index = openIndex()) {
            long checksummedBytes = ResidentMemory.getChecksummedBytes();
            assertThat(runAllQueries(index)).hasSize(QUERY_COUNT);
            assertThat(ResidentMemory.getChecksummedBytes()).isEqualTo(checksummedBytes);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 64 << 10, 256 << 10})
    void concurrentSearchesAndMergesAreExact(long budgetBytes) throws Exception {
        try (PartitionIndex index = openIndex();
                Segment input = Segment.openSegment(directory, segment, COMPONENTS);
                ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Object> expected = runAllQueries(index);
            Object expectedFiles = writeRun("expected", input);
            long evictedBytes = ResidentMemory.getEvictedBytes();
            ResidentMemory.setBudgetBytes(budgetBytes);
            List<Future<?>> searches = new ArrayList<>();
            for (int seed = 0; seed < THREAD_COUNT; seed++) {
                IntStream queries = new Random(seed).ints(SEED_COUNT, 0, QUERY_COUNT);
                searches.add(executor.submit(() -> queries.forEach(query -> assertThat(runQuery(index, query))
                        .withFailMessage("Query %d is wrong", query)
                        .isEqualTo(expected.get(query)))));
            }
            assertThat(writeRun("actual", input)).isEqualTo(expectedFiles);
            for (Future<?> search : searches) {
                search.get();
            }
            ResidentMemory.enforceBudget();
            assertThat(ResidentMemory.getResidentBytes()).isLessThanOrEqualTo(budgetBytes);
            assertThat(ResidentMemory.getEvictedBytes()).isGreaterThan(evictedBytes);
        }
    }

    /** Returns the sizes and checksums of the output. */
    private Object writeRun(String name, Segment input) throws IOException {
        return writer.writeRun(name, List.of(input), 0, Retention.KEEP_ALL)
                .getFirst()
                .getFilesList();
    }
}
