package io.tidemark.benchmarks.partition;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.reader.ReaderLane;
import java.io.IOException;
import java.util.Set;

/** Creates a lane's readers and calls. */
final class ReaderProtocol {
    private ReaderProtocol() {}

    static ReaderLane getLane(Lane lane) {
        return ReaderLane.fromRoles(Set.of(lane == Lane.KEYWORD ? Role.KEYWORD_READER : Role.VECTOR_READER));
    }

    static SearchRequest bindCollection(SearchRequest query, Collection collection) {
        return query.bindCollection(collection);
    }

    /** The reader answers at the snapshot that {@code index} has now. */
    static LoopbackReader openReader(Lane lane, PartitionIndex index, ReaderLoad load) throws IOException {
        return new LoopbackReader(getLane(lane), index, load.threadCount(), load.batchSize());
    }

    /** Asks for the hits that one of {@code partitionCount} partitions is likely to contribute. */
    static ReaderRequest.Builder createVectorCall(VectorRequest.Builder request, int partitionCount) {
        return ReaderRequest.newBuilder().setPartitionCount(partitionCount).setVector(request);
    }
}
