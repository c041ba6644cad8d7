package io.tidemark.benchmarks.partition;

import io.tidemark.api.node.Role;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.broker.search.LaneRanking;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.reader.ReaderLane;
import java.io.IOException;
import java.util.Set;

/** Release 0.3.0's protocol, through that release's own {@code LoopbackReader}. */
final class ReaderProtocol {
    private ReaderProtocol() {}

    static ReaderLane getLane(Lane lane) {
        return ReaderLane.fromRoles(Set.of(Role.valueOf(lane.name() + "_READER")));
    }

    /** That release's parser has already applied the standard analyzer. */
    static SearchRequest bindCollection(SearchRequest query, Collection collection) {
        if (collection.getAnalyzerValue() != 0) {
            throw new IllegalArgumentException("--analyzer must be standard with release 0.3.0");
        }
        return query;
    }

    /** Messages have 64 calls whatever {@code load} says, which fills that reader's largest batch. */
    static LoopbackReader openReader(Lane lane, PartitionIndex index, ReaderLoad load) throws IOException {
        return new LoopbackReader(getLane(lane), index, load.threadCount());
    }

    static ReaderRequest.Builder createVectorCall(VectorRequest.Builder request, int partitionCount) {
        int depth = LaneRanking.computeDepth(request.getHitCount(), 1.0 / partitionCount);
        return ReaderRequest.newBuilder().setVector(request.setHitCount(depth));
    }
}
