package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.api.KeywordRequests;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Statistics;
import io.tidemark.index.io.ProtectedRead;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.work.WorkMeter;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Queries of one collection at one snapshot of any number of partitions. They look up and count each distinct term once, and
 * visit the blocks together. The supplier of a query returns its result after {@link #execute}, or throws its failure, which
 * affects the others only if it occurs in the shared lookup. Not thread-safe.
 */
public final class KeywordBatch {
    /** Bounds the postings that the queries of a group hold at once, for each block. */
    private static final int MAX_GROUP_TERM_COUNT = 512;

    private final List<PartitionSources<KeywordIndex>> partitions;
    private final long collectionId;
    private final long snapshotTs;
    private final List<KeywordQuery<?>> queries = new ArrayList<>();
    /** Null during the shared lookup. */
    private @Nullable KeywordQuery<?> runningQuery;

    public KeywordBatch(List<PartitionSources<KeywordIndex>> partitions, long collectionId, long snapshotTs) {
        this.partitions = partitions;
        this.collectionId = collectionId;
        this.snapshotTs = snapshotTs;
    }

    /** Counts the visible documents. {@code terms} must be distinct. */
    public Supplier<Statistics> addStatistics(List<ByteString> terms, int fieldMask, BooleanSupplier isAbandoned) {
        return addQuery(new KeywordQuery.StatisticsQuery(
                KeywordRequest.newBuilder()
                        .addAllTerms(terms)
                        .setTextFieldMask(fieldMask)
                        .build(),
                isAbandoned));
    }

    /**
     * Finds the best hits of all partitions, scored with the request's statistics or else with their own.
     *
     * @param isAbandoned fails the query with {@code deadline_exceeded} during a step that can visit every document
     * @param responseSizeCheck receives the bytes of the facets so far, and may throw
     */
    public Supplier<Hits> addSearch(
            KeywordRequest request, BooleanSupplier isAbandoned, LongConsumer responseSizeCheck) {
        return addQuery(new KeywordQuery.HitQuery(request, isAbandoned, responseSizeCheck));
    }

    /**
     * Finds the partitions' own statistics, and the rows that reach the request's floor with its estimated statistics. Of the
     * rows with one signature, it returns at most {@code hit_count}.
     */
    public Supplier<ReaderResponse.Builder> addCandidateSearch(KeywordRequest request, BooleanSupplier isAbandoned) {
        return addQuery(new KeywordQuery.CandidateQuery(request, isAbandoned));
    }

    private <T> Supplier<T> addQuery(KeywordQuery<T> query) {
        queries.add(query);
        return query::getResult;
    }

    /** Runs the queries that were added since the last call, on the calling thread. */
    public void execute() {
        List<KeywordQuery<?>> group = new ArrayList<>();
        int termCount = 0;
        for (KeywordQuery<?> query : queries) {
            if (!query.canShareLookup()) {
                executeGroup(List.of(query));
                continue;
            }
            if (!group.isEmpty() && termCount + query.request.getTermsCount() > MAX_GROUP_TERM_COUNT) {
                executeGroup(group);
                group.clear();
                termCount = 0;
            }
            group.add(query);
            termCount += query.request.getTermsCount();
        }
        if (!group.isEmpty()) {
            executeGroup(group);
        }
        queries.clear();
    }

    private void executeGroup(List<KeywordQuery<?>> group) {
        runningQuery = null;
        TermLookup lookup = null;
        try (var _ = ProtectedRead.beginRenewableRead();
                PostingsBudget budget = new PostingsBudget()) {
            lookup = WorkMeter.runRead(() -> isAbandoned(group), () -> runQueries(group, budget));
        } catch (RuntimeException failure) {
            group.forEach(query -> query.recordFailure(failure));
        } finally {
            // The garbage collector frees the postings of a field view, which are read by address.
            Reference.reachabilityFence(lookup);
        }
    }

    private boolean isAbandoned(List<KeywordQuery<?>> group) {
        return runningQuery != null
                ? runningQuery.isAbandoned.getAsBoolean()
                : group.stream().allMatch(query -> query.isAbandoned.getAsBoolean());
    }

    private TermLookup runQueries(List<KeywordQuery<?>> group, PostingsBudget budget) {
        TermLookup lookup = new TermLookup(
                partitions, collectionId, snapshotTs, group.getFirst().request.getTextFieldMask());
        if (!KeywordRequests.computesAllMatches(group.getFirst().request)) {
            lookup.moveSampleToFront();
        }
        boolean countsDocuments = false;
        for (KeywordQuery<?> query : group) {
            query.addTerms(lookup);
            countsDocuments |= query.needsStatistics();
        }
        lookup.findTerms(countsDocuments, budget);
        runStep(group, query -> query.startScan(lookup));
        for (int start = 0; start < lookup.getBlockCount(); ) {
            int end = lookup.findSliceEnd(start);
            runStep(group, query -> query.scanBlocks(end));
            start = end;
        }
        runStep(group, KeywordQuery::finishScan);
        return lookup;
    }

    private void runStep(List<KeywordQuery<?>> group, Consumer<KeywordQuery<?>> step) {
        for (KeywordQuery<?> query : group) {
            if (!query.isDone()) {
                runningQuery = query;
                try {
                    step.accept(query);
                } catch (RuntimeException failure) {
                    query.recordFailure(failure);
                }
            }
        }
    }
}
