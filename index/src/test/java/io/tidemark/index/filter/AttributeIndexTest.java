package io.tidemark.index.filter;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Value;
import io.tidemark.index.spi.Rows.RowFilter;
import io.tidemark.index.spi.Rows.RowRange;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttributeIndexTest {
    private static final int BLOCK_ROWS = AttributeBlock.MAX_ROW_COUNT;
    private static final int ROW_COUNT = 3 * BLOCK_ROWS + 100;
    private static final List<String> FIELDS = List.of("ascending", "descending", "mixed");

    /** Long arrays of distinct elements end a block early. */
    @ParameterizedTest
    @CsvSource({"0, 4", "40000, 6"})
    void evaluatesRangesThatContainSplitOrMissWholeBlocks(int arrayLength, int expectedBlockCount) throws IOException {
        MemorySegment data = writeIndex(arrayLength);
        assertThat(AttributeBlockDirectory.openBlocks(data, ROW_COUNT)).hasSize(expectedBlockCount);
        AttributeIndex index = new AttributeIndex(data, ROW_COUNT);
        Random random = new Random(1);
        for (int iteration = 0; iteration < 400; iteration++) {
            RowRange range = random.nextBoolean() ? new RowRange(0, ROW_COUNT) : new RowRange(1001, ROW_COUNT - 200);
            String field = FIELDS.get(random.nextInt(FIELDS.size()));
            int minimum = BLOCK_ROWS * random.nextInt(-1, 5) + random.nextInt(-1, 2);
            int maximum = minimum + BLOCK_ROWS * random.nextInt(3) + random.nextInt(2);
            FixedBitSet expected = new FixedBitSet(range.getRowCount());
            IntStream.range(range.startRow(), range.endRow())
                    .filter(row -> getValue(field, row) >= minimum && getValue(field, row) <= maximum)
                    .forEach(row -> expected.set(row - range.startRow()));
            Filter filter = Filter.newBuilder()
                    .setRange(Filter.Range.newBuilder()
                            .setField(field)
                            .setMinimum(minimum)
                            .setMaximum(maximum))
                    .build();
            RowFilter actual = index.evaluateFilter(range, CompiledFilter.compileFilter(filter));
            assertThat(actual.getBits()).as("%s", filter).isEqualTo(expected);
            assertThat(actual.estimateRowCount()).isEqualTo(expected.cardinality());
        }
    }

    private static int getValue(String field, int row) {
        return switch (field) {
            case "ascending" -> row;
            case "descending" -> 3 * BLOCK_ROWS - row;
            default -> row % 10 == 0 ? row / 10 : row;
        };
    }

    private static MemorySegment writeIndex(int arrayLength) throws IOException {
        ByteBuffersDataOutput bytes = new ByteBuffersDataOutput();
        try (ByteBuffersIndexOutput output = new ByteBuffersIndexOutput(bytes, "test", "test")) {
            AttributeIndexWriter.writeIndex(
                    ROW_COUNT, (row, destination) -> destination.copyBytes(encodeAttributes(row, arrayLength)), output);
        }
        return Arena.ofAuto().allocate(bytes.size(), 64).copyFrom(MemorySegment.ofArray(bytes.toArrayCopy()));
    }

    private static BytesRef encodeAttributes(int row, int arrayLength) {
        Attributes.Builder attributes = Attributes.newBuilder();
        if (row % 2000 == 0) {
            attributes
                    .addEntriesBuilder()
                    .setName("tags")
                    .getValueBuilder()
                    .getStringListBuilder()
                    .addAllValues(IntStream.range(0, arrayLength)
                            .mapToObj(element -> row + "-" + element)
                            .toList());
        }
        for (String field : FIELDS) {
            attributes.addEntries(Attribute.newBuilder()
                    .setName(field)
                    .setValue(Value.newBuilder().setIntegerValue(getValue(field, row))));
        }
        return new BytesRef(attributes.build().toByteArray());
    }
}
