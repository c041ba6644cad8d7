package io.tidemark.benchmarks.partition;

import static io.tidemark.benchmarks.partition.PartitionBuilder.COLLECTION_ID;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.benchmarks.workload.TextModel;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.client.WriteRequest;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.keyword.KeywordSearch;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.index.vector.VectorComponent;
import io.tidemark.index.vector.VectorQuery;
import io.tidemark.index.vector.VectorSearch;
import io.tidemark.text.Embedding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;

/**
 * Plays a reader and the indexer of 1M documents on one thread, in simulated time, at 700 queries and 1,400 writes a second. It
 * prints each stage's thread CPU time in ms a query. Arguments: the partition count, the seed, and the number of queries whose
 * recall is measured. See journal/many-partitions.md.
 */
@SuppressWarnings("SystemOut")
final class ManyPartitionsBenchmark {
    private static final List<IndexComponent<?>> COMPONENTS =
            List.of(KeywordComponent.INSTANCE, VectorComponent.INSTANCE, StoredTextComponent.INSTANCE);
    private static final int DOCUMENT_COUNT = 1_000_000;
    private static final int LOAD_BATCH_SIZE = 1000;
    private static final int QUERIES_PER_CUT = 28;
    private static final int CUTS_PER_FLUSH = 250;
    private static final int INSTALL_DELAY_CUT_COUNT = 8;
    private static final int KEYWORD_BATCH_SIZE = 4;
    private static final int VECTOR_BATCH_SIZE = 14;

    private final List<Partition> partitions = new ArrayList<>();
    private final Map<String, Long> stageNanos = new TreeMap<>();
    private final Tenant tenant;
    private final SplittableRandom random;
    private long timestamp = 1;
    private int cut;

    private ManyPartitionsBenchmark(long seed) {
        tenant = Tenant.createWholeCorpus(seed, DOCUMENT_COUNT);
        random = new SplittableRandom(seed);
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("tidemark-many-partitions-");
        try {
            ManyPartitionsBenchmark benchmark = new ManyPartitionsBenchmark(Long.parseLong(arguments[1]));
            benchmark.loadPartitions(directory, Integer.parseInt(arguments[0]));
            benchmark.runCuts(6 * CUTS_PER_FLUSH, 0);
            benchmark.runCuts(CUTS_PER_FLUSH / 2, QUERIES_PER_CUT);
            benchmark.stageNanos.clear();
            benchmark.runCuts(CUTS_PER_FLUSH / 2, QUERIES_PER_CUT);
            int queryCount = CUTS_PER_FLUSH / 2 * QUERIES_PER_CUT;
            benchmark.stageNanos.forEach(
                    (stage, nanos) -> System.out.printf(Locale.ROOT, "%s %.2f ", stage, nanos / 1e6 / queryCount));
            benchmark.printRecall(Integer.parseInt(arguments[2]));
            System.out.println();
        } finally {
            IOUtils.rm(directory);
        }
    }

    private void loadPartitions(Path directory, int partitionCount) throws IOException {
        for (int partition = 0; partition < partitionCount; partition++) {
            partitions.add(new Partition(directory.resolve(Integer.toString(partition))));
        }
        IntStream.range(0, DOCUMENT_COUNT / LOAD_BATCH_SIZE)
                .parallel()
                .mapToObj(batch ->
                        tenant.generateInitialTickets((long) batch * LOAD_BATCH_SIZE, (batch + 1L) * LOAD_BATCH_SIZE))
                .map(tickets -> PartitionBuilder.convertWrite(WriteRequest.ofUpserts(tickets), timestamp))
                .forEachOrdered(mutations -> mutations.forEach(
                        mutation -> findPartition(mutation).unflushed.add(mutation)));
        partitions.parallelStream()
                .forEach(partition -> runTask(() -> {
                    partition.flushMutations();
                    partition.installManifest();
                }));
    }

    private Partition findPartition(Mutation mutation) {
        int hash = Hashing.murmur3_32_fixed()
                .hashBytes(mutation.operation().getId().toByteArray())
                .asInt();
        return partitions.get(Math.floorMod(hash, partitions.size()));
    }

    private void runCuts(int cutCount, int queriesPerCut) {
        for (int endCut = cut + cutCount; cut < endCut; cut++) {
            for (int write = 0; write < 2 * QUERIES_PER_CUT; write++) {
                PartitionBuilder.convertWrite(tenant.generateWrite(random).toRequest(), ++timestamp)
                        .forEach(mutation -> findPartition(mutation).unapplied.add(mutation));
            }
            measureStage("reader_writes", () -> partitions.forEach(partition -> runTask(partition::applyMutations)));
            for (int index = 0; index < partitions.size(); index++) {
                int phase = (cut + index * CUTS_PER_FLUSH / partitions.size()) % CUTS_PER_FLUSH;
                if (phase == 0) {
                    measureStage("indexer", partitions.get(index)::flushMutations);
                } else if (phase == INSTALL_DELAY_CUT_COUNT) {
                    measureStage("reader_writes", partitions.get(index)::installManifest);
                }
            }
            List<SearchRequest> queries = generateQueries(queriesPerCut);
            measureStage(
                    "keyword",
                    () -> Lists.partition(queries, KEYWORD_BATCH_SIZE).forEach(this::searchKeywords));
            measureStage("vector", () -> searchVectors(queries, /* isExact= */ false));
        }
    }

    private List<SearchRequest> generateQueries(int count) {
        PartitionWorkload parser =
                new PartitionWorkload(TextModel.createSynthetic(0), 0, 1, 1, AnalyzerKind.STANDARD, 0);
        return Stream.generate(
                        () -> parser.parseQuery(tenant.generateQuery(random).toRequest()))
                .limit(count)
                .toList();
    }

