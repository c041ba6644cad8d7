package io.tidemark.benchmarks.replay;

import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.Analyzer;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A Tidemark cluster whose collections are sized by {@link #computePartitionCount}.
 *
 * @param analyzer null for the server's default
 */
public record TidemarkEngine(
        TidemarkClient client,
        int documentsPerPartition,
        @Nullable Analyzer analyzer) implements SearchEngine {
    /** The sizing rule of {@code docs/benchmarking.md}. */
    public static final int DEFAULT_DOCUMENTS_PER_PARTITION = 500_000;

    private static final int MAX_SMALL_PARTITION_COUNT = 200;
    private static final int FULL_PARTITION_DOCUMENT_COUNT = 15_000_000;

    /** The compared products and earlier releases index the standard tokens. */
    public static final CollectionSettings SETTINGS = CollectionSettings.DEFAULT.withAnalyzer(Analyzer.STANDARD);

    public TidemarkEngine(TidemarkClient client, int documentsPerPartition) {
        this(client, documentsPerPartition, SETTINGS.analyzer());
    }

    /** Beyond {@link #MAX_SMALL_PARTITION_COUNT}, partitions grow until they are full. */
    public static long computePartitionCount(long documentCount, int documentsPerPartition) {
        return Math.max(
                Math.clamp(Math.ceilDiv(documentCount, documentsPerPartition), 1, MAX_SMALL_PARTITION_COUNT),
                Math.ceilDiv(documentCount, Math.max(documentsPerPartition, FULL_PARTITION_DOCUMENT_COUNT)));
    }

    /** @param creator creates the collection with the given settings */
    static void createSizedCollection(
            Workload.CollectionLine collection,
            int documentsPerPartition,
            @Nullable Analyzer analyzer,
            Consumer<CollectionSettings> creator) {
        long partitionCount = computePartitionCount(collection.expectedDocumentCount(), documentsPerPartition);
        CollectionSettings settings = SETTINGS.withAnalyzer(analyzer);
        try {
            creator.accept(settings.withPartitions(Math.toIntExact(partitionCount)));
        } catch (TidemarkClientException e) {
            if (partitionCount == 1 || !e.getCode().equals("invalid_request")) {
                throw e;
            }
            // The cluster has fewer partitions than the rule asks for.
            creator.accept(settings);
        }
    }

    @Override
    public void createCollection(Workload.CollectionLine collection) {
        createSizedCollection(
                collection,
                documentsPerPartition,
                analyzer,
                settings -> client.createCollection(collection.collection(), settings));
        if (client.getCollection(collection.collection()).documentCount() > 0) {
            throw new IllegalStateException("collection " + collection.collection()
                    + " already holds documents; delete it, or pass --skip-load");
        }
    }

    @Override
    public long write(String collection, WriteRequest request) {
        return client.write(collection, request);
    }

    @Override
    public SearchResponse search(String collection, SearchRequest request) {
        return client.search(collection, request);
    }
}
