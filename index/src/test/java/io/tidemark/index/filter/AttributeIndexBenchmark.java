package io.tidemark.index.filter;

import com.google.protobuf.ByteString;
import io.tidemark.api.NumberRange;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Value;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.facet.FacetCounter;
import io.tidemark.index.io.NativeIntArray;
import io.tidemark.index.segment.AttributeIndexWriter;
import io.tidemark.index.sort.NumberField;
import io.tidemark.index.spi.RowSet;
import io.tidemark.index.spi.Rows;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.LongHeap;

/**
 * Measures the thread CPU time of one segment's attribute index, without a lane: {@code AttributeIndexBenchmark ROW_COUNT}. The
 * rows have the generated tickets' attributes, an array of reader groups and a random time. No filter repeats.
 */
public final class AttributeIndexBenchmark {
    private static final int FLUSH_ROW_COUNT = 50_000;
    private static final int TEAM_COUNT = 100_000;
    private static final int DEPARTMENT_COUNT = 400;

    /** A lane tests random candidates until this many match. */
    private static final int HIT_COUNT = 200;

    private static final long MEASUREMENT_NANOS = 150_000_000;
    private static final List<String> STATUSES = List.of("new", "open", "open", "pending", "hold", "solved");

    private final SplittableRandom random = new SplittableRandom(1);
    private final int rowCount;
    private final ShuffledOrder order;
    private final AttributeIndex index;
    private final Rows rows;
    private long checksum;

    private AttributeIndexBenchmark(int rowCount) {
        this.rowCount = rowCount;
        order = new ShuffledOrder(IntStream.range(0, rowCount).toArray(), rowCount, new Random(1));
        for (int repetition = 0; repetition < 10; repetition++) {
            buildIndex(Math.min(rowCount, 500_000), false);
        }
        index = buildIndex(rowCount, true);
        rows = (Rows)
                Proxy.newProxyInstance(Rows.class.getClassLoader(), new Class<?>[] {Rows.class}, (_, _, _) -> index);
    }

    public static void main(String[] arguments) {
        AttributeIndexBenchmark benchmark = new AttributeIndexBenchmark(Integer.parseInt(arguments[0]));
        benchmark.measureQueries();
        System.out.print(benchmark.measureQueries());
    }

    /** Flushes the rows in groups, merges those into four segments, and merges these. */
    private AttributeIndex buildIndex(int count, boolean hasPermissions) {
        long flushNanos = 0;
        List<AttributeIndexWriter.Input> segments = new ArrayList<>();
        for (int segment = 0; segment < 4; segment++) {
            int[] rowMap = IntStream.iterate(segment, row -> row < count, row -> row + 4)
                    .toArray();
            List<AttributeIndexWriter.Input> flushes = new ArrayList<>();
            for (int start = 0; start < rowMap.length; start += FLUSH_ROW_COUNT) {
                int[] flushRows = IntStream.range(start, Math.min(rowMap.length, start + FLUSH_ROW_COUNT))
                        .toArray();
                List<byte[]> attributes = IntStream.of(flushRows)
                        .mapToObj(row -> generateRow(rowMap[row], hasPermissions))
                        .toList();
                flushNanos -= readCpuNanos();
                byte[] bytes =
                        GeneratedAttributes.writeIndex(flushRows.length, List.of(), attributes.toArray(byte[][]::new));
                flushNanos += readCpuNanos();
                flushes.add(new AttributeIndexWriter.Input(
                        GeneratedAttributes.openIndex(bytes, flushRows.length),
                        NativeIntArray.copyOf(flushRows, Arena.ofAuto())));
            }
            byte[] bytes = GeneratedAttributes.writeIndex(rowMap.length, flushes);
            segments.add(new AttributeIndexWriter.Input(
                    GeneratedAttributes.openIndex(bytes, rowMap.length),
                    NativeIntArray.copyOf(rowMap, Arena.ofAuto())));
        }
        long startNanos = readCpuNanos();
        byte[] bytes = GeneratedAttributes.writeIndex(count, segments);
        System.out.printf(
                Locale.ROOT,
                "%d rows, permissions %b: flush %d ns, merge %d ns and %.1f bytes a row%n",
                count,
                hasPermissions,
                flushNanos / count,
                (readCpuNanos() - startNanos) / count,
                (double) bytes.length / count);
        return GeneratedAttributes.openIndex(bytes, count);
    }