    private List<Hits> searchKeywords(List<SearchRequest> batch) {
        return readSources(
                KeywordComponent.INSTANCE,
                sources -> batch.stream()
                        .map(query -> {
                            KeywordRequest.Builder request = KeywordRequest.newBuilder()
                                    .addAllTerms(query.terms())
                                    .setHitCount(query.rankWindow());
                            if (query.filter() != null) {
                                request.setFilter(query.filter());
                            }
                            return KeywordSearch.searchHits(sources, COLLECTION_ID, timestamp, request.build());
                        })
                        .toList());
    }

    private List<Hits> searchVectors(List<SearchRequest> queries, boolean isExact) {
        List<Hits> hits = new ArrayList<>();
        for (List<SearchRequest> batch : Lists.partition(queries, VECTOR_BATCH_SIZE)) {
            hits.addAll(readSources(
                    VectorComponent.INSTANCE,
                    sources -> VectorSearch.searchBatch(batch.stream()
                            .map(query -> new VectorQuery(
                                    sources, COLLECTION_ID, timestamp, createVectorRequest(query, isExact)))
                            .toList())));
        }
        return hits;
    }

    private VectorRequest createVectorRequest(SearchRequest query, boolean isExact) {
        VectorRequest.Builder request = VectorRequest.newBuilder()
                .setVector(ByteString.copyFrom(Embedding.embedText(query.query())))
                .setHitCount(query.rankWindow())
                .setExact(isExact)
                .setCollectionPartitionCount(partitions.size());
        return (query.filter() == null ? request : request.setFilter(query.filter())).build();
    }

    private <I> List<Hits> readSources(
            IndexComponent<I> component, Function<List<PartitionSources<I>>, List<Hits>> search) {
        List<PartitionSnapshot> snapshots = partitions.stream()
                .map(partition -> partition.index.acquireSnapshot(timestamp))
                .toList();
        try {
            return search.apply(snapshots.stream()
                    .map(snapshot -> snapshot.getSources(component))
                    .toList());
        } finally {
            snapshots.forEach(PartitionSnapshot::close);
        }
    }

    /** Prints the lowest mean of the query classes: one word, up to eight and more, each with and without a filter. */
    private void printRecall(int queryCount) {
        List<SearchRequest> queries = generateQueries(queryCount);
        List<Hits> expected = searchVectors(queries, /* isExact= */ true);
        List<Hits> actual = searchVectors(queries, /* isExact= */ false);
        for (int depth : new int[] {10, 100}) {
            Map<List<Boolean>, DoubleSummaryStatistics> recallByClass = new HashMap<>();
            for (int i = 0; i < queryCount; i++) {
                int termCount = queries.get(i).terms().size();
                List<ByteString> actualIds = actual.get(i).getIdsList();
                recallByClass
                        .computeIfAbsent(
                                List.of(
                                        termCount > 1,
                                        termCount > 8,
                                        queries.get(i).filter() != null),
                                _ -> new DoubleSummaryStatistics())
                        .accept(expected.get(i).getIdsList().stream()
                                .limit(depth)
                                .mapToInt(id -> actualIds.contains(id) ? 1 : 0)
                                .average()
                                .orElse(1));
            }
            recallByClass.values().stream()
                    .mapToDouble(DoubleSummaryStatistics::getAverage)
                    .min()
                    .ifPresent(recall -> System.out.printf(Locale.ROOT, "recall_at_%d %.3f ", depth, recall));
        }
    }

    private void measureStage(String stage, IORunnable task) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        runTask(task);
        stageNanos.merge(stage, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos, Long::sum);
    }

    private static void runTask(IORunnable task) {
        try {
            task.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Partition {
        final Path directory;
        final PartitionIndex index;
        final List<Mutation> unapplied = new ArrayList<>();
        final List<Mutation> unflushed = new ArrayList<>();
        final List<SegmentInfo> segments = new ArrayList<>();
        long flushedTs;

        Partition(Path directory) throws IOException {
            this.directory = directory;
            index = new PartitionIndex(
                    directory,
                    directory.resolve("runs"),
                    new PartitionOptions(
                            COMPONENTS,
                            () -> Retention.KEEP_ALL,
                            Runnable::run,
                            Runnable::run,
                            PartitionOptions.DEFAULT_HEAD_OPERATION_LIMIT));
            index.allowLargeHeads(Integer.MAX_VALUE);
        }

        void applyMutations() throws IOException {
            index.applyMutations(unapplied, timestamp);
            unflushed.addAll(unapplied);
            unapplied.clear();
        }

        void flushMutations() throws IOException {
            SegmentWriter writer = new SegmentWriter(directory, COMPONENTS);
            segments.addAll(
                    writer.flushMutations("flush-" + timestamp, unflushed, flushedTs, timestamp, Retention.KEEP_ALL));
            unflushed.clear();
            flushedTs = timestamp;
            MergePolicy.Merge merge =
                    MergePolicy.selectMerge(segments, Retention.KEEP_ALL).orElse(null);
            if (merge != null) {
                segments.removeAll(merge.inputs());
                segments.addAll(writer.mergeSegments("merge-" + timestamp, merge, Retention.KEEP_ALL));
                for (SegmentInfo input : merge.inputs()) {
                    SegmentFiles.deleteFiles(directory, input);
                }
            }
        }

        void installManifest() throws IOException {
            index.installManifest(PartitionManifest.newBuilder()
                    .setFlushedTs(flushedTs)
                    .addAllSegments(segments)
                    .build());
        }
    }
}
