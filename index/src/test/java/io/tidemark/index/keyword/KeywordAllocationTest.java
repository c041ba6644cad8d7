package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.KeywordSearchTest.generateTokens;
import static io.tidemark.index.keyword.NaiveScorer.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.io.ProtectedRead;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Bounds the bytes that a query allocates outside SIMD kernels, which allocate until they are compiled. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KeywordAllocationTest {
    private static final long COLLECTION_ID = 2;
    private static final long SNAPSHOT_TS = 500;
    private static final int VOCABULARY_SIZE = 500;
    private static final int PARTITION_COUNT = 20;

    private final List<PartitionSources<KeywordIndex>> partitions = new ArrayList<>();

    @BeforeAll
    void createPartitions() throws IOException {
        Random random = new Random(1);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            List<Version> versions = KeywordSearchTest.generateVersions(random, 10_000 * partition, VOCABULARY_SIZE);
            Source<KeywordIndex> head =
                    KeywordSources.createHead(versions.stream().limit(1200).toList());
            Source<KeywordIndex> source =
                    partition % 3 == 0 ? head : KeywordSources.writeSegment(List.of(head), _ -> true);
            partitions.add(new PartitionSources<>(List.of(source), () -> {}));
        }
    }

    @Test
    void boundsTheFixedAllocationOfASearch() {
        KeywordRequest request = createRequest(100, List.of("absent")).build();

        long byteCount = measureAllocatedBytes(() -> {
            var _ = KeywordSearch.searchHits(partitions, COLLECTION_ID, SNAPSHOT_TS, request);
        });

        assertThat(byteCount).isBetween(1L, 24_000L);
    }

    @Test
    void boundsTheAllocationForEachTermAndBlock() {
        List<ByteString> terms = createRequest(100, generateTokens(new Random(2), 100, VOCABULARY_SIZE))
                .getTermsList();

        long byteCount = measureAllocatedBytes(() -> {
            TermLookup lookup = new TermLookup(partitions, COLLECTION_ID, SNAPSHOT_TS, TextFields.ALL_FIELDS);
            var _ = lookup.addTerms(terms);
            try (var _ = ProtectedRead.beginRenewableRead();
                    PostingsBudget budget = new PostingsBudget()) {
                lookup.findTerms(/* countsDocuments= */ false, budget);
            }
        });

        assertThat(byteCount / terms.size() / PARTITION_COUNT).isBetween(1L, 160L);
    }

    /** The first run loads classes, and fills the thread's buffers and the snapshot's caches. */
    private static long measureAllocatedBytes(Runnable task) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        task.run();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        task.run();
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
