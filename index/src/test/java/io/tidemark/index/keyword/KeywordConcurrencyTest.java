package io.tidemark.index.keyword;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.Value;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.spi.RowVersion;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Searches a real partition while other threads append, seal and merge. */
class KeywordConcurrencyTest {
    private static final int OPERATION_COUNT = 8000;
    private static final int BATCH_SIZE = 100;
    private static final int VOCABULARY_SIZE = 500;

    private final List<Mutation> mutations = new ArrayList<>();
    private final List<Version> versions = new ArrayList<>();

    @Test
    void snapshotsStayExactDuringWrites(@TempDir Path directory) throws Exception {
        generateHistory(new Random(1));
        NaiveScorer scorer = new NaiveScorer(versions);
        try (ExecutorService executor = Executors.newCachedThreadPool();
                PartitionIndex index = new PartitionIndex(
                        directory.resolve("segments"),
                        directory.resolve("runs"),
                        new PartitionOptions(
                                List.of(KeywordComponent.INSTANCE),
                                () -> Retention.KEEP_ALL,
                                executor,
                                executor,
                                256))) {
            for (int start = 0; start < OPERATION_COUNT; start += BATCH_SIZE) {
                List<Future<?>> searches = new ArrayList<>();
                for (int thread = 0; thread < 3; thread++) {
                    Random random = new Random(7919L * (start + thread));
                    searches.add(executor.submit(() -> assertRandomSearchIsExact(index, scorer, random)));
                }
                for (Mutation mutation : mutations.subList(start, start + BATCH_SIZE)) {
                    index.applyMutations(List.of(mutation), mutation.commitTs());
                }
                for (Future<?> search : searches) {
                    search.get(60, SECONDS);
                }
            }
        }
    }

    private static void assertRandomSearchIsExact(PartitionIndex index, NaiveScorer scorer, Random random) {
        KeywordRequest.Builder request = NaiveScorer.createRequest(
                1 + random.nextInt(30),
                KeywordSearchTest.generateTokens(random, 1 + random.nextInt(8), VOCABULARY_SIZE));
        if (random.nextBoolean()) {
            request.setFilter(RowVersion.createRangeFilter(0, random.nextInt(50)));
        }
        long snapshotTs = Math.max(0, index.getAppliedTs() - random.nextInt(1 << random.nextInt(12)));
        try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
            scorer.assertSearchIsExact(
                    List.of(snapshot.getSources(KeywordComponent.INSTANCE)),
                    1 + random.nextInt(2),
                    snapshotTs,
                    request);
        }
    }

    private void generateHistory(Random random) {
        Map<Integer, Version> liveVersions = new HashMap<>();
        for (long commitTs = 1; commitTs <= OPERATION_COUNT; commitTs++) {
            int key = random.nextInt(random.nextBoolean() ? 50 : 5000);
            long collectionId = 1L + key % 2;
            ByteString id = ByteString.copyFromUtf8("t-" + key);
            Version old = liveVersions.remove(key);
            if (old != null) {
                versions.add(new Version(collectionId, id, old.text(), old.attribute(), old.commitTs(), commitTs));
            }
            Operation.Builder operation = Operation.newBuilder().setId(id).setIsDelete(random.nextInt(10) == 0);
            if (!operation.getIsDelete()) {
                String text =
                        String.join(" ", KeywordSearchTest.generateTokens(random, random.nextInt(20), VOCABULARY_SIZE));
                int bucket = random.nextInt(100);
                liveVersions.put(key, new Version(collectionId, id, text, bucket, commitTs, Long.MAX_VALUE));
                operation
                        .setText(ByteString.copyFromUtf8(text))
                        .setAttributes(Attributes.newBuilder()
                                .addEntries(Attribute.newBuilder()
                                        .setName(RowVersion.ATTRIBUTE_NAME)
                                        .setValue(Value.newBuilder().setIntegerValue(bucket)))
                                .build()
                                .toByteString());
            }
            mutations.add(new Mutation(commitTs, collectionId, operation.build()));
        }
        versions.addAll(liveVersions.values());
    }
}
