package io.tidemark.benchmarks.fanout;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Candidates;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.StoredDocuments;
import io.tidemark.benchmarks.partition.PartitionBuilder;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.client.WriteRequest;
import io.tidemark.query.merge.RankDepth;
import io.tidemark.text.Bm25Formula;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToDoubleFunction;

/**
 * Computes results of a realistic size without an index. A partition's matches depend only on the query, so replicas agree, the
 * root's proof holds as often as on a real index, and later pages join. Thread-safe.
 */
final class SimulatedSearch {
    private static final int DOCUMENTS_PER_PARTITION = 15_000_000;
    private static final int AVERAGE_LENGTH = 50;
    private static final int SAMPLE_DOCUMENT_COUNT = 4096;
    private static final long FIRST_COMMIT_TS = 1_700_000_000_000_000L;
    private static final String ID_PREFIX = "t-";

    // With these, about five rows of a partition reach the floor.
    private static final int TERM_FREQUENCY = 6;
    private static final int MIN_LENGTH = 20;
    private static final int TOKENS_PER_RANK = 4;

    private final int partitionCount;
    private final List<Operation> sampleDocuments;
    private final LongAdder candidateCount = new LongAdder();

    /** A partition's matches, best first. Their distances are a Poisson process with one match for each unit. */
    private final class MatchCursor {
        private final SplittableRandom random;
        private long ticket;
        private double distance;

        MatchCursor(int queryHash, int partition) {
            random = new SplittableRandom((long) queryHash * partitionCount + partition);
            ticket = random.nextLong(DOCUMENTS_PER_PARTITION) * partitionCount + partition;
            advanceMatch();
        }

        void advanceMatch() {
            ticket += partitionCount;
            distance += random.nextExponential();
        }

        ByteString getId() {
            return ByteString.copyFromUtf8(ID_PREFIX + ticket);
        }

        int getLength() {
            return MIN_LENGTH + (int) (TOKENS_PER_RANK * distance);
        }
    }

    /** Every match has the query's first {@code idfs.length} terms. */
    @SuppressWarnings("ArrayRecordComponent")
    private record KeywordScorer(double[] idfs, double averageLength) {
        static KeywordScorer fromStatistics(Statistics statistics) {
            int termCount = statistics.getDocumentFrequenciesCount();
            double[] idfs = new double[Math.min(termCount, 2 + termCount / 4)];
            Arrays.setAll(
                    idfs,
                    term -> Bm25Formula.computeIdf(
                            statistics.getDocumentCount(), statistics.getDocumentFrequencies(term)));
            return new KeywordScorer(idfs, Bm25Formula.computeAverageLength(statistics));
        }

        float scoreMatch(MatchCursor match) {
            double lengthNorm = Bm25Formula.computeLengthNorm(match.getLength(), averageLength);
            double score = 0;
            for (double idf : idfs) {
                score += Bm25Formula.computeTermScore(idf, TERM_FREQUENCY, lengthNorm);
            }
            return (float) score;
        }
    }

    SimulatedSearch(int partitionCount, long seed) {
        this.partitionCount = partitionCount;
        WriteRequest tickets = WriteRequest.ofUpserts(
                Tenant.createWholeCorpus(seed, SAMPLE_DOCUMENT_COUNT).generateInitialTickets(0, SAMPLE_DOCUMENT_COUNT));
        sampleDocuments = PartitionBuilder.convertWrite(tickets, FIRST_COMMIT_TS).stream()
                .map(Mutation::operation)
                .toList();
    }

    long getCandidateCount() {
        return candidateCount.sum();
    }

    ReaderResponse answerQuery(ReaderRequest query, BitSet partitions) {
        ReaderResponse.Builder response = ReaderResponse.newBuilder();
        query.getFieldProbesList().forEach(probe -> response.addFieldTypes(probe.getExpectedTypes()));
        switch (query.getKindCase()) {
            case KEYWORD -> searchKeywords(query, partitions, response);
            case VECTOR ->
                response.setHits(findHits(
                        query,
                        query.getVector().getHitCount(),
                        openCursors(query.getVector().getVector().hashCode(), partitions),
                        match -> 1 / (1.5 + match.distance / 100)));
            case FETCH -> response.setDocuments(fetchDocuments(query.getFetch(), partitions));
            default ->
                throw new IllegalArgumentException(
                        "A simulated reader cannot answer a query of kind " + query.getKindCase());
        }
        return response.build();
    }