    private byte[] generateRow(int row, boolean hasPermissions) {
        Attributes.Builder attributes = Attributes.newBuilder();
        addValue(attributes, "status").setStringValue(STATUSES.get(Math.min(5, random.nextInt(10))));
        addValue(attributes, "assignee_id").setIntegerValue(random.nextInt(1000));
        addValue(attributes, "group").setStringValue("group-" + random.nextInt(100));
        addValue(attributes, "tags").getStringListBuilder().addAllValues(sampleNames("tag-", random.nextInt(4), 200));
        // In the order of ids with decimal numbers, every tenth row is much older.
        addValue(attributes, "created_at").setIntegerValue(30L * (row % 10 == 0 ? row / 10 : row));
        addValue(attributes, "public").setBooleanValue(random.nextInt(5) != 0);
        if (hasPermissions) {
            addValue(attributes, "updated_at").setIntegerValue(random.nextLong(30L * rowCount));
            addValue(attributes, "readers")
                    .getStringListBuilder()
                    .addAllValues(sampleNames("department-", 1, DEPARTMENT_COUNT))
                    .addAllValues(sampleNames("team-", random.nextInt(5), TEAM_COUNT));
        }
        return AttributeTerms.encodeTerms(attributes.build().toByteString());
    }

    private static Value.Builder addValue(Attributes.Builder attributes, String name) {
        return attributes.addEntriesBuilder().setName(name).getValueBuilder();
    }

    private List<String> sampleNames(String prefix, int count, int bound) {
        return random.ints(0, bound)
                .distinct()
                .limit(count)
                .mapToObj(number -> prefix + number)
                .toList();
    }

    private String measureQueries() {
        Map<String, Supplier<Filter>> filters = new LinkedHashMap<>();
        for (int count : new int[] {5, 50, 200}) {
            filters.put(count + " teams", () -> createIn("readers", sampleNames("team-", count, TEAM_COUNT)));
        }
        for (int count : new int[] {5, 40, 200}) {
            filters.put(
                    count + " departments",
                    () -> createIn("readers", sampleNames("department-", count, DEPARTMENT_COUNT)));
        }
        for (String field : List.of("created_at", "updated_at")) {
            for (double share : new double[] {0.0001, 0.01, 0.15, 0.5}) {
                filters.put(field + " " + share, () -> createRange(field, share));
            }
        }
        filters.put(
                "status", () -> createIn("status", List.of("new", "open", "pending", "absent" + random.nextLong())));
        for (String name : List.of("50 teams", "40 departments")) {
            filters.put(
                    name + ", status, time",
                    () -> Filter.newBuilder()
                            .setAnd(Filter.Children.newBuilder()
                                    .addFilters(filters.get(name).get())
                                    .addFilters(filters.get("status").get())
                                    .addFilters(createRange("updated_at", 0.3)))
                            .build());
        }
        StringBuilder table = new StringBuilder(
                "filter | matches, % | lookup, us | one test, ns | positions, us | lane, us | bitmap, us\n");
        filters.forEach((name, supplier) -> table.append(String.format(
                Locale.ROOT,
                "%s | %.2f | %.1f | %.1f | %.0f | %.0f | %.0f%n",
                name,
                100.0 * findMatches(supplier.get()).getBits().cardinality() / rowCount,
                measureMicros(supplier, filter -> findMatches(filter).estimateRowCount()),
                measureMicros(() -> findMatches(supplier.get()), this::testCandidates) * 1000 / (1 << 16),
                measureMicros(
                        supplier,
                        filter -> findMatches(filter)
                                .toLaneFilter(order)
                                .getPositions()
                                .getMemberCount()),
                measureMicros(supplier, this::simulateLane),
                measureMicros(supplier, filter -> findMatches(filter).getBits().length()))));
        table.append("rows, field | sort, us | facet, us\n");
        for (String name : List.of("5 teams", "5 departments", "created_at 0.15", "status")) {
            FixedBitSet bits = findMatches(filters.get(name).get()).getBits();
            Supplier<RowSet> rowSet = () -> new RowSet(rows, bits, bit -> bit);
            for (List<String> fields : List.of(
                    List.of("created_at", "status"),
                    List.of("updated_at", "tags"),
                    List.of("assignee_id", "assignee_id"))) {
                table.append(String.format(
                        Locale.ROOT,
                        "%s, %s | %.0f | %.0f%n",
                        name,
                        fields,
                        measureMicros(rowSet, set -> sortRows(set, fields.getFirst())),
                        measureMicros(rowSet, set -> countFacet(set, fields.getLast()))));
            }
        }
        return table + "checksum " + checksum + "\n";
    }

