package io.tidemark.broker.search;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StatisticsRequest;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.broker.admission.AdmissionController.Permit;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.fanout.FanOut;
import io.tidemark.broker.fanout.Round;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** An admitted read of one collection at one snapshot. Closing it cancels its calls and releases its permit. */
final class SnapshotRead implements AutoCloseable {
    private static final int MAX_RESULT_BYTES = 64 << 20;
    /** Document sizes are unknown before a fetch, so large pages start with a small batch that measures them. */
    private static final int FIRST_FETCH_COUNT = 32;

    private static final int TARGET_FETCH_BYTES = 2 << 20;
    private static final int MAX_FETCH_COUNT = 256;

    private final Collection collection;
    private final BitSet partitions;
    private final int clusterPartitionCount;
    private final FanOut fanOut;
    private final Permit permit;

    SnapshotRead(Collection collection, BitSet partitions, int clusterPartitionCount, FanOut fanOut, Permit permit) {
        this.collection = collection;
        this.partitions = partitions;
        this.clusterPartitionCount = clusterPartitionCount;
        this.fanOut = fanOut;
        this.permit = permit;
    }

    Collection getCollection() {
        return collection;
    }

    BitSet getPartitions() {
        return partitions;
    }

    FanOut getFanOut() {
        return fanOut;
    }

    long getSnapshotTs() {
        return fanOut.getSnapshotTs();
    }

    Statistics computeStatistics(List<ByteString> terms) {
        StatisticsRequest request =
                StatisticsRequest.newBuilder().addAllTerms(terms).build();
        Round round = fanOut.startRound(
                Lane.KEYWORD, partitions, subset -> ReaderRequest.newBuilder().setStatistics(request));
        fanOut.awaitRound(round);
        long documentCount = 0;
        long totalLength = 0;
        long[] documentFrequencies = new long[terms.size()];
        for (Round.Result result : round.getResults()) {
            Statistics part = result.response().getStatistics();
            documentCount += part.getDocumentCount();
            totalLength += part.getTotalLength();
            for (int i = 0; i < documentFrequencies.length; i++) {
                documentFrequencies[i] += part.getDocumentFrequencies(i);
            }
        }
        return Statistics.newBuilder()
                .setDocumentCount(documentCount)
                .setTotalLength(totalLength)
                .addAllDocumentFrequencies(Longs.asList(documentFrequencies))
                .build();
    }

    /** Returns the live documents among the distinct {@code ids}, in that order. */
    List<StoredDocument> fetchDocuments(List<ByteString> ids, Reservation memory) {
        List<StoredDocument> documents = new ArrayList<>(ids.size());
        long totalBytes = 0;
        int batchSize = FIRST_FETCH_COUNT;
        for (int start = 0; start < ids.size(); ) {
            List<ByteString> batchIds = ids.subList(start, Math.min(ids.size(), start + batchSize));
            start += batchIds.size();
            long batchBytes = 0;
            for (StoredDocument document : fetchBatch(batchIds)) {
                documents.add(document);
                batchBytes +=
                        document.getText().size() + document.getAttributes().size();
            }
            totalBytes += batchBytes;
            if (totalBytes > MAX_RESULT_BYTES) {
                throw new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        "The documents of this response exceed the limit of " + MAX_RESULT_BYTES
                                + " bytes; lower 'limit' or send fewer 'ids'");
            }
            memory.reserveBytes(batchBytes);
            long averageBytes = 1 + totalBytes / Math.max(1, documents.size());
            batchSize = Math.clamp(TARGET_FETCH_BYTES / averageBytes, 1, MAX_FETCH_COUNT);
        }
        return documents;
    }

    @Override
    public void close() {
        fanOut.close();
        permit.close();
    }

    private List<StoredDocument> fetchBatch(List<ByteString> ids) {
        int[] idPartitions = new int[ids.size()];
        BitSet needed = new BitSet();
        for (int i = 0; i < idPartitions.length; i++) {
            idPartitions[i] = Partitioning.getPartition(collection, ids.get(i), clusterPartitionCount);
            needed.set(idPartitions[i]);
        }
        Round round = fanOut.startRound(Lane.KEYWORD, needed, subset -> {
            FetchRequest.Builder request = FetchRequest.newBuilder();
            for (int i = 0; i < idPartitions.length; i++) {
                if (subset.get(idPartitions[i])) {
                    request.addIds(ids.get(i)).addPartitions(idPartitions[i]);
                }
            }
            return ReaderRequest.newBuilder().setFetch(request);
        });
        fanOut.awaitRound(round);
        List<Round.Result> results = round.getResults();
        if (results.size() == 1) {
            return results.getFirst().response().getDocuments().getDocumentsList();
        }
        Map<ByteString, StoredDocument> documentsById = HashMap.newHashMap(ids.size());
        for (Round.Result result : results) {
            result.response()
                    .getDocuments()
                    .getDocumentsList()
                    .forEach(document -> documentsById.put(document.getId(), document));
        }
        return ids.stream().map(documentsById::get).filter(Objects::nonNull).toList();
    }
}