    private void searchKeywords(ReaderRequest query, BitSet partitions, ReaderResponse.Builder response) {
        KeywordRequest keyword = query.getKeyword();
        Statistics local = computeStatistics(keyword.getTermsList(), partitions.cardinality());
        KeywordScorer scorer = KeywordScorer.fromStatistics(keyword.hasStatistics() ? keyword.getStatistics() : local);
        List<MatchCursor> cursors = openCursors(keyword.getTermsList().hashCode(), partitions);
        if (keyword.hasFloor()) {
            response.setStatistics(local)
                    .setCandidates(
                            findCandidates(cursors, scorer, keyword.getFloor().getScore()));
            return;
        }
        Hits.Builder hits = findHits(query, keyword.getHitCount(), cursors, scorer::scoreMatch);
        response.setHits(keyword.getReturnsStatistics() ? hits.setStatistics(local) : hits);
    }

    private List<MatchCursor> openCursors(int queryHash, BitSet partitions) {
        return partitions.stream()
                .mapToObj(partition -> new MatchCursor(queryHash, partition))
                .toList();
    }

    private static Statistics computeStatistics(List<ByteString> terms, long searchedPartitionCount) {
        Statistics.Builder statistics = Statistics.newBuilder()
                .setDocumentCount(searchedPartitionCount * DOCUMENTS_PER_PARTITION)
                .setTotalLength(searchedPartitionCount * DOCUMENTS_PER_PARTITION * AVERAGE_LENGTH);
        terms.forEach(
                term -> statistics.addDocumentFrequencies(searchedPartitionCount * (1000L << (term.hashCode() & 7))));
        return statistics.build();
    }

    /** Each row is its own group, which is the root's worst case. */
    private ByteString findCandidates(List<MatchCursor> cursors, KeywordScorer scorer, float floor) {
        Candidates.Builder candidates = Candidates.newBuilder().addFloors(floor);
        for (MatchCursor match : cursors) {
            for (; scorer.scoreMatch(match) >= floor; match.advanceMatch()) {
                candidates.addSignatures(match.getLength()).addSignatures(scorer.idfs.length);
                for (int term = 0; term < scorer.idfs.length; term++) {
                    candidates.addSignatures(term).addSignatures(TERM_FREQUENCY);
                }
                candidates
                        .addIdCounts(1)
                        .addTruncations(false)
                        .addIds(match.getId())
                        .addCommitTimestamps(FIRST_COMMIT_TS + match.ticket);
            }
        }
        candidateCount.add(candidates.getCommitTimestampsCount());
        return candidates.build().toByteString();
    }

    /** Returns as many hits for each partition as a reader of only that partition would. */
    private static Hits.Builder findHits(
            ReaderRequest query, int limit, List<MatchCursor> cursors, ToDoubleFunction<MatchCursor> scorer) {
        int depth = RankDepth.computeDepth(limit, 1.0 / Math.max(1, query.getPartitionCount()));
        Comparator<MatchCursor> order = Comparator.comparingDouble(scorer)
                .reversed()
                .thenComparing(MatchCursor::getId, ByteString.unsignedLexicographicalComparator());
        Hits.Builder hits = Hits.newBuilder()
                .setLimit(limit)
                .setPartitionShare(Math.min(1, (float) cursors.size() / Math.max(1, query.getPartitionCount())))
                .setIsTruncated(true);
        for (int rank = 0; rank < Math.min(limit, depth * cursors.size()); rank++) {
            MatchCursor best = Collections.min(cursors, order);
            hits.addIds(best.getId())
                    .addScores((float) scorer.applyAsDouble(best))
                    .addCommitTimestamps(FIRST_COMMIT_TS + best.ticket);
            best.advanceMatch();
        }
        return hits;
    }

    private StoredDocuments.Builder fetchDocuments(FetchRequest fetch, BitSet partitions) {
        StoredDocuments.Builder documents = StoredDocuments.newBuilder();
        for (int i = 0; i < fetch.getIdsCount(); i++) {
            // A broker's warm-up fetches an id that no search has returned.
            if (partitions.get(fetch.getPartitions(i))
                    && fetch.getIds(i).toStringUtf8().startsWith(ID_PREFIX)) {
                long ticket = Long.parseLong(
                        fetch.getIds(i).substring(ID_PREFIX.length()).toStringUtf8());
                Operation sample = sampleDocuments.get(Math.floorMod(ticket, SAMPLE_DOCUMENT_COUNT));
                documents.addDocuments(StoredDocument.newBuilder()
                        .setId(fetch.getIds(i))
                        .setCommitTs(FIRST_COMMIT_TS + ticket)
                        .setText(sample.getText())
                        .setAttributes(sample.getAttributes()));
            }
        }
        return documents;
    }
}
