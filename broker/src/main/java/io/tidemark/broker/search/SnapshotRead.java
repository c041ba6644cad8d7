package io.tidemark.broker.search;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StatisticsRequest;
import io.tidemark.broker.admission.AdmissionController.Permit;
import io.tidemark.broker.fanout.FanOut;
import io.tidemark.broker.fanout.Round;
import java.util.BitSet;
import java.util.List;

/** An admitted read of one collection at one snapshot. Closing it cancels its calls and releases its permit. */
final class SnapshotRead implements AutoCloseable {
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

    int getPartition(ByteString id) {
        return Partitioning.getPartition(collection, id, clusterPartitionCount);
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

    DocumentFetcher createFetcher(FieldSelection fields) {
        return new DocumentFetcher(fanOut, collection, clusterPartitionCount, fields);
    }

    @Override
    public void close() {
        fanOut.close();
        permit.close();
    }
}
