package io.tidemark.index.partition;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.Value;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.keyword.KeywordSearch;
import io.tidemark.index.segment.HeadSource;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.ResolvedMutation;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.index.vector.VectorComponent;
import io.tidemark.index.vector.VectorQuery;
import io.tidemark.index.vector.VectorSearch;
import io.tidemark.text.Analyzer;
import io.tidemark.text.Embedding;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Prints the CPU costs that journal/delta-store.md and journal/multi-version-segments.md quote. Arguments: {@code
 * writes|tiers|segment}, a row count, and a comma-separated list of {@code keyword}, {@code vector} and {@code text}.
 */
final class PartitionBenchmark {
    private static final int BATCH_SIZE = 1000;

    private final Random random = new Random(1);
    private final Path directory;
    private final int rowCount;
    private final List<IndexComponent<?>> components;
    private long checksum;

    private PartitionBenchmark(Path directory, int rowCount, List<IndexComponent<?>> components) {
        this.directory = directory;
        this.rowCount = rowCount;
        this.components = components;
    }

    static void main(String[] arguments) throws IOException {
        List<IndexComponent<?>> components = new ArrayList<>();
        for (String name : arguments[2].split(",", -1)) {
            components.add(
                    switch (name) {
                        case "keyword" -> KeywordComponent.INSTANCE;
                        case "vector" -> VectorComponent.INSTANCE;
                        default -> StoredTextComponent.INSTANCE;
                    });
        }
        Path directory = Files.createTempDirectory("partition-benchmark");
        try {
            PartitionBenchmark benchmark =
                    new PartitionBenchmark(directory, Integer.parseInt(arguments[1]), components);
            switch (arguments[0]) {
                case "writes" -> benchmark.measureWrites();
                case "tiers" -> benchmark.measureTiers();
                default -> benchmark.measureSegment();
            }
            System.out.println("checksum " + benchmark.checksum);
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void measureWrites() throws IOException {
        measureDelta("inserts", 1024, this::createInsert);
        measureDelta("edits of 10,000 documents", 1024, timestamp -> createUpsert(timestamp, random.nextInt(10_000)));
        measureDelta("one hot document", 1024, timestamp -> createUpsert(timestamp, 0));
        measureDelta("tombstones", 1024, timestamp -> RandomData.createDelete(timestamp, 1, "ticket-" + timestamp));
    }

    private void measureTiers() throws IOException {
        for (int headLimit : new int[] {1024, 256, 512, 1024, 2048, 4096}) {
            measureDelta("head of " + headLimit, headLimit, this::createInsert);
        }
        HeadSource head = new HeadSource("head", 0, components);
        for (Mutation mutation : createMutations(0, rowCount, this::createInsert)) {
            head.appendMutation(ResolvedMutation.resolveMutation(mutation, List.of()));
        }
        measureQueries("one unsealed head", new SourceProvider() {
            @Override
            public <I> PartitionSources<I> getSources(IndexComponent<I> component) {
                return new PartitionSources<>(
                        List.of(new PartitionSources.Source<>(head.getRows(), head.getIndex(component))));
            }
        });
    }

    /** Seals and merges run on this thread, so the cost of an operation includes them. */
    private void measureDelta(String label, int headLimit, LongFunction<Mutation> factory) throws IOException {
        try (PartitionIndex index = openIndex(headLimit)) {
            long cpuNanos = 0;
            for (int afterTs = 0; afterTs < rowCount; afterTs += BATCH_SIZE) {
                List<Mutation> batch = createMutations(afterTs, BATCH_SIZE, factory);
                cpuNanos -= readCpuNanos();
                index.applyMutations(batch, (long) afterTs + BATCH_SIZE);
                cpuNanos += readCpuNanos();
            }
            try (PartitionSnapshot snapshot = index.acquireSnapshot(rowCount)) {
                System.gc();
                System.out.printf(
                        "%s: %.1f us/operation, %d sources, %d MiB of heap%n",
                        label,
                        cpuNanos / 1e3 / rowCount,
                        snapshot.getSources(components.getFirst()).sources().size(),
                        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
                measureQueries(label, snapshot::getSources);
            }
        }
    }

    private void measureSegment() throws IOException {
        SegmentWriter writer = new SegmentWriter(directory, components);
        List<SegmentInfo> segments = new ArrayList<>();
        int flushSize = Math.min(50_000, rowCount / 10);
        long flushNanos = 0;
        for (int afterTs = 0; afterTs < rowCount; afterTs += flushSize) {
            List<Mutation> batch = createMutations(afterTs, flushSize, this::createInsert);
            flushNanos -= readCpuNanos();
            segments.addAll(writer.flushMutations(
                    "s" + afterTs, batch, afterTs, (long) afterTs + flushSize, Retention.KEEP_ALL));
            flushNanos += readCpuNanos();
        }
        long mergeStart = readCpuNanos();
        segments = writer.mergeSegments("merged", new MergePolicy.Merge(segments, true), Retention.KEEP_ALL);
        long openStart = readCpuNanos();
        try (PartitionIndex index = openIndex(1024)) {
            index.installManifest(PartitionManifest.newBuilder()
                    .setFlushedTs(rowCount)
                    .addAllSegments(segments)
                    .build());
            System.out.printf(
                    "us/row: flush %.2f, merge %.2f, open %.3f%n",
                    flushNanos / 1e3 / rowCount,
                    (openStart - mergeStart) / 1e3 / rowCount,
                    (readCpuNanos() - openStart) / 1e3 / rowCount);
            segments.getFirst()
                    .getFilesList()
                    .forEach(file -> System.out.println(file.getExtension() + ": " + file.getSizeBytes() + " bytes"));
            try (PartitionSnapshot snapshot = index.acquireSnapshot(rowCount)) {
                measureQueries("one segment", snapshot::getSources);
                measureRows(snapshot);
            }
        }
    }

    private void measureRows(PartitionSnapshot snapshot) {
        Rows rows = snapshot.getSources(StoredTextComponent.INSTANCE)
                .sources()
                .getFirst()
                .rows();
        measureCalls(
                "fetch",
                200_000,
                _ -> snapshot.fetchDocument(1, createId(1L + random.nextInt(rowCount)))
                        .getText()
                        .size());
        measureCalls("1000 visibility tests", 5000, _ -> {
            int visibleCount = 0;
            for (int row = random.nextInt(rowCount), count = 0; count < 1000; count++) {
                row = row + 7919 < rowCount ? row + 7919 : count;
                visibleCount += rows.isVisible(row, rowCount) ? 1 : 0;
            }
            return visibleCount;
        });
        for (double selectivity : new double[] {0.001, 0.05, 0.5}) {
            measureCalls("uncached range filter " + selectivity, 1_000_000_000 / rowCount, _ -> {
                Filter.Builder filter = Filter.newBuilder();
                int minimum = random.nextInt(500_000);
                filter.getRangeBuilder()
                        .setField("created")
                        .setMinimum(minimum)
                        .setMaximum(minimum + (long) (selectivity * 1e6));
                return rows.compileFilter(1, filter.build()).estimateRowCount();
            });
        }
    }

    private interface SourceProvider {
        <I> PartitionSources<I> getSources(IndexComponent<I> component);
    }

    private void measureQueries(String label, SourceProvider provider) {
        int callCount = Math.max(50, 500_000_000 / Math.max(rowCount, 50_000));
        if (components.contains(KeywordComponent.INSTANCE)) {
            measureCalls(
                    label + ", keyword",
                    callCount,
                    _ -> KeywordSearch.searchHits(
                                    List.of(provider.getSources(KeywordComponent.INSTANCE)),
                                    1,
                                    rowCount,
                                    KeywordRequest.newBuilder()
                                            .addAllTerms(Analyzer.listDistinctTokens(createText(4)))
                                            .setHitCount(100)
                                            .build())
                            .getIdsCount());
        }
        if (components.contains(VectorComponent.INSTANCE)) {
            measureCalls(
                    label + ", vector",
                    callCount,
                    _ -> VectorSearch.searchBatch(List.of(new VectorQuery(
                                    List.of(provider.getSources(VectorComponent.INSTANCE)),
                                    1,
                                    rowCount,
                                    VectorRequest.newBuilder()
                                            .setVector(ByteString.copyFrom(Embedding.embedText(createText(5))))
                                            .setHitCount(100)
                                            .setCollectionPartitionCount(1)
                                            .build())))
                            .getFirst()
                            .getIdsCount());
        }
    }

    /** The first half of the calls is the warm-up. */
    private void measureCalls(String label, int callCount, IntUnaryOperator call) {
        long start = 0;
        for (int index = -callCount; index < callCount; index++) {
            start = index == 0 ? readCpuNanos() : start;
            checksum += call.applyAsInt(index);
        }
        System.out.printf("  %s: %.2f us%n", label, (readCpuNanos() - start) / 1e3 / callCount);
    }

    private PartitionIndex openIndex(int headLimit) throws IOException {
        return new PartitionIndex(
                directory,
                directory.resolve("runs"),
                new PartitionOptions(components, () -> Retention.KEEP_ALL, Runnable::run, Runnable::run, headLimit));
    }

    private static List<Mutation> createMutations(long afterTs, int count, LongFunction<Mutation> factory) {
        return LongStream.rangeClosed(afterTs + 1, afterTs + count)
                .mapToObj(factory)
                .toList();
    }

    private Mutation createInsert(long commitTs) {
        return createUpsert(commitTs, commitTs);
    }

    private Mutation createUpsert(long commitTs, long document) {
        Attributes attributes = Attributes.newBuilder()
                .addEntries(createAttribute("status", Value.newBuilder().setStringValue("s" + random.nextInt(5))))
                .addEntries(createAttribute("assignee", Value.newBuilder().setStringValue("a" + random.nextInt(1000))))
                .addEntries(createAttribute("priority", Value.newBuilder().setIntegerValue(random.nextInt(4))))
                .addEntries(createAttribute("created", Value.newBuilder().setIntegerValue(random.nextInt(1_000_000))))
                .build();
        return new Mutation(
                commitTs,
                1,
                Operation.newBuilder()
                        .setId(createId(document))
                        .setText(createText(50))
                        .setAttributes(attributes.toByteString())
                        .build());
    }

    private static Attribute.Builder createAttribute(String name, Value.Builder value) {
        return Attribute.newBuilder().setName(name).setValue(value);
    }

    /** Scatters ids, so that commit order is not key order. */
    private static ByteString createId(long document) {
        return ByteString.copyFromUtf8("ticket-" + Integer.toHexString((int) document * 0x9E3779B1));
    }

    /** Draws tokens from a Zipf distribution over 100,000 words. */
    private ByteString createText(int tokenCount) {
        StringBuilder text = new StringBuilder();
        for (int token = 0; token < tokenCount; token++) {
            text.append('w')
                    .append((int) Math.pow(100_000, random.nextDouble()))
                    .append(' ');
        }
        return ByteString.copyFromUtf8(text.toString());
    }

    private static long readCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
