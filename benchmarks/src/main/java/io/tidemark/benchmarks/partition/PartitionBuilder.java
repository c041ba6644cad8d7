package io.tidemark.benchmarks.partition;

import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.broker.json.WriteParser;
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
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Builds a partition in steady state: segments of decreasing size, then a delta of edits that ends some of their rows. */
public final class PartitionBuilder {
    public static final long COLLECTION_ID = 1;

    private static final int FLUSH_DOCUMENT_COUNT = 50_000;
    /** The fraction of the flushes in each segment and all older ones. The merge policy keeps these sizes. */
    private static final double[] SEGMENT_END_FRACTIONS = {0.8, 0.95, 1};

    private final Path directory;
    private final List<IndexComponent<?>> components;
    private final SegmentWriter writer;
    private final Tenant tenant;

    PartitionBuilder(Path directory, List<IndexComponent<?>> components, Tenant tenant) {
        this.directory = directory;
        this.components = components;
        this.writer = new SegmentWriter(directory, components);
        this.tenant = tenant;
    }

    /** Ticket {@code n} commits at timestamp {@code n + 1}. */
    PartitionManifest writeSegments(int documentCount) {
        PartitionManifest.Builder manifest = PartitionManifest.newBuilder().setFlushedTs(documentCount);
        int start = 0;
        // One segment at a time, because a merge needs disk space for both its inputs and its output.
        for (double fraction : SEGMENT_END_FRACTIONS) {
            int end = (int) (fraction * Math.ceilDiv(documentCount, FLUSH_DOCUMENT_COUNT));
            if (end > start) {
                manifest.addSegments(mergeFlushes(IntStream.range(start, end)
                        .parallel()
                        .mapToObj(flush -> flushTickets(
                                flush * FLUSH_DOCUMENT_COUNT,
                                Math.min(documentCount, (flush + 1) * FLUSH_DOCUMENT_COUNT)))
                        .toList()));
            }
            start = end;
        }
        return manifest.build();
    }

    /** Installs {@code manifest} and applies the edits. The caller closes the result. */
    PartitionIndex openPartition(PartitionManifest manifest, int editCount, long seed) throws IOException {
        PartitionIndex index = openIndex(directory, components, manifest);
        applyEdits(index, editCount, new SplittableRandom(seed));
        return index;
    }

    /** Opens an index that keeps every version and does its background work on the calling thread. */
    public static PartitionIndex openIndex(
            Path directory, List<IndexComponent<?>> components, PartitionManifest manifest) throws IOException {
        PartitionIndex index = new PartitionIndex(
                directory,
                directory.resolve("runs"),
                new PartitionOptions(
                        components,
                        () -> Retention.KEEP_ALL,
                        Runnable::run,
                        Runnable::run,
                        PartitionOptions.DEFAULT_HEAD_OPERATION_LIMIT));
        index.installManifest(manifest);
        return index;
    }

    private SegmentInfo flushTickets(int firstTicket, int endTicket) {
        List<Mutation> mutations = new ArrayList<>();
        for (int ticket = firstTicket; ticket < endTicket; ticket++) {
            mutations.addAll(
                    convertWrite(WriteRequest.ofUpserts(List.of(tenant.generateTicket(ticket, 0))), ticket + 1L));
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
                    "merge-" + afterTs, new MergePolicy.Merge(flushes, afterTs == 0), Retention.KEEP_ALL);
            for (SegmentInfo flush : flushes) {
                SegmentFiles.deleteFiles(directory, flush);
            }
            return merged.getFirst();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void applyEdits(PartitionIndex index, int editCount, SplittableRandom random) throws IOException {
        for (int i = 0; i < editCount; i++) {
            long commitTs = index.getAppliedTs() + 1;
            index.applyMutations(convertWrite(tenant.generateWrite(random).toRequest(), commitTs), commitTs);
        }
    }

    /** Parses the request's JSON, so that the operations are those that a broker would log. */
    public static List<Mutation> convertWrite(WriteRequest request, long commitTs) {
        return WriteParser.parseWrite(Json.MAPPER.writeValueAsBytes(request)).operations().stream()
                .map(Operation.Builder::build)
                .map(operation -> new Mutation(commitTs, COLLECTION_ID, operation))
                .toList();
    }
}
