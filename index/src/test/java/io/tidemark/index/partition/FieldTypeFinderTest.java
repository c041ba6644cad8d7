package io.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.AttributeTypes;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.FieldProbe;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StringList;
import io.tidemark.api.proto.Value;
import io.tidemark.index.facet.FieldTypeFinder;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.stored.StoredTextComponent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the types that a partition reports with those of the documents that are live at each snapshot. */
class FieldTypeFinderTest {
    private static final List<String> FIELDS = List.of("", "f", "ff", "é".repeat(40), "absent");
    private static final List<Value> VALUES = List.of(
            Value.newBuilder().setStringValue("").build(),
            Value.newBuilder().setStringValue("x".repeat(200)).build(),
            Value.newBuilder().setIntegerValue(0).build(),
            Value.newBuilder().setBooleanValue(false).build(),
            Value.newBuilder().setStringList(StringList.getDefaultInstance()).build(),
            Value.newBuilder()
                    .setStringList(StringList.newBuilder().addValues("a").addValues("b"))
                    .build());

    @ParameterizedTest
    @ValueSource(ints = {8, 32, 128, 1_000})
    void findsOnlyTypesOfLiveDocumentsAndPrefersExpectedOnes(int headOperationLimit, @TempDir Path directory)
            throws IOException {
        Random random = new Random(headOperationLimit);
        Map<String, Attributes> liveDocuments = new HashMap<>();
        List<Map<String, Integer>> typesBySnapshot = new ArrayList<>(List.of(Map.of()));
        try (PartitionIndex index =
                new PartitionFixture(directory).openIndex(Runnable::run, Runnable::run, headOperationLimit)) {
            for (int commitTs = 1; commitTs <= 600; commitTs++) {
                int collectionId = random.nextInt(3);
                String id = "t-" + random.nextInt(8);
                Attributes attributes = generateAttributes(random);
                Operation.Builder upsert = Operation.newBuilder()
                        .setId(ByteString.copyFromUtf8(id))
                        .setAttributes(attributes.toByteString());
                index.applyMutations(List.of(new Mutation(commitTs, collectionId, upsert.build())), commitTs);
                if (collectionId == 1) {
                    liveDocuments.put(id, attributes);
                }
                typesBySnapshot.add(liveDocuments.values().stream()
                        .flatMap(document -> document.getEntriesList().stream())
                        .collect(Collectors.toMap(
                                Attribute::getName,
                                attribute -> getType(attribute.getValue()),
                                (left, right) -> left | right)));
                for (int snapshotTs : new int[] {commitTs, random.nextInt(commitTs)}) {
                    assertTypes(index, snapshotTs, typesBySnapshot.get(snapshotTs));
                }
            }
        }
    }

    private static void assertTypes(PartitionIndex index, long snapshotTs, Map<String, Integer> typesByField) {
        try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
            List<Rows> sources = snapshot.getSources(StoredTextComponent.INSTANCE).sources().stream()
                    .map(PartitionSources.Source::rows)
                    .toList();
            FieldTypeFinder finder = new FieldTypeFinder(sources, 1, snapshotTs, () -> {});
            for (String field : FIELDS) {
                int foundTypes = typesByField.getOrDefault(field, AttributeTypes.NONE);
                int liveTypes = foundTypes == AttributeTypes.EMPTY_ARRAY ? foundTypes : foundTypes & AttributeTypes.ALL;
                for (int expectedTypes = 1; expectedTypes <= AttributeTypes.ALL; expectedTypes++) {
                    int allowedTypes = (liveTypes & expectedTypes) != 0 ? liveTypes & expectedTypes : liveTypes;
                    int type = finder.findType(FieldProbe.newBuilder()
                            .setField(field)
                            .setExpectedTypes(expectedTypes)
                            .build());
                    assertThat(allowedTypes == 0 ? type == 0 : (type & allowedTypes) != 0)
                            .as(
                                    "field '%s' at %d has type %d, expected one of %d",
                                    field, snapshotTs, type, allowedTypes)
                            .isTrue();
                }
            }
        }
    }

    /** Later fields are rarer, so some have a column in a segment and others only postings. */
    private static Attributes generateAttributes(Random random) {
        Attributes.Builder attributes = Attributes.newBuilder();
        for (int index = 0; index < FIELDS.size() - 1; index++) {
            if (random.nextInt(2 << index) == 0) {
                attributes
                        .addEntriesBuilder()
                        .setName(FIELDS.get(index))
                        .setValue(VALUES.get(random.nextInt(VALUES.size())));
            }
        }
        return attributes.build();
    }

    private static int getType(Value value) {
        return value.hasStringList() && value.getStringList().getValuesCount() == 0
                ? AttributeTypes.EMPTY_ARRAY
                : AttributeTypes.getType(value.getKindCase());
    }
}
