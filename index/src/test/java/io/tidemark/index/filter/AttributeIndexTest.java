package io.tidemark.index.filter;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.FieldIndex;
import io.tidemark.index.attribute.KeyDictionary;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.facet.OrdinalCounter;
import io.tidemark.index.filter.GeneratedAttributes.Field;
import io.tidemark.index.filter.GeneratedAttributes.ModelFilter;
import io.tidemark.index.sort.SortedRowScan;
import io.tidemark.index.spi.RowSet;
import io.tidemark.index.spi.Rows;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.api.Test;

class AttributeIndexTest {
    /** Enough for ordinals and row offsets of three bytes. */
    private static final int ROW_COUNT = 70_000;

    private static final GeneratedAttributes DATA = new GeneratedAttributes(ROW_COUNT, new Random(1));
    private static final AttributeIndex INDEX = GeneratedAttributes.openIndex(
            DATA.writeIndex(IntStream.range(0, ROW_COUNT).toArray(), List.of()), ROW_COUNT);

    /** Supports only visibility: every third row is invisible at snapshot 0. */
    private static final Rows ROWS = (Rows) Proxy.newProxyInstance(
            Rows.class.getClassLoader(),
            new Class<?>[] {Rows.class},
            (proxy, method, arguments) -> method.getName().equals("isVisible")
                    ? (Object) ((int) arguments[0] % 3 != 0 || (long) arguments[1] > 0)
                    : InvocationHandler.invokeDefault(proxy, method, arguments));

    private final Random random = new Random(2);

    @Test
    void everyPlanGivesTheMatchesOfTheModel() {
        for (int iteration = 0; iteration < 300; iteration++) {
            RowRange range = createRange();
            ModelFilter model = DATA.createFilter(random, iteration % 3);
            int[] expected = streamRows(range).filter(model.predicate()).toArray();
            String description = "iteration " + iteration + " in " + range;

            RowMatches matches =
                    INDEX.evaluateFilter(range, CompiledFilter.compileFilter(model.filter()), _ -> ByteString.EMPTY);

            assertThat(expected.length).as(description).isBetween(matches.getMinRowCount(), matches.getMaxRowCount());
            assertThat(matches.estimateRowCount())
                    .as(description)
                    .isBetween(Math.min(1, expected.length), range.getRowCount());
            assertThat(matches.listVisibleRows(ROWS, 1, Integer.MAX_VALUE))
                    .as(description)
                    .isEqualTo(expected);
            verifyCandidates(matches, expected, description);
            int[] visible = IntStream.of(expected).filter(row -> row % 3 != 0).toArray();
            int limit = Math.clamp((long) visible.length - random.nextInt(2), 0, 2000);
            assertThat(matches.listVisibleRows(ROWS, 0, limit))
                    .as(description)
                    .isEqualTo(visible.length > limit ? null : visible);
            FixedBitSet bits = matches.getBits();
            assertThat(streamRows(range)
                            .filter(row -> bits.get(row - range.startRow()))
                            .toArray())
                    .as(description)
                    .isEqualTo(expected);
            assertThat(bits.cardinality()).as(description).isEqualTo(expected.length);
        }
    }

    @Test
    void repeatedFiltersGiveTheMatchesOfTheModelInEachSmallCollection() {
        List<ModelFilter> models =
                Stream.generate(() -> DATA.createFilter(random, 1)).limit(12).toList();
        for (int iteration = 0; iteration < 1000; iteration++) {
            int startRow = 700 * random.nextInt(6);
            RowRange range = new RowRange(startRow, startRow + 700);
            ModelFilter model = models.get(random.nextInt(models.size()));
            CompiledFilter filter =
                    CompiledFilter.compileFilter(model.filter().toBuilder().build());

            RowMatches matches = INDEX.evaluateFilter(range, filter, _ -> ByteString.EMPTY);

            assertThat(matches.listVisibleRows(ROWS, 1, Integer.MAX_VALUE))
                    .as("iteration " + iteration)
                    .isEqualTo(streamRows(range).filter(model.predicate()).toArray());
            if (RecentMatches.isCacheable(range, filter)) {
                assertThat(INDEX.evaluateFilter(range, filter, _ -> ByteString.EMPTY)
                                .getBits())
                        .isSameAs(matches.getBits());
            }
        }
    }

