package io.tidemark.index.filter;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Filter;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.KeyDictionary;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.io.NativeIntArray;
import io.tidemark.index.segment.AttributeIndexWriter.Input;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AttributeIndexWriterTest {
    private static final int ROW_COUNT = 8000;
    private static final GeneratedAttributes DATA = new GeneratedAttributes(ROW_COUNT, new Random(1));

    /** Equal bytes also show that a merge keeps no value or field name of a dropped row. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.0005, 0.05, 0.9, 1})
    void mergeWritesTheSameBytesAsIndexingTheRetainedRows(double retainedShare) {
        Random random = new Random(2);
        int[] retainedRows = IntStream.range(0, ROW_COUNT)
                .filter(_ -> random.nextDouble() < retainedShare)
                .toArray();
        // Source 0 stands for a head. Each further one has half as many rows.
        int[] sources =
                random.ints(ROW_COUNT).map(Integer::numberOfTrailingZeros).toArray();
        List<Input> segments = new ArrayList<>();
        IntStream.range(1, 16).forEach(source -> {
            int[] rows = IntStream.range(0, ROW_COUNT)
                    .filter(row -> sources[row] == source)
                    .toArray();
            segments.add(new Input(
                    GeneratedAttributes.openIndex(DATA.writeIndex(rows, List.of()), rows.length),
                    NativeIntArray.copyOf(
                            IntStream.of(rows)
                                    .map(row -> Math.max(-1, Arrays.binarySearch(retainedRows, row)))
                                    .toArray(),
                            Arena.ofAuto())));
        });

        assertThat(DATA.writeIndex(retainedRows, segments)).isEqualTo(DATA.writeIndex(retainedRows, List.of()));
    }

    @Test
    void rowsBeyondTheHeapLimitAreInvertedInChunks() {
        byte[] large = encodeArray(
                IntStream.range(0, 20_000).mapToObj(Integer::toString).toList());
        int rowCount = 170;
        AttributeIndex index = GeneratedAttributes.openIndex(
                GeneratedAttributes.writeIndex(
                        rowCount,
                        List.of(),
                        IntStream.range(0, rowCount)
                                .mapToObj(row -> row % 2 == 0 ? large : encodeArray(List.of("r" + row)))
                                .toArray(byte[][]::new)),
                rowCount);

        assertThat(listMatches(index, rowCount, "19999"))
                .isEqualTo(IntStream.range(0, rowCount / 2).map(i -> 2 * i).toArray());
        assertThat(listMatches(index, rowCount, "r1")).containsExactly(1);
        assertThat(listMatches(index, rowCount, "r169")).containsExactly(169);
    }

    @Test
    void findsKeysThatAllHashToOneBucket() {
        int rowCount = 3 * KeyDictionary.Strings.MAX_PROBE_COUNT;
        List<String> keys = IntStream.iterate(0, i -> i + 1)
                .mapToObj(Integer::toString)
                .filter(key -> KeyDictionary.hashKey(new BytesRef(key)) >>> 24 == 0)
                .limit(2L * rowCount)
                .toList();
        AttributeIndex index = GeneratedAttributes.openIndex(
                GeneratedAttributes.writeIndex(
                        rowCount,
                        List.of(),
                        IntStream.range(0, rowCount)
                                .mapToObj(row -> encodeArray(List.of(keys.get(row))))
                                .toArray(byte[][]::new)),
                rowCount);

        for (int row = 0; row < rowCount; row++) {
            assertThat(listMatches(index, rowCount, keys.get(row))).containsExactly(row);
            assertThat(listMatches(index, rowCount, keys.get(rowCount + row))).isEmpty();
        }
    }

    private static byte[] encodeArray(List<String> elements) {
        Attributes.Builder attributes = Attributes.newBuilder();
        attributes
                .addEntriesBuilder()
                .setName("tags")
                .getValueBuilder()
                .getStringListBuilder()
                .addAllValues(elements);
        return AttributeTerms.encodeTerms(attributes.build().toByteString());
    }

    private static int[] listMatches(AttributeIndex index, int rowCount, String element) {
        Filter.Builder filter = Filter.newBuilder();
        filter.getInBuilder().setField("tags").addValuesBuilder().setStringValue(element);
        RowMatches matches = index.evaluateFilter(
                new RowRange(0, rowCount), CompiledFilter.compileFilter(filter.build()), _ -> ByteString.EMPTY);
        return IntStream.range(0, rowCount).filter(matches).toArray();
    }
}
