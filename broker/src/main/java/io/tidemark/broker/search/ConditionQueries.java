package io.tidemark.broker.search;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.TextConditions.Match;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.broker.search.ConditionalVectorRanking.Neighbours;
import io.tidemark.query.merge.LaneHit;
import io.tidemark.query.merge.Ranking;
import io.tidemark.query.merge.ResultMerger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sends the queries of a {@link ConditionalVectorRanking} to the readers.
 *
 * @param keywordRanking the search's keyword window, whose statistics no reader needs to count again
 * @param vectorRequest that of the first page of neighbours
 */
record ConditionQueries(
        SnapshotRead read, SearchRequest request, LaneRanking.Result keywordRanking, VectorRequest vectorRequest)
        implements ConditionalVectorRanking.Lanes {
    private static final int MAX_IDS_PER_QUERY = 1_024;

    /** Returns true if the keyword window holds every document that qualifies. */
    boolean isKeywordRankingComplete() {
        return request.parsedQuery().requiresKeywordMatch()
                && keywordRanking.hits().size() < request.rankWindow();
    }

    @Override
    public Neighbours listNeighbours(LaneHit after, int hitCount) {
        LaneRanking.Result page = new LaneRanking(
                        read,
                        request,
                        Lane.VECTOR,
                        hitCount,
                        after.toSearchAfter(),
                        keywordRanking.statistics(),
                        Aggregation.NONE,
                        List.of())
                .awaitResult();
        return new Neighbours(page.hits(), page.hits().size() < hitCount, page.omitsMatches());
    }

    @Override
    public List<LaneHit> listQualifying(@Nullable LaneHit after, int hitCount) {
        if (isKeywordRankingComplete() && after == null && keywordRanking.hits().size() < hitCount) {
            return keywordRanking.hits();
        }
        KeywordRequest.Builder keyword = createKeywordRequest(hitCount);
        if (request.filter() != null) {
            keyword.setFilter(request.filter());
        }
        ReaderRequest.Builder query = ReaderRequest.newBuilder()
                .setKeyword(after == null ? keyword : keyword.setAfter(after.toSearchAfter()))
                .setPartitionCount(read.getCollection().getPartitionCount());
        Ranking<LaneHit> page = awaitRanking(read.startQuery(Lane.KEYWORD, read.getPartitions(), query));
        if (!page.hasTopElements(hitCount)) {
            page = awaitRanking(read.startQuery(Lane.KEYWORD, read.getPartitions(), query.clearPartitionCount()));
        }
        return new ArrayList<>(page.elements());
    }

    @Override
    public List<LaneHit> retainQualifying(List<LaneHit> neighbours) {
        List<LaneHit> qualifying = isKeywordRankingComplete()
                ? keywordRanking.hits()
                : queryByIds(
                        Lane.KEYWORD,
                        neighbours,
                        ids -> ReaderRequest.newBuilder()
                                .setKeyword(createKeywordRequest(ids.size()).addAllCandidateIds(ids)));
        Set<ByteString> qualifyingIds = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
        qualifying.forEach(hit -> qualifyingIds.add(hit.id()));
        return neighbours.stream()
                .filter(hit -> qualifyingIds.contains(hit.id()))
                .toList();
    }

    @Override
    public List<LaneHit> scoreVectors(List<LaneHit> documents, int hitCount) {
        return queryByIds(
                Lane.VECTOR,
                documents,
                ids -> ReaderRequest.newBuilder()
                        .setVector(vectorRequest.toBuilder()
                                .clearFilter()
                                .setHitCount(hitCount)
                                .addAllCandidateIds(ids)));
    }

    /** Matches the documents that satisfy the conditions. Only {@code "match": "all"} needs the terms for that. */
    private KeywordRequest.Builder createKeywordRequest(int hitCount) {
        KeywordRequest.Builder keyword =
                KeywordRequest.newBuilder().setHitCount(hitCount).setTextFieldMask(request.textFieldMask());
        return getConditions().getMatch() == Match.ALL
                ? keyword.setConditions(getConditions())
                        .addAllTerms(request.terms())
                        .setStatistics(keywordRanking.statistics())
                : keyword.setConditions(getConditions().toBuilder()
                        .setMatch(Match.FILTER)
                        .clearPrefix()
                        .clearPrefixClause());
    }

    /** A reader looks for each id in each partition of a query, so the ids are grouped by partition. */
    private List<LaneHit> queryByIds(
            Lane lane, List<LaneHit> documents, Function<List<ByteString>, ReaderRequest.Builder> queryFactory) {
        List<ByteString> groupedIds = new ArrayList<>();
        documents.stream()
                .map(LaneHit::id)
                .collect(Collectors.groupingBy(read::getPartition, TreeMap::new, Collectors.toList()))
                .values()
                .forEach(groupedIds::addAll);
        List<PendingQuery> queries = new ArrayList<>();
        for (List<ByteString> ids : Lists.partition(groupedIds, MAX_IDS_PER_QUERY)) {
            BitSet partitions = new BitSet();
            ids.forEach(id -> partitions.set(read.getPartition(id)));
            queries.add(read.startQuery(lane, partitions, queryFactory.apply(ids)));
        }
        List<LaneHit> hits = new ArrayList<>();
        queries.forEach(query -> hits.addAll(awaitRanking(query).elements()));
        // SearchSizes covers the current pages, and the earlier ones are garbage.
        read.releaseResults();
        return hits;
    }

    private static Ranking<LaneHit> awaitRanking(PendingQuery query) {
        return ResultMerger.getRanking(query.awaitResult().getHits());
    }

    private TextConditions getConditions() {
        return Objects.requireNonNull(request.parsedQuery().conditions());
    }
}
