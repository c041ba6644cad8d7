package io.tidemark.index.filter;

import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Value;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.io.ResidentContent;
import io.tidemark.index.segment.AttributeIndexWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexOutput;
import org.apache.lucene.store.IndexOutput;

/** Seeded rows whose fields cover every layout of a {@link FieldIndex}, with a model of the filters on them. */
final class GeneratedAttributes {
    /** @param generator returns a row's values; those of an array are stored as strings in the same order */
    record Field(String name, boolean isArray, BiFunction<Random, Integer, IntStream> generator) {
        byte[] getPrefix() {
            return AttributeTerms.encodePrefix(name, isArray ? AttributeTerms.STRING : AttributeTerms.INTEGER);
        }

        Value toValue(int number) {
            return isArray
                    ? Value.newBuilder()
                            .setStringValue("v" + (2_000_000 + number))
                            .build()
                    : Value.newBuilder().setIntegerValue(number).build();
        }
    }

    static final List<Field> FIELDS = List.of(
            new Field("ascending", false, (_, row) -> IntStream.of(row % 10 == 0 ? -row : row)),
            new Field("three", false, (random, _) -> random.ints(1, 0, 3)),
            new Field("one_byte", false, (random, _) -> random.ints(random.nextInt(2), 0, 255)),
            new Field("two_bytes", false, (random, _) -> random.ints(random.nextInt(2), 0, 256)),
            new Field("skewed", false, (random, _) -> IntStream.of(random.nextInt(1 << random.nextInt(16)))),
            new Field("sparse", false, (random, _) -> random.ints(random.nextInt(40) == 0 ? 1 : 0, -50, 500)),
            new Field("clustered", false, (random, row) -> random.ints(row / 3001 % 7 == 2 ? 1 : 0, 0, 9)),
            new Field("tags", true, (random, _) -> random.ints(random.nextInt(4), 0, 1 << random.nextInt(6))),
            new Field("groups", true, (random, _) -> random.ints(random.nextInt(7), 0, 20_000)),
            new Field("sparse_array", true, (random, _) -> random.ints(random.nextInt(50) == 0 ? 6 : 0, 0, 30)));

    record ModelFilter(Filter filter, IntPredicate predicate) {}

    /** By field and row. */
    private final int[][][] values;

    private final byte[][] terms;

    GeneratedAttributes(int rowCount, Random random) {
        values = new int[FIELDS.size()][rowCount][];
        terms = new byte[rowCount][];
        for (int row = 0; row < rowCount; row++) {
            Attributes.Builder attributes = Attributes.newBuilder();
            for (int index = 0; index < FIELDS.size(); index++) {
                Field field = FIELDS.get(index);
                int[] numbers = field.generator().apply(random, row).toArray();
                values[index][row] = numbers;
                if (field.isArray()) {
                    attributes
                            .addEntriesBuilder()
                            .setName(field.name())
                            .getValueBuilder()
                            .getStringListBuilder()
                            .addAllValues(IntStream.of(numbers)
                                    .mapToObj(number -> field.toValue(number).getStringValue())
                                    .toList());
                } else if (numbers.length > 0) {
                    attributes.addEntriesBuilder().setName(field.name()).setValue(field.toValue(numbers[0]));
                }
            }
            terms[row] = AttributeTerms.encodeTerms(attributes.build().toByteString());
        }
    }

    int[][] getValues(Field field) {
        return values[FIELDS.indexOf(field)];
    }

    /** Writes an index whose row {@code i} has the attributes of {@code rows[i]}. */
    byte[] writeIndex(int[] rows, List<AttributeIndexWriter.Input> segments) {
        return writeIndex(
                rows.length,
                segments,
                IntStream.of(rows).mapToObj(row -> terms[row]).toArray(byte[][]::new));
    }

    static byte[] writeIndex(int rowCount, List<AttributeIndexWriter.Input> segments, byte[]... terms) {
        ByteBuffersDataOutput bytes = new ByteBuffersDataOutput();
        try (IndexOutput output = new ByteBuffersIndexOutput(bytes, "test", "test")) {
            AttributeIndexWriter.writeIndex(rowCount, segments, terms, output);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return bytes.toArrayCopy();
    }

    static AttributeIndex openIndex(byte[] bytes, int rowCount) {
        return new AttributeIndex(ResidentContent.openBytes(bytes), rowCount);
    }

    ModelFilter createFilter(Random random, int depth) {
        int kind = depth == 0 ? 0 : random.nextInt(5);
        if (kind == 0) {
            return createComparison(random, FIELDS.get(random.nextInt(FIELDS.size())));
        }
        Filter.Builder filter = Filter.newBuilder();
        if (kind == 1) {
            ModelFilter child = createFilter(random, depth - 1);
            return new ModelFilter(
                    filter.setNot(child.filter()).build(), child.predicate().negate());
        }
        boolean isAnd = kind > 2;
        Filter.Children.Builder children = isAnd ? filter.getAndBuilder() : filter.getOrBuilder();
        IntPredicate predicate = _ -> isAnd;
        for (int count = random.nextInt(4); count > 0; count--) {
            ModelFilter child = createFilter(random, depth - 1);
            children.addFilters(child.filter());
            predicate = isAnd ? predicate.and(child.predicate()) : predicate.or(child.predicate());
        }
        return new ModelFilter(filter.build(), predicate);
    }

    private ModelFilter createComparison(Random random, Field field) {
        int[][] rows = getValues(field);
        boolean isRange = !field.isArray() && random.nextBoolean();
        int[] operands = random.ints(0, rows.length)
                .filter(row -> rows[row].length > 0)
                .limit(isRange ? 2 : 1 << random.nextInt(8))
                .map(row -> rows[row][0] + random.nextInt(-1, 2) * (random.nextInt(4) == 0 ? 500_000 : 1))
                .sorted()
                .toArray();
        Filter.Builder filter = Filter.newBuilder();
        if (isRange) {
            filter.getRangeBuilder()
                    .setField(field.name())
                    .setMinimum(operands[0])
                    .setMaximum(operands[1]);
        } else {
            filter.getInBuilder()
                    .setField(field.name())
                    .addAllValues(
                            IntStream.of(operands).mapToObj(field::toValue).toList());
        }
        return new ModelFilter(filter.build(), row -> {
            for (int value : rows[row]) {
                if (isRange
                        ? value >= operands[0] && value <= operands[1]
                        : Arrays.binarySearch(operands, value) >= 0) {
                    return true;
                }
            }
            return false;
        });
    }
}
