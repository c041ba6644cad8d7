package io.tidemark.query.merge;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.CorrectionLimits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Demand;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.ReaderLoad;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StoredDocuments;
import io.tidemark.api.proto.WordCounts;
import io.tidemark.query.batch.ByteStrings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Merges the results of one query on disjoint sets of partitions. The operation is associative, so a reader's threads, mergers
 * and roots apply it in any grouping. A result describes its own order and limit, so no merger decodes a query.
 * A result for a share of the partitions keeps only its {@link RankDepth}; the grouping then decides only where a ranking is truncated.
 */
public final class ResultMerger {

    private ResultMerger() {}

    public static ReaderResponse createFailure(TidemarkException refusal) {
        return ReaderResponse.newBuilder().setFailure(refusal.toFailure()).build();
    }

    public static ReaderResponse mergeResults(List<ReaderResponse> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        ReaderResponse.Builder merged = ReaderResponse.newBuilder();
        for (ReaderResponse part : parts) {
            if (part.hasFailure()) {
                return part;
            }
            addFieldTypes(part, merged);
        }
        averageLoads(parts, merged);
        try {
            addKindResults(parts, merged);
        } catch (TidemarkException refusal) {
            return createFailure(refusal);
        }
        return merged.build();
    }

    private static void averageLoads(List<ReaderResponse> parts, ReaderResponse.Builder merged) {
        int readerCount = 0;
        float queueSeconds = 0;
        float batchSeconds = 0;
        float classFactor = 0;
        float sharedFactor = 0;
        for (ReaderResponse part : parts) {
            ReaderLoad load = part.getLoad();
            readerCount += load.getReaderCount();
            queueSeconds += load.getReaderCount() * load.getQueueSeconds();
            batchSeconds += load.getReaderCount() * load.getBatchSeconds();
            classFactor += load.getReaderCount() * load.getDemand().getClassFactor();
            sharedFactor += load.getReaderCount() * load.getDemand().getSharedFactor();
        }
        if (readerCount > 0) {
            merged.getLoadBuilder()
                    .setReaderCount(readerCount)
                    .setQueueSeconds(queueSeconds / readerCount)
                    .setBatchSeconds(batchSeconds / readerCount)
                    .setDemand(Demand.newBuilder()
                            .setClassFactor(classFactor / readerCount)
                            .setSharedFactor(sharedFactor / readerCount));
        }
    }

    private static void addKindResults(List<ReaderResponse> parts, ReaderResponse.Builder merged) {
        ReaderResponse first = parts.getFirst();
        CorrectionLimits limits = new CorrectionLimits();
        for (int word = 0; word < first.getWordCountsCount(); word++) {
            merged.addWordCounts(sumWordCounts(parts, word, limits));
        }
        if (first.hasStatistics()) {
            merged.setStatistics(sumStatistics(parts));
        }
        if (first.hasCandidates()) {
            merged.setCandidates(ByteStrings.concatenateParts(Lists.transform(parts, ReaderResponse::getCandidates)));
        } else if (first.hasDocuments()) {
            StoredDocuments.Builder documents = merged.getDocumentsBuilder();
            parts.forEach(part -> documents
                    .addAllDocuments(part.getDocuments().getDocumentsList())
                    .setUnreadIdCount(Math.max(
                            documents.getUnreadIdCount(), part.getDocuments().getUnreadIdCount())));
        } else if (first.hasHits()) {
            merged.setHits(mergeHits(Lists.transform(parts, ReaderResponse::getHits)));
        }
    }

    public static Ranking<LaneHit> getRanking(Hits hits) {
        return new Ranking<>(
                new ComputedList<>(hits.getIdsCount(), index -> LaneHit.fromHits(hits, index)), hits.getIsTruncated());
    }

    private static void addFieldTypes(ReaderResponse part, ReaderResponse.Builder merged) {
        for (int index = 0; index < part.getFieldTypesCount(); index++) {
            if (index == merged.getFieldTypesCount()) {
                merged.addFieldTypes(0);
            }
            merged.setFieldTypes(index, merged.getFieldTypes(index) | part.getFieldTypes(index));
        }
    }

    private static WordCounts.Builder sumWordCounts(List<ReaderResponse> parts, int word, CorrectionLimits limits) {
        List<WordCounts> partCounts = Lists.transform(parts, part -> part.getWordCounts(word));
        WordCounts.Builder merged = WordCounts.newBuilder();
        if (partCounts.stream().anyMatch(WordCounts::getIsPresent)) {
            return merged.setIsPresent(true);
        }
        Map<ByteString, Long> sums = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        for (WordCounts counts : partCounts) {
            for (int index = 0; index < counts.getCandidatesCount(); index++) {
                limits.addCount(sums, counts.getCandidates(index), counts.getDocumentCounts(index));
            }
        }
        return merged.addAllCandidates(sums.keySet()).addAllDocumentCounts(sums.values());
    }

    private static Statistics.Builder sumStatistics(List<ReaderResponse> parts) {
        Statistics.Builder sum = Statistics.newBuilder();
        long[] frequencies = new long[parts.getFirst().getStatistics().getDocumentFrequenciesCount()];
        for (ReaderResponse part : parts) {
            Statistics statistics = part.getStatistics();
            sum.setDocumentCount(sum.getDocumentCount() + statistics.getDocumentCount());
            sum.setTotalLength(sum.getTotalLength() + statistics.getTotalLength());
            for (int term = 0; term < frequencies.length; term++) {
                frequencies[term] += statistics.getDocumentFrequencies(term);
            }
        }
        for (long frequency : frequencies) {
            sum.addDocumentFrequencies(frequency);
        }
        return sum;
    }

    private static Hits.Builder mergeHits(List<Hits> parts) {
        Hits first = parts.getFirst();
        float share = 0;
        for (Hits part : parts) {
            share = Math.min(1, share + part.getPartitionShare());
        }
        Ranking<LaneHit> ranking = Ranking.mergeRankings(
                Lists.transform(parts, ResultMerger::getRanking),
                share == 0 ? first.getLimit() : RankDepth.computeDepth(first.getLimit(), share),
                LaneHit.getOrder(first.hasSort() ? first.getSort() : null));
        Hits.Builder merged = Hits.newBuilder()
                .setLimit(first.getLimit())
                .setPartitionShare(share)
                .setIsTruncated(ranking.isTruncated());
        if (first.hasSort()) {
            merged.setSort(first.getSort());
        }
        for (LaneHit hit : ranking.elements()) {
            hit.sortKey()
                    .appendTo(merged.addIds(hit.id()).addScores(hit.score()).addCommitTimestamps(hit.commitTs()));
        }
        for (Hits part : parts) {
            merged.setMatchCount(merged.getMatchCount() + part.getMatchCount())
                    .setOmitsMatches(merged.getOmitsMatches() || part.getOmitsMatches())
                    .setOmissionScore(Math.max(merged.getOmissionScore(), part.getOmissionScore()));
        }
        for (int index = 0; index < first.getFacetsCount(); index++) {
            merged.addFacets(FacetMerger.mergeFacet(parts, index));
        }
        return merged;
    }
}
