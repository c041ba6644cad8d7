package io.tidemark.index.partition;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StringList;
import io.tidemark.api.proto.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Seeded mutations and filters over a vocabulary that is small enough to collide. */
final class RandomData {
    private static final List<String> FIELDS = List.of("status", "priority", "tags", "rare", "", "f".repeat(300));
    private static final List<String> STRINGS =
            List.of("open", "opened", "", "1", "true", "é", "x".repeat(63), "x".repeat(64), "x".repeat(500));
    private static final long[] INTEGERS = {Long.MIN_VALUE, -1, 0, 1, 2, 256, Long.MAX_VALUE};

    private RandomData() {}

    static Mutation createUpsert(Random random, long commitTs, long collectionId, String id) {
        Attributes.Builder attributes = Attributes.newBuilder();
        for (String field : FIELDS) {
            if (random.nextInt(field.equals("rare") ? 100 : 3) < 2) {
                boolean isList = field.equals("tags") && random.nextBoolean();
                attributes.addEntries(Attribute.newBuilder()
                        .setName(field)
                        .setValue(isList ? createList(random) : createScalar(random)));
            }
        }
        return new Mutation(
                commitTs,
                collectionId,
                Operation.newBuilder()
                        .setId(ByteString.copyFromUtf8(id))
                        .setText(ByteString.copyFromUtf8(random.nextInt(20) == 0 ? "" : id + " at " + commitTs))
                        .setAttributes(attributes.build().toByteString())
                        .build());
    }

    static Mutation createDelete(long commitTs, long collectionId, String id) {
        return new Mutation(
                commitTs,
                collectionId,
                Operation.newBuilder()
                        .setId(ByteString.copyFromUtf8(id))
                        .setIsDelete(true)
                        .build());
    }

    /** Returns an upsert, a delete or a patch. Versions rise with {@code commitTs}, but are often out of order or equal. */
    static Mutation createConditionalMutation(Random random, long commitTs, long collectionId, String id) {
        Operation.Builder operation = createUpsert(random, commitTs, collectionId, id).operation().toBuilder();
        switch (random.nextInt(4)) {
            case 0 -> {
                List<Attribute> entries = new ArrayList<>(PartitionModel.parseAttributes(operation.getAttributes())
                        .getEntriesList());
                Collections.shuffle(entries, random);
                entries.replaceAll(entry ->
                        random.nextInt(3) == 0 ? entry.toBuilder().clearValue().build() : entry);
                operation
                        .setIsPatch(true)
                        .clearText()
                        .setAttributes(Attributes.newBuilder()
                                .addAllEntries(entries)
                                .build()
                                .toByteString());
            }
            case 1 -> operation = createDelete(commitTs, collectionId, id).operation().toBuilder();
            case 2 -> operation.setVector(ByteString.copyFrom(Longs.toByteArray(random.nextLong())));
            default -> {}
        }
        if (!operation.getIsPatch() && random.nextInt(3) > 0) {
            operation.setVersion(random.nextLong(commitTs / 40 + 2));
        }
        return new Mutation(commitTs, collectionId, operation.build());
    }

    /** Returns a delete or a patch with the timestamp of one of the id's last operations, which may have had no effect. */
    static Mutation createIfCommitTsMutation(
            Random random, List<Mutation> log, long commitTs, long collectionId, String id) {
        Operation.Builder operation = Operation.newBuilder().setId(ByteString.copyFromUtf8(id));
        operation.setIfCommitTs(log.reversed().stream()
                .filter(earlier -> earlier.collectionId() == collectionId
                        && earlier.operation().getId().equals(operation.getId()))
                .skip(random.nextInt(3) / 2)
                .mapToLong(Mutation::commitTs)
                .findFirst()
                .orElse(0));
        switch (random.nextInt(3)) {
            case 0 -> operation.setIsDelete(true);
            case 1 -> operation.setIsPatch(true);
            default -> operation.setIsPatch(true).setVector(ByteString.copyFrom(Longs.toByteArray(random.nextLong())));
        }
        return new Mutation(commitTs, collectionId, operation.build());
    }

    static Filter createFilter(Random random, int depth) {
        Filter.Builder filter = Filter.newBuilder();
        String field = random.nextInt(20) == 0 ? "missing" : FIELDS.get(random.nextInt(FIELDS.size()));
        switch (random.nextInt(depth == 0 ? 2 : 5)) {
            case 0 -> {
                filter.getInBuilder().setField(field);
                for (int count = random.nextInt(4); count > 0; count--) {
                    filter.getInBuilder().addValues(createScalar(random));
                }
            }
            case 1 ->
                filter.getRangeBuilder()
                        .setField(field)
                        .setMinimum(createInteger(random))
                        .setMaximum(createInteger(random));
            case 2 -> filter.setAnd(createChildren(random, depth - 1));
            case 3 -> filter.setOr(createChildren(random, depth - 1));
            default -> filter.setNot(createFilter(random, depth - 1));
        }
        return filter.build();
    }

    private static Filter.Children createChildren(Random random, int depth) {
        Filter.Children.Builder children = Filter.Children.newBuilder();
        for (int count = random.nextInt(4); count > 0; count--) {
            children.addFilters(createFilter(random, depth));
        }
        return children.build();
    }

    private static long createInteger(Random random) {
        return random.nextBoolean() ? INTEGERS[random.nextInt(INTEGERS.length)] : random.nextInt(-5000, 5000);
    }

    private static Value createScalar(Random random) {
        Value.Builder value = Value.newBuilder();
        return switch (random.nextInt(3)) {
            case 0 ->
                value.setStringValue(STRINGS.get(random.nextInt(STRINGS.size())))
                        .build();
            case 1 -> value.setIntegerValue(createInteger(random)).build();
            default -> value.setBooleanValue(random.nextBoolean()).build();
        };
    }

    private static Value createList(Random random) {
        StringList.Builder list = StringList.newBuilder();
        for (int count = random.nextInt(4); count > 0; count--) {
            list.addValues(STRINGS.get(random.nextInt(STRINGS.size())));
        }
        return Value.newBuilder().setStringList(list).build();
    }
}