    private void verifyCandidates(RowMatches matches, int[] expected, String description) {
        for (int count : new int[] {0, 1, 40, 64, 64, 64}) {
            int[] rows = new int[1 + count];
            long mask = 0;
            for (int i = 0; i < count; i++) {
                rows[1 + i] = expected.length > 0 && random.nextBoolean()
                        ? expected[random.nextInt(expected.length)]
                        : random.nextInt(-1, ROW_COUNT + 1);
                mask |= Arrays.binarySearch(expected, rows[1 + i]) >= 0 ? 1L << i : 0;
            }
            assertThat(matches.testRows(rows, 1, count)).as(description).isEqualTo(mask);
        }
    }

    @Test
    void sortedScanFindsTheFirstRowsByValueAndRow() {
        for (int iteration = 0; iteration < 200; iteration++) {
            Field field = GeneratedAttributes.FIELDS.get(iteration % GeneratedAttributes.FIELDS.size());
            int[][] values = DATA.getValues(field);
            int sign = random.nextBoolean() ? 1 : -1;
            int pageSize = 1 << random.nextInt(10);
            RowSet rowSet = createRowSet();
            long[] keys = new long[ROW_COUNT];
            List<Long> expected = streamRows(rowSet)
                    .filter(row -> values[row].length > 0)
                    .mapToLong(row -> keys[row] = computeSortKey(values[row], sign, row))
                    .sorted()
                    .limit(pageSize)
                    .boxed()
                    .toList();
            FieldIndex index = INDEX.findField(field.getPrefix());
            TreeSet<Long> page = new TreeSet<>();
            FixedBitSet visited = new FixedBitSet(ROW_COUNT);

            new SortedRowScan(index, rowSet, sign > 0, (bit, _) -> {
                        assertThat(rowSet.bits().get(bit) && !visited.getAndSet(bit))
                                .isTrue();
                        long key = keys[rowSet.getSourceRow(bit)];
                        page.add(key);
                        return page.size() <= pageSize || page.removeLast() != key;
                    })
                    .visitRows(0, index.dictionary().size());

            assertThat(List.copyOf(page)).as("iteration %d", iteration).isEqualTo(expected);
        }
    }

    private static long computeSortKey(int[] values, int sign, int row) {
        int first = Integer.MAX_VALUE;
        for (int value : values) {
            first = Math.min(first, sign * value);
        }
        return (long) first * ROW_COUNT + row;
    }

    @Test
    void countsTheRowsOfEachValue() {
        for (int iteration = 0; iteration < 150; iteration++) {
            Field field = GeneratedAttributes.FIELDS.get(iteration % GeneratedAttributes.FIELDS.size());
            int[][] values = DATA.getValues(field);
            FieldIndex index = INDEX.findField(field.getPrefix());
            RowSet rowSet = createRowSet();
            int[] expected = new int[index.dictionary().size()];
            streamRows(rowSet)
                    .flatMap(row -> IntStream.of(values[row]).distinct())
                    .forEach(value -> {
                        byte[] key = AttributeTerms.encodeKey(field.toValue(value));
                        expected[index.dictionary().findOrdinal(key, KeyDictionary.hashKey(new BytesRef(key)))]++;
                    });
            int[] actual = new int[expected.length];

            OrdinalCounter.countOrdinals(
                    index, rowSet, random.nextInt(1000, ROW_COUNT), (ordinal, rowCount) -> actual[ordinal] += rowCount);

            assertThat(actual).as("iteration %d", iteration).isEqualTo(expected);
        }
    }

    /** Returns all rows, or those of a collection of any size among others. */
    private RowRange createRange() {
        int rowCount = random.nextInt(4) == 0 ? ROW_COUNT : 1 + random.nextInt(ROW_COUNT >> (2 * random.nextInt(3)));
        int startRow = random.nextInt(ROW_COUNT - rowCount + 1);
        return new RowRange(startRow, startRow + rowCount);
    }

    private RowSet createRowSet() {
        RowRange range = createRange();
        CompiledFilter filter =
                CompiledFilter.compileFilter(DATA.createFilter(random, 0).filter());
        return new RowSet(
                ROWS,
                INDEX.evaluateFilter(range, filter, _ -> ByteString.EMPTY).getBits(),
                bit -> range.startRow() + bit);
    }

    private static IntStream streamRows(RowRange range) {
        return IntStream.range(range.startRow(), range.endRow());
    }

    private static IntStream streamRows(RowSet rowSet) {
        return IntStream.range(0, rowSet.bits().length())
                .filter(rowSet.bits()::get)
                .map(rowSet::getSourceRow);
    }
}
