package io.tidemark.benchmarks.partition;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.client.Document;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.query.proof.KeywordProbe;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.apache.lucene.util.IOUtils;

/** The calls that one partition receives in the keyword lane, with the floors that probes of another partition give. */
final class KeywordCalls {
    /** Small merges run concurrently, and need little disk space for their inputs. */
    private static final double[] PROBED_SEGMENT_END_FRACTIONS = {0.125, 0.25, 0.375, 0.5, 0.625, 0.75, 0.875, 1};

    private final PartitionWorkload workload;
    private final SplittableRandom random;
    private final Map<Long, Hits> probeResultsByFingerprint = new HashMap<>();

    KeywordCalls(PartitionWorkload workload) {
        this.workload = workload;
        random = new SplittableRandom(workload.seed());
    }

    /** Builds the other partition only if the cache lacks a result. Results are exact, so they suit every index format. */
    void probeOtherPartition(List<SearchRequest> queries, Path cacheDirectory, Path scratchDirectory)
            throws IOException {
        Path cacheFile =
                cacheDirectory.resolve("probes-" + workload.formatCorpusName() + "-" + workload.analyzer() + ".bin");
        readCache(cacheFile);
        List<ReaderRequest> missingProbes = queries.stream()
                .map(this::createProbe)
                .filter(probe -> !probeResultsByFingerprint.containsKey(computeFingerprint(probe)))
                .distinct()
                .toList();
        if (workload.partitionCount() > 1 && !missingProbes.isEmpty()) {
            List<ReaderResponse> results = executeProbes(missingProbes, scratchDirectory.resolve("probed"));
            for (int i = 0; i < results.size(); i++) {
                probeResultsByFingerprint.put(
                        computeFingerprint(missingProbes.get(i)), results.get(i).getHits());
            }
            writeCache(cacheFile);
        }
    }

    /** Returns a task that sends the probes, the searches and the fetches of {@code queries}, each kind in its own batches. */
    Runnable prepareCalls(LoopbackReader reader, List<SearchRequest> queries) {
        List<ReaderRequest.Builder> probes = new ArrayList<>();
        List<ReaderRequest.Builder> searches = new ArrayList<>();
        List<ReaderRequest.Builder> fetches = new ArrayList<>();
        for (SearchRequest query : queries) {
            for (ReaderRequest call : createCalls(query, 0)) {
                (call.getIsProbe() ? probes : call.hasFetch() ? fetches : searches).add(call.toBuilder());
            }
        }
        return () -> List.of(probes, searches, fetches).forEach(reader::executeCalls);
    }

    /** Returns the query's search above its floor, and with one partition's probability its probe and a fetch. */
    List<ReaderRequest> createCalls(SearchRequest query, int partition) {
        int partitionCount = workload.partitionCount();
        List<ReaderRequest> calls = new ArrayList<>();
        KeywordRequest request = createRequest(query);
        if (partitionCount > 1) {
            ReaderRequest probe = createProbe(query);
            Hits probeResult = Objects.requireNonNull(probeResultsByFingerprint.get(computeFingerprint(probe)));
            request = KeywordProbe.createCandidateRequest(request, probeResult, partitionCount);
            if (random.nextInt(partitionCount) == 0) {
                calls.add(probe);
            }
        }
        calls.add(ReaderRequest.newBuilder()
                .setPartitionCount(partitionCount)
                .setKeyword(request)
                .build());
        FetchRequest.Builder fetch = sampleFetch(query.limit(), partition);
        if (fetch.getIdsCount() > 0) {
            calls.add(ReaderRequest.newBuilder().setFetch(fetch).build());
        }
        return calls;
    }

    private FetchRequest.Builder sampleFetch(int hitCount, int partition) {
        FetchRequest.Builder fetch = FetchRequest.newBuilder();
        for (int hit = 0; hit < hitCount; hit++) {
            if (random.nextInt(workload.partitionCount()) == 0) {
                String id = Tenant.formatId(random.nextInt(workload.documentCount()))
                        + ReaderPartitions.getIdSuffix(partition);
                fetch.addIds(ByteString.copyFromUtf8(id)).addPartitions(partition);
            }
        }
        return fetch;
    }

    /** The other partition has the collection's next texts, and attributes over the same range of times. */
    private List<ReaderResponse> executeProbes(List<ReaderRequest> probes, Path directory) throws IOException {
        Tenant tenant = workload.createTenant();
        PartitionBuilder builder = new PartitionBuilder(
                directory, ReaderProtocol.getLane(Lane.KEYWORD).components().subList(0, 1), workload.getCollection());
        builder.writeSegments(
                workload.documentCount(),
                ticket -> new Document(
                        Tenant.formatId(ticket),
                        tenant.generateText((long) workload.documentCount() + ticket),
                        tenant.generateTicket(ticket, 0).attributes()),
                PROBED_SEGMENT_END_FRACTIONS);
        ReaderLoad load = new ReaderLoad(Runtime.getRuntime().availableProcessors(), 16);
        try (PartitionIndex index = builder.openPartition(directory.resolve("runs"));
                LoopbackReader reader = ReaderProtocol.openReader(Lane.KEYWORD, index, load)) {
            return reader.executeCalls(
                    probes.stream().map(ReaderRequest::toBuilder).toList());
        } finally {
            IOUtils.rm(directory);
        }
    }

    private ReaderRequest createProbe(SearchRequest query) {
        return KeywordProbe.createProbe(createRequest(query), workload.partitionCount());
    }

    private static KeywordRequest createRequest(SearchRequest query) {
        KeywordRequest.Builder request = KeywordRequest.newBuilder()
                .addAllTerms(query.terms())
                .setHitCount(query.rankWindow())
                .setReturnsStatistics(true);
        return (query.filter() == null ? request : request.setFilter(query.filter())).build();
    }

    private static long computeFingerprint(ReaderRequest probe) {
        return Hashing.farmHashFingerprint64()
                .hashBytes(probe.getKeyword().toByteArray())
                .asLong();
    }

    private void readCache(Path file) throws IOException {
        CodedInputStream input =
                CodedInputStream.newInstance(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
        while (!input.isAtEnd()) {
            probeResultsByFingerprint.put(input.readFixed64(), Hits.parseFrom(input.readBytes()));
        }
    }

    private void writeCache(Path file) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        for (Map.Entry<Long, Hits> entry : probeResultsByFingerprint.entrySet()) {
            output.writeFixed64NoTag(entry.getKey());
            output.writeMessageNoTag(entry.getValue());
        }
        output.flush();
        TrueNeighbors.writeAtomically(file, bytes.toByteArray());
    }
}
