package io.tidemark.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.Value;
import io.tidemark.index.facet.FacetCounter;
import io.tidemark.index.io.BytePool;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.RowSet;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.testsupport.HashCollisions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CollidingKeysTest {
    private static final int KEY_COUNT = 1 << 16;
    private static final List<IndexComponent<?>> COMPONENTS = List.of(StoredTextComponent.INSTANCE);

    @Test
    void segmentFindsKeysWithSimilarHashesInLinearTime(@TempDir Path directory) throws Throwable {
        IntFunction<DocumentKey> factory = number -> new DocumentKey(1 + number % 2, formatId(number));
        HashCollisions.assertSimilarCost(
                listKeys(factory, _ -> true),
                listKeys(factory, key -> key.hash >>> 58 == 63),
                keys -> storeAndFindKeys(keys, Files.createTempDirectory(directory, "keys")));
    }

    @Test
    void headFindsKeysWithOneStoredHashInLinearTime() throws Throwable {
        HashCollisions.assertSimilarCost(
                listKeys(number -> new DocumentKey(1, formatId(number)), _ -> true),
                listKeys(number -> new DocumentKey(1, formatId(number), 7), _ -> true),
                keys -> {
                    BytePool ids = new BytePool();
                    HeadKeys head = new HeadKeys(ids, KEY_COUNT);
                    keys.forEach(key -> head.appendOperation(key, ids.appendValue(key.getId()), 1, 0, 0));
                    assertThat(keys.stream().map(head::findLatestOperation).toList())
                            .isEqualTo(IntStream.range(0, KEY_COUNT).boxed().toList());
                });
    }

    @Test
    void countsFacetValuesWithOneHashInLinearTime() throws Throwable {
        HashCollisions.assertSimilarCost(15, values -> {
            Value.Builder tags = Value.newBuilder();
            tags.getStringListBuilder().addAllValues(values);
            Operation upsert = Operation.newBuilder()
                    .setId(ByteString.copyFromUtf8("d"))
                    .setAttributes(Attributes.newBuilder()
                            .addEntries(Attribute.newBuilder().setName("tags").setValue(tags))
                            .build()
                            .toByteString())
                    .build();
            HeadSource head = new HeadSource("head", 0, List.of());
            head.appendMutation(ResolvedMutation.resolveMutation(new Mutation(1, 1, upsert), List.of()));
            FacetCounter counter = new FacetCounter("tags");

            counter.countRows(new RowSet(head.getRows(), new FixedBitSet(new long[] {1}, 1), row -> row));

            assertThat(counter.toFacet(() -> {}).getValuesCount()).isEqualTo(values.size());
        });
    }

    private static byte[] formatId(int number) {
        return Integer.toString(number).getBytes(UTF_8);
    }

    private static List<DocumentKey> listKeys(IntFunction<DocumentKey> factory, Predicate<DocumentKey> isSelected) {
        return IntStream.range(0, Integer.MAX_VALUE)
                .mapToObj(factory)
                .filter(isSelected)
                .limit(KEY_COUNT)
                .toList();
    }

    /** Every tenth key is left out. */
    private static void storeAndFindKeys(List<DocumentKey> keys, Path directory) throws IOException {
        List<Mutation> mutations = IntStream.range(0, KEY_COUNT)
                .filter(index -> index % 10 != 0)
                .mapToObj(index -> new Mutation(
                        index,
                        keys.get(index).collectionId,
                        Operation.newBuilder().setId(keys.get(index).getId()).build()))
                .toList();
        PartitionOptions options =
                new PartitionOptions(COMPONENTS, () -> Retention.KEEP_ALL, Runnable::run, Runnable::run, 1024);
        try (PartitionIndex partition = new PartitionIndex(directory, directory.resolve("runs"), options)) {
            partition.installManifest(PartitionManifest.newBuilder()
                    .setFlushedTs(KEY_COUNT)
                    .addAllSegments(new SegmentWriter(directory, COMPONENTS)
                            .flushMutations("segment", mutations, 0, KEY_COUNT, Retention.KEEP_ALL))
                    .build());
            try (PartitionSnapshot snapshot = partition.acquireSnapshot(KEY_COUNT)) {
                for (int index = 0; index < KEY_COUNT; index++) {
                    var document = snapshot.fetchDocument(
                            keys.get(index).collectionId, keys.get(index).getId());
                    assertThat(document == null ? 0 : document.getCommitTs()).isEqualTo(index % 10 == 0 ? 0 : index);
                }
            }
        }
    }
}
