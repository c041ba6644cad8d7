package io.tidemark.benchmarks.partition;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StatisticsRequest;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.query.merge.RankDepth;
import io.tidemark.text.Embedding;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Sends the calls that one of a collection's {@code partitionCount} partitions receives for hybrid queries. */
record LaneCalls(LoopbackReader reader, int partitionCount) {
    /** Sends the statistics round, the search, and this partition's share of the text fetches. */
    void searchKeywords(List<SearchRequest> queries) {
        List<ReaderResponse> statistics = reader.executeCalls(queries.stream()
                .map(query -> ReaderRequest.newBuilder()
                        .setStatistics(StatisticsRequest.newBuilder().addAllTerms(query.terms())))
                .toList());
        List<ReaderResponse> results = reader.executeCalls(IntStream.range(0, queries.size())
                .mapToObj(i ->
                        createKeywordRequest(queries.get(i), statistics.get(i).getStatistics()))
                .toList());
        List<ReaderRequest.Builder> fetches = new ArrayList<>();
        for (int i = 0; i < queries.size(); i++) {
            Hits hits = results.get(i).getHits();
            if (i % partitionCount < queries.get(i).limit() && hits.getIdsCount() > 0) {
                fetches.add(ReaderRequest.newBuilder()
                        .setFetch(
                                FetchRequest.newBuilder().addIds(hits.getIds(0)).addPartitions(0)));
            }
        }
        reader.executeCalls(fetches);
    }

    List<Hits> searchVectors(List<SearchRequest> queries, boolean exact) {
        return reader
                .executeCalls(queries.stream()
                        .map(query -> createVectorRequest(query, exact))
                        .toList())
                .stream()
                .map(ReaderResponse::getHits)
                .toList();
    }

    /** Returns the mean fraction of the exact hits that the approximate search returns, comparing ids. */
    double measureRecall(List<SearchRequest> queries) {
        List<Hits> expected = searchVectors(queries, /* exact= */ true);
        List<Hits> actual = searchVectors(queries, /* exact= */ false);
        return IntStream.range(0, queries.size())
                .mapToDouble(i -> expected.get(i).getIdsList().stream()
                        .mapToInt(id -> actual.get(i).getIdsList().contains(id) ? 1 : 0)
                        .average()
                        .orElse(1))
                .average()
                .orElseThrow();
    }

    /** The other partitions are assumed to have the same statistics. */
    private ReaderRequest.Builder createKeywordRequest(SearchRequest query, Statistics local) {
        Statistics.Builder statistics = Statistics.newBuilder()
                .setDocumentCount(local.getDocumentCount() * partitionCount)
                .setTotalLength(local.getTotalLength() * partitionCount);
        local.getDocumentFrequenciesList()
                .forEach(frequency -> statistics.addDocumentFrequencies(frequency * partitionCount));
        KeywordRequest.Builder request = KeywordRequest.newBuilder()
                .addAllTerms(query.terms())
                .setStatistics(statistics)
                .setHitCount(computeDepth(query));
        if (query.filter() != null) {
            request.setFilter(query.filter());
        }
        return ReaderRequest.newBuilder().setKeyword(request);
    }

    private ReaderRequest.Builder createVectorRequest(SearchRequest query, boolean exact) {
        VectorRequest.Builder request = VectorRequest.newBuilder()
                .setVector(ByteString.copyFrom(Embedding.embedText(query.query())))
                .setHitCount(computeDepth(query))
                .setExact(exact)
                .setCollectionPartitionCount(partitionCount);
        if (query.filter() != null) {
            request.setFilter(query.filter());
        }
        return ReaderRequest.newBuilder().setVector(request);
    }

    private int computeDepth(SearchRequest query) {
        return RankDepth.computeDepth(query.rankWindow(), 1.0 / partitionCount);
    }
}
