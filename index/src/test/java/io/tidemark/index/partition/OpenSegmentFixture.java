package io.tidemark.index.partition;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.io.ResidentMemory;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.keyword.KeywordSearch;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.index.vector.VectorComponent;
import io.tidemark.index.vector.VectorQuery;
import io.tidemark.index.vector.VectorSearch;
import io.tidemark.text.Analyzer;
import io.tidemark.text.Embedding;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** One segment with all components, and queries that together read nearly all of it. */
abstract class OpenSegmentFixture {
    static final List<IndexComponent<?>> COMPONENTS =
            List.of(KeywordComponent.INSTANCE, VectorComponent.INSTANCE, StoredTextComponent.INSTANCE);
    static final int SEED_COUNT = Integer.getInteger("tidemark.seedCount", 100);
    static final int LAST_TS = 3000;
    static final int QUERY_COUNT = 41;
    static final int WORD_COUNT = 100;
    static final ByteString TARGET_ID = ByteString.copyFromUtf8("target-id");
    static final ByteString TARGET_TEXT = ByteString.copyFromUtf8("IBAN7Q4ZK81XW93MJ5VT");

    @TempDir
    Path directory;

    SegmentWriter writer;
    SegmentInfo segment;

    private final long originalBudgetBytes = ResidentMemory.getBudgetBytes();

    @BeforeEach
    void removeBudget() {
        ResidentMemory.setBudgetBytes(1L << 40);
    }

    @AfterEach
    void restoreBudget() {
        ResidentMemory.setBudgetBytes(originalBudgetBytes);
    }

    @BeforeEach
    void writeSegment() throws IOException {
        Random random = new Random(1);
        List<Mutation> mutations = new ArrayList<>();
        for (int commitTs = 1; commitTs < LAST_TS; commitTs++) {
            String text = random.ints(random.nextInt(1, 30), 1, WORD_COUNT)
                    .mapToObj(bound -> "w" + random.nextInt(bound))
                    .collect(Collectors.joining(" "));
            Operation upsert = RandomData.createUpsert(random, commitTs, 1, "d" + random.nextInt(10_000))
                    .operation();
            mutations.add(new Mutation(
                    commitTs,
                    1,
                    upsert.toBuilder()
                            .setText(ByteString.copyFromUtf8(text))
                            .setVersion(commitTs)
                            .build()));
        }
        mutations.add(new Mutation(
                LAST_TS,
                1,
                Operation.newBuilder().setId(TARGET_ID).setText(TARGET_TEXT).build()));
        writer = new SegmentWriter(directory, COMPONENTS);
        segment = writer.flushMutations("s", mutations, 0, LAST_TS, Retention.KEEP_ALL)
                .getFirst();
    }

    PartitionIndex openIndex() throws IOException {
        PartitionIndex index = new PartitionIndex(
                directory,
                directory.resolve("runs"),
                new PartitionOptions(COMPONENTS, () -> Retention.KEEP_ALL, Runnable::run, Runnable::run, 16));
        index.installManifest(PartitionManifest.newBuilder()
                .setFlushedTs(LAST_TS)
                .addSegments(segment)
                .build());
        return index;
    }

    static Object runQuery(PartitionIndex index, int query) {
        long snapshotTs = query % 3 == 0 ? LAST_TS / 2 : LAST_TS;
        try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
            return runQuery(snapshot, snapshotTs, query);
        }
    }

    /** The last query is a scan. The others alternate between the lanes, and together have every word. */
    static Object runQuery(PartitionSnapshot snapshot, long snapshotTs, int query) {
        Random random = new Random(query * 0x9E3779B97F4A7C15L);
        ByteString text = ByteString.copyFromUtf8(IntStream.range(0, 5)
                .mapToObj(word -> "w" + (query / 2 * 5 + word))
                .collect(Collectors.joining(" ")));
        KeywordRequest.Builder keyword = KeywordRequest.newBuilder()
                .addAllTerms(Analyzer.listDistinctTokens(text))
                .setHitCount(500);
        VectorRequest.Builder vector = VectorRequest.newBuilder()
                .setVector(ByteString.copyFrom(Embedding.embedText(text)))
                .setHitCount(50)
                .setCollectionPartitionCount(1);
        if (random.nextBoolean()) {
            keyword.setFilter(RandomData.createFilter(random, 2));
            vector.setFilter(keyword.getFilter());
        }
        if (query == QUERY_COUNT - 1) {
            return snapshot.scanDocuments(
                    1, ScanRequest.newBuilder().setMaxDocumentCount(LAST_TS).build());
        }
        return query % 2 == 0
                ? KeywordSearch.searchHits(
                        List.of(snapshot.getSources(KeywordComponent.INSTANCE)), 1, snapshotTs, keyword.build())
                : VectorSearch.searchBatch(List.of(new VectorQuery(
                        List.of(snapshot.getSources(VectorComponent.INSTANCE)), 1, snapshotTs, vector.build())));
    }

    static List<Object> runAllQueries(PartitionIndex index) {
        return IntStream.range(0, QUERY_COUNT)
                .mapToObj(query -> runQuery(index, query))
                .toList();
    }

    void evictAllBlocks() {
        ResidentMemory.setBudgetBytes(0);
        ResidentMemory.enforceBudget();
        removeBudget();
    }
}
