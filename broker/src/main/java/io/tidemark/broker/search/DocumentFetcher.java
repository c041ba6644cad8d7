package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.StoredDocuments;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.fanout.FanOut;
import io.tidemark.broker.fanout.Round;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Reads stored documents in rounds of bounded size. Sizes are unknown before a fetch, so a reader stops at a byte limit,
 * and the limit grows only with the memory that the request has reserved.
 */
record DocumentFetcher(FanOut fanOut, Collection collection, int clusterPartitionCount, FieldSelection fields) {
    private static final int MAX_RESULT_BYTES = 64 << 20;
    private static final int MIN_ROUND_BYTES = 128 << 10;
    private static final int MAX_ROUND_BYTES = 2 << 20;
    /** Bounds how long one call delays the other look-ups on a reader. */
    private static final int MAX_ROUND_ID_COUNT = 256;

    /** The live documents among the first {@code readIdCount} ids of a round. */
    private record Batch(List<StoredDocument> documents, int readIdCount) {}

    /** Returns the live documents among the distinct {@code ids}, in that order. */
    List<StoredDocument> fetchDocuments(List<ByteString> ids, Reservation memory) {
        List<StoredDocument> documents = new ArrayList<>(ids.size());
        long totalBytes = 0;
        for (int start = 0; start < ids.size(); ) {
            Batch batch = fetchBatch(ids, start, Math.clamp(totalBytes, MIN_ROUND_BYTES, MAX_ROUND_BYTES));
            start += batch.readIdCount();
            long batchBytes = 0;
            for (StoredDocument stored : batch.documents()) {
                StoredDocument document = fields.trimDocument(stored);
                documents.add(document);
                batchBytes += document.getText().size()
                        + document.getAttributes().size()
                        + document.getVector().size();
            }
            totalBytes += batchBytes;
            if (totalBytes > MAX_RESULT_BYTES) {
                throw new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        "The documents of this response exceed the limit of " + MAX_RESULT_BYTES
                                + " bytes; lower 'limit', send fewer 'ids' or select fewer 'fields'");
            }
            memory.reserveBytes(batchBytes);
        }
        return documents;
    }

    /** Passes the live documents among the distinct {@code ids} to {@code visitor}, and holds one round at a time. */
    void visitDocuments(List<ByteString> ids, Consumer<StoredDocument> visitor) {
        for (int start = 0; start < ids.size(); ) {
            Batch batch = fetchBatch(ids, start, MIN_ROUND_BYTES);
            batch.documents().forEach(visitor);
            start += batch.readIdCount();
        }
    }

    private Batch fetchBatch(List<ByteString> allIds, int start, int maxBytes) {
        List<ByteString> ids = allIds.subList(start, Math.min(allIds.size(), start + MAX_ROUND_ID_COUNT));
        int[] idPartitions = new int[ids.size()];
        BitSet needed = new BitSet();
        for (int i = 0; i < idPartitions.length; i++) {
            idPartitions[i] = Partitioning.getPartition(collection, ids.get(i), clusterPartitionCount);
            needed.set(idPartitions[i]);
        }
        Round round = fanOut.startRound(Lane.KEYWORD, needed, subset -> {
            FetchRequest.Builder request = FetchRequest.newBuilder()
                    .setMaxBytes(maxBytes)
                    .setOmitsText(!fields.hasText())
                    .setOmitsVector(!fields.hasVector());
            for (int i = 0; i < idPartitions.length; i++) {
                if (subset.get(idPartitions[i])) {
                    request.addIds(ids.get(i)).addPartitions(idPartitions[i]);
                }
            }
            return ReaderRequest.newBuilder().setFetch(request);
        });
        fanOut.awaitRound(round);
        return mergeResults(round.getResults(), ids, idPartitions);
    }

    /** Keeps the documents before the first id that some reader did not read. */
    private static Batch mergeResults(List<Round.Result> results, List<ByteString> ids, int[] idPartitions) {
        if (results.size() == 1) {
            StoredDocuments stored = results.getFirst().response().getDocuments();
            return new Batch(stored.getDocumentsList(), ids.size() - stored.getUnreadIdCount());
        }
        Map<ByteString, StoredDocument> documentsById = HashMap.newHashMap(ids.size());
        int readIdCount = ids.size();
        for (Round.Result result : results) {
            StoredDocuments stored = result.response().getDocuments();
            stored.getDocumentsList().forEach(document -> documentsById.put(document.getId(), document));
            int index = ids.size();
            for (int unreadCount = stored.getUnreadIdCount(); unreadCount > 0; ) {
                if (result.partitions().get(idPartitions[--index])) {
                    unreadCount--;
                }
            }
            readIdCount = Math.min(readIdCount, index);
        }
        return new Batch(
                ids.subList(0, readIdCount).stream()
                        .map(documentsById::get)
                        .filter(Objects::nonNull)
                        .toList(),
                readIdCount);
    }
}
