package io.tidemark.query.batch;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.proto.BatchRequest;
import io.tidemark.api.proto.QueryList;
import io.tidemark.api.proto.ReaderRequest;
import java.util.BitSet;
import java.util.List;

/**
 * Queries with one scope. A root encodes them once, mergers forward the bytes, and only readers decode them.
 *
 * @param encodedQueries a serialized {@link QueryList}
 */
public record QueryBatch(BatchScope scope, int queryCount, ByteString encodedQueries) {
    public static QueryBatch encodeQueries(BatchScope scope, List<ReaderRequest> queries) {
        return new QueryBatch(
                scope,
                queries.size(),
                QueryList.newBuilder().addAllQueries(queries).build().toByteString());
    }

    /** Returns the queries of all {@code batches}, which must have one scope, in their order. */
    public static QueryBatch joinBatches(List<QueryBatch> batches) {
        return batches.size() == 1
                ? batches.getFirst()
                : new QueryBatch(
                        batches.getFirst().scope,
                        batches.stream().mapToInt(QueryBatch::queryCount).sum(),
                        ByteStrings.concatenateParts(Lists.transform(batches, QueryBatch::encodedQueries)));
    }

    public static QueryBatch fromRequest(BatchRequest request) {
        BitSet partitions = BitSet.valueOf(request.getPartitions().asReadOnlyByteBuffer());
        return new QueryBatch(
                new BatchScope(request.getLane(), request.getCollectionId(), request.getSnapshotTs(), partitions),
                request.getQueryCount(),
                request.getQueries());
    }

    public BatchRequest toRequest(long batchId, int timeoutMs) {
        return BatchRequest.newBuilder()
                .setBatchId(batchId)
                .setTimeoutMs(timeoutMs)
                .setLane(scope.lane())
                .setCollectionId(scope.collectionId())
                .setSnapshotTs(scope.snapshotTs())
                .setPartitions(ByteString.copyFrom(scope.partitions().toByteArray()))
                .setQueryCount(queryCount)
                .setQueries(encodedQueries)
                .build();
    }

    public List<ReaderRequest> decodeQueries() {
        try {
            return QueryList.parseFrom(encodedQueries).getQueriesList();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("The queries of a batch are not a serialized QueryList", e);
        }
    }

    public QueryBatch withPartitions(BitSet subset) {
        return new QueryBatch(scope.withPartitions(subset), queryCount, encodedQueries);
    }

    /** Returns the queries at {@code indexes}, for a retry. */
    public QueryBatch selectQueries(BitSet indexes) {
        return indexes.cardinality() == queryCount
                ? this
                : encodeQueries(
                        scope, indexes.stream().mapToObj(decodeQueries()::get).toList());
    }
}
