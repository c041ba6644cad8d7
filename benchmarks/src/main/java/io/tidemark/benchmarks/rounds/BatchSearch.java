package io.tidemark.benchmarks.rounds;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.proto.Candidates;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.ScoreFloor;
import io.tidemark.api.proto.StatisticsRequest;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.query.merge.LaneHit;
import io.tidemark.query.merge.Ranking;
import io.tidemark.query.merge.ResultMerger;
import io.tidemark.query.proof.CandidateProof;
import io.tidemark.query.proof.KeywordProbe;
import io.tidemark.text.Embedding;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The rounds that a root sends for the first pages of a batch of hybrid queries. */
record BatchSearch(RoundExecutor readers, List<SearchRequest> queries, int probedPartition) {
    private static final float CACHED_MARGIN = 0.01f;

    /** @param candidateCount the ids that the root received for rescoring */
    record Outcome(List<LaneHit> hits, boolean isRepeated, int candidateCount) {}

    List<Outcome> searchQueries(Strategy strategy) {
        List<KeywordRequest> requests =
                queries.stream().map(BatchSearch::createKeywordRequest).toList();
        return switch (strategy) {
            case PROBE ->
                searchAfterProbe(mapQueries(i ->
                        requests.get(i).toBuilder().setReturnsStatistics(true).build()));
            case STATISTICS -> searchAfterStatistics(requests);
            case CACHED -> searchWithCachedStatistics(requests);
            case VECTOR ->
                searchHits(queries.stream().map(this::createVectorQuery).toList());
        };
    }

    private List<Outcome> searchAfterProbe(List<KeywordRequest> requests) {
        int partitionCount = readers.getPartitionCount();
        List<ReaderResponse> probes = readers.executeProbes(
                mapQueries(i -> KeywordProbe.createProbe(requests.get(i), partitionCount)), probedPartition);
        return searchCandidates(mapQueries(i -> KeywordProbe.createCandidateRequest(
                requests.get(i), probes.get(i).getHits(), partitionCount)));
    }

    private List<Outcome> searchAfterStatistics(List<KeywordRequest> requests) {
        List<ReaderResponse> counts = readers.executeRound(createStatisticsQueries());
        return searchHits(mapQueries(i -> createQuery(
                requests.get(i).toBuilder().setStatistics(counts.get(i).getStatistics()))));
    }

    private List<Outcome> searchWithCachedStatistics(List<KeywordRequest> requests) {
        List<ReaderResponse> counts = readers.readCachedResults(createStatisticsQueries());
        return searchCandidates(mapQueries(i -> requests.get(i).toBuilder()
                .setStatistics(counts.get(i).getStatistics())
                .setFloor(ScoreFloor.newBuilder().setMargin(CACHED_MARGIN))
                .build()));
    }

    private List<Outcome> searchCandidates(List<KeywordRequest> requests) {
        List<ReaderResponse> results = readers.executeRound(mapQueries(i -> createQuery(requests.get(i).toBuilder())));
        return mapQueries(i -> {
            ReaderResponse result = results.get(i);
            List<LaneHit> hits = CandidateProof.proveTopHits(requests.get(i), result);
            ReaderRequest exact =
                    createQuery(requests.get(i).toBuilder().clearFloor().setStatistics(result.getStatistics()));
            return new Outcome(hits == null ? repeatAtFullDepth(exact) : hits, hits == null, countCandidates(result));
        });
    }

    private List<Outcome> searchHits(List<ReaderRequest> requests) {
        List<ReaderResponse> results = readers.executeRound(requests);
        return mapQueries(i -> {
            Ranking<LaneHit> ranking = ResultMerger.getRanking(results.get(i).getHits());
            boolean isComplete = ranking.hasTopElements(queries.get(i).rankWindow());
            return new Outcome(isComplete ? ranking.elements() : repeatAtFullDepth(requests.get(i)), !isComplete, 0);
        });
    }

    private List<LaneHit> repeatAtFullDepth(ReaderRequest request) {
        ReaderResponse result = readers.executeRound(
                        List.of(request.toBuilder().clearPartitionCount().build()))
                .getFirst();
        return ResultMerger.getRanking(result.getHits()).elements();
    }

    private <T> List<T> mapQueries(IntFunction<T> mapper) {
        return IntStream.range(0, queries.size()).mapToObj(mapper).toList();
    }

    private List<ReaderRequest> createStatisticsQueries() {
        return mapQueries(i -> ReaderRequest.newBuilder()
                .setStatistics(StatisticsRequest.newBuilder()
                        .addAllTerms(queries.get(i).terms()))
                .build());
    }

    private ReaderRequest createQuery(KeywordRequest.Builder request) {
        return ReaderRequest.newBuilder()
                .setPartitionCount(readers.getPartitionCount())
                .setKeyword(request)
                .build();
    }

    private static KeywordRequest createKeywordRequest(SearchRequest query) {
        KeywordRequest.Builder request =
                KeywordRequest.newBuilder().addAllTerms(query.terms()).setHitCount(query.rankWindow());
        return (query.filter() == null ? request : request.setFilter(query.filter())).build();
    }

    private ReaderRequest createVectorQuery(SearchRequest query) {
        VectorRequest.Builder request = VectorRequest.newBuilder()
                .setVector(ByteString.copyFrom(Embedding.embedText(query.query())))
                .setHitCount(query.rankWindow())
                .setCollectionPartitionCount(readers.getPartitionCount());
        return ReaderRequest.newBuilder()
                .setPartitionCount(readers.getPartitionCount())
                .setVector(query.filter() == null ? request : request.setFilter(query.filter()))
                .build();
    }

    private static int countCandidates(ReaderResponse result) {
        try {
            return Candidates.parseFrom(result.getCandidates()).getCommitTimestampsCount();
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
