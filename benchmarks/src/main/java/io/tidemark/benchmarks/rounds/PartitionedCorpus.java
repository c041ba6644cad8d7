package io.tidemark.benchmarks.rounds;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.benchmarks.partition.PartitionBuilder;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.client.WriteRequest;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.vector.VectorComponent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;

/** The whole-corpus workload in both lanes: each partition has flushed tickets, then a delta of edits. */
final class PartitionedCorpus implements AutoCloseable {
    private static final List<IndexComponent<?>> COMPONENTS =
            List.of(KeywordComponent.INSTANCE, VectorComponent.INSTANCE);

    /** At 250,000 documents, this is 10 s of the changes that a partition of the main job receives. */
    private static final int DOCUMENTS_PER_EDIT = 100;

    private final Tenant tenant;
    private final Collection collection;
    private final int documentCount;
    private final List<PartitionIndex> indexes;

    /** Reuses the segments that a run with the same parameters has left in {@code directory}. */
    PartitionedCorpus(Path directory, int partitionCount, int documentsPerPartition, long seed) throws IOException {
        documentCount = Math.multiplyExact(partitionCount, documentsPerPartition);
        tenant = Tenant.createWholeCorpus(seed, documentCount);
        collection = Collection.newBuilder()
                .setAnalyzer(AnalyzerKind.STANDARD)
                .setPartitionCount(partitionCount)
                .build();
        int[] partitionsByTicket = IntStream.range(0, documentCount)
                .parallel()
                .map(ticket -> getPartition(ByteString.copyFromUtf8(Tenant.formatId(ticket))))
                .toArray();
        Path corpusDirectory = directory.resolve(partitionCount + "x" + documentsPerPartition + "-seed-" + seed);
        indexes = IntStream.range(0, partitionCount)
                .parallel()
                .mapToObj(partition -> openPartition(
                        corpusDirectory.resolve("partition-" + partition),
                        IntStream.range(0, documentCount).filter(ticket -> partitionsByTicket[ticket] == partition)))
                .toList();
        applyEdits(new SplittableRandom(seed));
    }

    Tenant getTenant() {
        return tenant;
    }

    Collection getCollection() {
        return collection;
    }

    PartitionIndex getIndex(int partition) {
        return indexes.get(partition);
    }

    /** Returns the snapshot before the first edit. Ticket {@code n} commits at {@code n + 1}. */
    long getLoadedTs() {
        return documentCount;
    }

    long getLatestTs() {
        return getLoadedTs() + Math.ceilDiv(documentCount, DOCUMENTS_PER_EDIT);
    }

    private int getPartition(ByteString id) {
        return Partitioning.getPartition(collection, id, collection.getPartitionCount());
    }

    private PartitionIndex openPartition(Path directory, IntStream tickets) {
        Path manifestFile = directory.resolveSibling(directory.getFileName() + ".manifest");
        try {
            if (!Files.exists(manifestFile)) {
                IOUtils.rm(directory);
                Files.write(
                        manifestFile,
                        flushTickets(Files.createDirectories(directory), tickets)
                                .toByteArray());
            }
            return PartitionBuilder.openIndex(
                    directory, COMPONENTS, PartitionManifest.parseFrom(Files.readAllBytes(manifestFile)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private PartitionManifest flushTickets(Path directory, IntStream tickets) throws IOException {
        List<Mutation> mutations = new ArrayList<>();
        tickets.forEach(ticket -> mutations.addAll(PartitionBuilder.convertWrite(
                WriteRequest.ofUpserts(List.of(tenant.generateTicket(ticket, 0))), ticket + 1L)));
        return PartitionManifest.newBuilder()
                .setFlushedTs(getLoadedTs())
                .addAllSegments(new SegmentWriter(directory, COMPONENTS)
                        .flushMutations("flush", mutations, 0, getLoadedTs(), Retention.KEEP_ALL))
                .build();
    }

    private void applyEdits(SplittableRandom random) throws IOException {
        ListMultimap<Integer, Mutation> mutationsByPartition = ArrayListMultimap.create();
        for (long commitTs = getLoadedTs() + 1; commitTs <= getLatestTs(); commitTs++) {
            for (Mutation mutation :
                    PartitionBuilder.convertWrite(tenant.generateWrite(random).toRequest(), commitTs)) {
                mutationsByPartition.put(getPartition(mutation.operation().getId()), mutation);
            }
        }
        for (int partition = 0; partition < indexes.size(); partition++) {
            indexes.get(partition).applyMutations(mutationsByPartition.get(partition), getLatestTs());
        }
    }

    @Override
    public void close() {
        indexes.forEach(PartitionIndex::close);
    }
}
