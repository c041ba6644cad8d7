package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Statistics;
import io.tidemark.index.spi.PartitionSources;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Runs a {@link KeywordBatch} of one query. */
public final class KeywordSearch {
    private KeywordSearch() {}

    /** As {@link KeywordBatch#addStatistics}. */
    public static Statistics computeStatistics(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            List<ByteString> terms,
            int fieldMask) {
        KeywordBatch batch = new KeywordBatch(partitions, collectionId, snapshotTs);
        return executeQuery(batch, batch.addStatistics(terms, fieldMask, () -> false));
    }

    /** As {@link KeywordBatch#addSearch}. */
    public static Hits searchHits(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            KeywordRequest request) {
        return searchHits(partitions, collectionId, snapshotTs, request, () -> false, _ -> {});
    }

    /** As {@link KeywordBatch#addSearch}. */
    public static Hits searchHits(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            KeywordRequest request,
            BooleanSupplier isAbandoned,
            LongConsumer responseSizeCheck) {
        KeywordBatch batch = new KeywordBatch(partitions, collectionId, snapshotTs);
        return executeQuery(batch, batch.addSearch(request, isAbandoned, responseSizeCheck));
    }

    /** As {@link KeywordBatch#addCandidateSearch}. */
    public static ReaderResponse.Builder searchCandidates(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            KeywordRequest request) {
        KeywordBatch batch = new KeywordBatch(partitions, collectionId, snapshotTs);
        return executeQuery(batch, batch.addCandidateSearch(request, () -> false));
    }

    private static <T> T executeQuery(KeywordBatch batch, Supplier<T> query) {
        batch.execute();
        return query.get();
    }
}
