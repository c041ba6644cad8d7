package io.tidemark.benchmarks.partition;

import com.google.common.collect.Iterators;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.broker.api.write.WriteParser;
import io.tidemark.client.Document;
import io.tidemark.client.Json;
import io.tidemark.client.WriteRequest;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.spi.IndexComponent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/** Builds a partition in steady state: segments of decreasing size, then a delta of edits that ends some of their rows. */
public final class PartitionBuilder {
    public static final long COLLECTION_ID = 1;

    private static final String MANIFEST_NAME = "manifest";
    private static final int WRITES_PER_BATCH = 100;
    private static final int FLUSH_DOCUMENT_COUNT = 50_000;
    /** The fraction of the flushes in each segment and all older ones. The merge policy keeps these sizes. */
    private static final double[] SEGMENT_END_FRACTIONS = {0.8, 0.95, 1};

    private final Path directory;
    private final String namePrefix;
    private final List<IndexComponent<?>> components;
    private final SegmentWriter writer;
    private final Collection collection;

    PartitionBuilder(Path directory, List<IndexComponent<?>> components, Collection collection) {
        this(directory, "", components, collection);
    }

    /** @param namePrefix starts each file's name, so that several partitions can share an object store */
    PartitionBuilder(Path directory, String namePrefix, List<IndexComponent<?>> components, Collection collection) {
        this.directory = directory;
        this.namePrefix = namePrefix;
        this.components = components;
        this.writer = new SegmentWriter(directory, components);
        this.collection = collection;
    }

    void writeSegments(int documentCount, IntFunction<Document> tickets) throws IOException {
        writeSegments(documentCount, tickets, SEGMENT_END_FRACTIONS);
    }

    /** Does nothing if the directory holds a complete build. Ticket {@code n} commits at timestamp {@code n + 1}. */
    void writeSegments(int documentCount, IntFunction<Document> tickets, double[] endFractions) throws IOException {
        if (Files.exists(getManifestFile())) {
            return;
        }
        IOUtils.rm(directory);
        List<CompletableFuture<SegmentInfo>> merges = new ArrayList<>();
        int start = 0;
        for (double fraction : endFractions) {
            int end = (int) (fraction * Math.ceilDiv(documentCount, FLUSH_DOCUMENT_COUNT));
            List<SegmentInfo> flushes = IntStream.range(start, end)
                    .parallel()
                    .mapToObj(flush -> flushTickets(
                            tickets,
                            flush * FLUSH_DOCUMENT_COUNT,
                            Math.min(documentCount, (flush + 1) * FLUSH_DOCUMENT_COUNT)))
                    .toList();
            if (!flushes.isEmpty()) {
                // The later segments are built while the first one merges.
                merges.add(CompletableFuture.supplyAsync(() -> mergeFlushes(flushes), Thread.ofPlatform()::start));
            }
            start = end;
        }
        PartitionManifest.Builder manifest = PartitionManifest.newBuilder().setFlushedTs(documentCount);
        merges.forEach(merge -> manifest.addSegments(merge.join()));
        Files.write(getManifestFile(), manifest.build().toByteArray());
    }

    long countSegmentBytes() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }

    /** Opens the written segments without changing them. The caller closes the result. */
    PartitionIndex openPartition(Path runDirectory) throws IOException {
        return openIndex(directory, runDirectory, components, readManifest(directory, namePrefix));
    }

    static PartitionManifest readManifest(Path directory, String namePrefix) throws IOException {
        return PartitionManifest.parseFrom(Files.readAllBytes(directory.resolve(namePrefix + MANIFEST_NAME)));
    }

    void applyWrites(PartitionIndex index, Stream<WriteRequest> writes) throws IOException {
        for (var batches = Iterators.partition(writes.iterator(), WRITES_PER_BATCH); batches.hasNext(); ) {
            List<Mutation> mutations = new ArrayList<>();
            long commitTs = index.getAppliedTs();
            for (WriteRequest write : batches.next()) {
                mutations.addAll(convertWrite(write, ++commitTs, collection));
            }
            index.applyMutations(mutations, commitTs);
        }
    }

    private Path getManifestFile() {
        return directory.resolve(namePrefix + MANIFEST_NAME);
    }

    /** Opens an index that keeps every version and does its background work on the calling thread. */
    public static PartitionIndex openIndex(
            Path directory, List<IndexComponent<?>> components, PartitionManifest manifest) throws IOException {
        return openIndex(directory, directory.resolve("runs"), components, manifest);
    }

    private static PartitionIndex openIndex(
            Path directory, Path runDirectory, List<IndexComponent<?>> components, PartitionManifest manifest)
            throws IOException {
        PartitionIndex index = new PartitionIndex(
                directory,
                runDirectory,
                new PartitionOptions(
                        components,
                        () -> Retention.KEEP_ALL,
                        Runnable::run,
                        Runnable::run,
                        PartitionOptions.DEFAULT_HEAD_OPERATION_LIMIT));
        index.installManifest(manifest);
        return index;
    }

    private SegmentInfo flushTickets(IntFunction<Document> tickets, int firstTicket, int endTicket) {
        List<Mutation> mutations = new ArrayList<>();
        for (int ticket = firstTicket; ticket < endTicket; ticket++) {
            mutations.addAll(
                    convertWrite(WriteRequest.ofUpserts(List.of(tickets.apply(ticket))), ticket + 1L, collection));
        }
        try {
            return writer.flushMutations("flush-" + firstTicket, mutations, firstTicket, endTicket, Retention.KEEP_ALL)
                    .getFirst();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private SegmentInfo mergeFlushes(List<SegmentInfo> flushes) {
        long afterTs = flushes.getFirst().getAfterTs();
        try {
            List<SegmentInfo> merged = writer.mergeSegments(
                    namePrefix + "merge-" + afterTs, new MergePolicy.Merge(flushes, afterTs == 0), Retention.KEEP_ALL);
            for (SegmentInfo flush : flushes) {
                SegmentFiles.deleteFiles(directory, flush);
            }
            return merged.getFirst();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Parses the request's JSON, so that the operations are those that a broker would log. */
    public static List<Mutation> convertWrite(WriteRequest request, long commitTs) {
        return convertWrite(request, commitTs, Collection.getDefaultInstance());
    }

    static List<Mutation> convertWrite(WriteRequest request, long commitTs, Collection collection) {
        return WriteParser.parseWrite(Json.MAPPER.writeValueAsBytes(request)).operations().stream()
                .map(operation -> operation
                        .setAnalyzer(collection.getAnalyzer())
                        .setVectorDimensionCount(collection.getVectorDimensionCount())
                        .build())
                .map(operation -> new Mutation(commitTs, COLLECTION_ID, operation))
                .toList();
    }
}