    private static Filter createIn(String field, List<String> values) {
        Filter.Builder filter = Filter.newBuilder();
        values.forEach(value ->
                filter.getInBuilder().setField(field).addValuesBuilder().setStringValue(value));
        return filter.build();
    }

    private Filter createRange(String field, double share) {
        long minimum = (long) (30.0 * rowCount * random.nextDouble(0.1, 1 - share));
        return Filter.newBuilder()
                .setRange(Filter.Range.newBuilder()
                        .setField(field)
                        .setMinimum(minimum)
                        .setMaximum(minimum + (long) (30.0 * rowCount * share)))
                .build();
    }

    private RowMatches findMatches(Filter filter) {
        return index.evaluateFilter(
                new RowRange(0, rowCount), CompiledFilter.compileFilter(filter), _ -> ByteString.EMPTY);
    }

    private long testCandidates(RowMatches matches) {
        long sum = 0;
        for (int start = random.nextInt(rowCount - (1 << 16)), end = start + (1 << 16);
                start < end;
                start += Long.SIZE) {
            sum += matches.testRows(order.rows, start, Long.SIZE);
        }
        return sum;
    }

    private long simulateLane(Filter filter) {
        RowMatches matches = findMatches(filter);
        LaneFilter laneFilter = matches.toLaneFilter(order);
        PositionSet positions =
                laneFilter.findPositions((long) HIT_COUNT * rowCount / Math.max(1, matches.estimateRowCount()));
        int hitCount = 0;
        int[] candidates = new int[Long.SIZE];
        while (positions == null && hitCount < HIT_COUNT) {
            Arrays.setAll(candidates, _ -> (int) Math.unsignedMultiplyHigh(random.nextLong(), rowCount));
            hitCount += laneFilter.retainMatches(candidates, null, 0, candidates.length);
        }
        return hitCount;
    }

    private static long sortRows(RowSet rowSet, String field) {
        LongHeap page = new LongHeap(10);
        new NumberField(field, false)
                .visitValues(
                        rowSet, NumberRange.ALL, (bit, value) -> page.insertWithOverflow((value.number() << 30) - bit));
        return page.size();
    }

    private static long countFacet(RowSet rowSet, String field) {
        FacetCounter counter = new FacetCounter(field);
        counter.countRows(rowSet);
        return counter.toFacet(() -> {}).getValuesCount();
    }

    private <T> double measureMicros(Supplier<T> inputs, ToLongFunction<T> operation) {
        long nanos = 0;
        int count = 0;
        for (; nanos < MEASUREMENT_NANOS; count++) {
            T input = inputs.get();
            nanos -= readCpuNanos();
            checksum += operation.applyAsLong(input);
            nanos += readCpuNanos();
        }
        return nanos / 1e3 / count;
    }

    private static long readCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
