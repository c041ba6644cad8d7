package io.tidemark.benchmarks.partition;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.text.Embedding;
import java.util.List;
import java.util.function.Function;

/** The calls that one of {@code partitionCount} partitions receives in the vector lane. */
record VectorCalls(LoopbackReader reader, int partitionCount) {
    /** Returns a task that only sends the calls and waits for them. */
    Runnable prepareCalls(List<SearchRequest> queries) {
        List<ReaderRequest.Builder> calls = queries.stream()
                .map(query -> createFirstCall(query, partitionCount))
                .toList();
        return () -> reader.executeCalls(calls);
    }

    List<Hits> searchFirstRound(List<SearchRequest> queries) {
        return searchHits(queries, query -> createFirstCall(query, partitionCount));
    }

    /** The second round, which a root sends if a partition may have withheld a hit. */
    List<Hits> searchAtFullDepth(List<SearchRequest> queries) {
        return searchHits(queries, query -> ReaderRequest.newBuilder().setVector(createRequest(query, partitionCount)));
    }

    List<Hits> searchExactly(List<SearchRequest> queries) {
        return searchHits(
                queries,
                query -> ReaderRequest.newBuilder()
                        .setVector(createRequest(query, partitionCount).setExact(true)));
    }

    private List<Hits> searchHits(
            List<SearchRequest> queries, Function<SearchRequest, ReaderRequest.Builder> callFactory) {
        return reader.executeCalls(queries.stream().map(callFactory).toList()).stream()
                .map(ReaderResponse::getHits)
                .toList();
    }

    static ReaderRequest.Builder createFirstCall(SearchRequest query, int partitionCount) {
        return ReaderProtocol.createVectorCall(createRequest(query, partitionCount), partitionCount);
    }

    private static VectorRequest.Builder createRequest(SearchRequest query, int partitionCount) {
        VectorRequest.Builder request = query.vector().isEmpty()
                ? VectorRequest.newBuilder().setVector(ByteString.copyFrom(Embedding.embedText(query.query())))
                : VectorRequest.newBuilder().setFloatVector(query.vector());
        request.setHitCount(query.rankWindow()).setCollectionPartitionCount(partitionCount);
        return query.filter() == null ? request : request.setFilter(query.filter());
    }
}
