package io.tidemark.broker.search;

import com.google.common.primitives.ImmutableIntArray;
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
import java.util.function.ToLongBiFunction;

/**
 * Reads stored documents in rounds of bounded size. Sizes are unknown before a fetch, so a reader stops at a byte limit,
 * and the limit grows only with the memory that the request has reserved.
 */
record DocumentFetcher(FanOut fanOut, Collection collection, int clusterPartitionCount, FieldSelection fields) {
    private static final int MAX_RESULT_BYTES = 64 << 20;
    private static final int MIN_ROUND_BYTES = 128 << 10;
    private static final int MAX_ROUND_BYTES = 2 << 20;
    /** A reader answers a fetch of up to this many ids at once, and queues a larger one behind its paced searches. */
    private static final int MAX_ROUND_ID_COUNT = 128;
    /** Applies after a round that read all of its ids; large documents are read one round at a time. */
    private static final int MAX_CONCURRENT_ROUND_COUNT = 4;

    /** The live documents among the first {@code readIdCount} ids of a round. */
    private record Batch(List<StoredDocument> documents, int readIdCount) {}

    /** {@code partitions} is parallel to {@code ids}. */
    private record PendingBatch(Round round, List<ByteString> ids, ImmutableIntArray partitions) {}

    /** Returns the live documents among the distinct {@code ids}, in that order. */
    List<StoredDocument> fetchDocuments(List<ByteString> ids, Reservation memory) {
        List<StoredDocument> documents = new ArrayList<>(ids.size());
        fetchBatches(ids, (batch, retainedBytes) -> {
            long batchBytes = 0;
            for (StoredDocument stored : batch) {
                StoredDocument document = fields.trimDocument(stored);
                documents.add(document);
                batchBytes += document.getText().size()
                        + document.getAttributes().size()
                        + document.getVector().size();
            }
            memory.reserveBytes(estimateHeapBytes(retainedBytes + batchBytes) - estimateHeapBytes(retainedBytes));
            return batchBytes;
        });
        return documents;
    }

    /** G1 rounds a large array up to whole regions, which can double it. The next round's responses are included. */
    private static long estimateHeapBytes(long retainedBytes) {
        long largeBytes = Math.max(0, retainedBytes - MIN_ROUND_BYTES);
        return retainedBytes + largeBytes + 4 * Math.min(largeBytes, MAX_ROUND_BYTES);
    }

    /** Passes the live documents among the distinct {@code ids} to {@code visitor}, and retains none. */
    void visitDocuments(List<ByteString> ids, Consumer<StoredDocument> visitor) {
        fetchBatches(ids, (batch, _) -> {
            batch.forEach(visitor);
            return 0;
        });
    }

    /** {@code consumer} receives the documents in order and the bytes retained so far, and returns the bytes that it adds. */
    private void fetchBatches(List<ByteString> ids, ToLongBiFunction<List<StoredDocument>, Long> consumer) {
        long totalBytes = 0;
        int roundCount = 1;
        for (int start = 0; start < ids.size(); ) {
            int maxBytes = Math.clamp(totalBytes / roundCount, MIN_ROUND_BYTES, MAX_ROUND_BYTES);
            List<PendingBatch> pendingBatches = new ArrayList<>(roundCount);
            for (int next = start;
                    next < ids.size() && pendingBatches.size() < roundCount;
                    next += MAX_ROUND_ID_COUNT) {
                pendingBatches.add(
                        startBatch(ids.subList(next, Math.min(ids.size(), next + MAX_ROUND_ID_COUNT)), maxBytes));
            }
            fanOut.awaitAllRounds();
            roundCount = MAX_CONCURRENT_ROUND_COUNT;
            for (PendingBatch pending : pendingBatches) {
                Batch batch = mergeResults(pending.round().getResults(), pending.ids(), pending.partitions());
                start += batch.readIdCount();
                totalBytes += consumer.applyAsLong(batch.documents(), totalBytes);
                checkResultSize(totalBytes);
                if (batch.readIdCount() < pending.ids().size()) {
                    roundCount = 1;
                    break;
                }
            }
        }
    }

    private static void checkResultSize(long totalBytes) {
        if (totalBytes > MAX_RESULT_BYTES) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "The documents of this response exceed the limit of " + MAX_RESULT_BYTES
                            + " bytes; lower 'limit', send fewer 'ids' or select fewer 'fields'");
        }
    }

    private PendingBatch startBatch(List<ByteString> ids, int maxBytes) {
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
        return new PendingBatch(round, ids, ImmutableIntArray.copyOf(idPartitions));
    }

    /** Keeps the documents before the first id that some reader did not read. */
    private static Batch mergeResults(
            List<Round.Result> results, List<ByteString> ids, ImmutableIntArray idPartitions) {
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
                if (result.partitions().get(idPartitions.get(--index))) {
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
