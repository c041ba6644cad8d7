package io.tidemark.index.keyword;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.tidemark.api.KeywordRequests;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Statistics;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.keyword.condition.ConditionalSearch;
import io.tidemark.index.keyword.scan.BlockFilter;
import io.tidemark.index.keyword.scan.Bm25;
import io.tidemark.index.keyword.scan.QueryBlock;
import io.tidemark.index.keyword.scan.QueryScan;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One query of a {@link KeywordBatch}. Until it {@linkplain #isDone is done}, the batch calls {@link #addTerms}, {@link
 * #startScan}, {@link #scanBlocks} and {@link #finishScan}, in that order. Not thread-safe.
 */
abstract sealed class KeywordQuery<T> {
    final KeywordRequest request;
    final BooleanSupplier isAbandoned;
    /** For each of the request's terms, its index in the {@link TermLookup}. */
    int[] termIndexes = {};

    private @Nullable RunningScan<T> runningScan;
    private @Nullable T result;
    private @Nullable RuntimeException failure;

    private record RunningScan<T>(QueryScan scan, Function<QueryScan, T> resultReader) {}

    KeywordQuery(KeywordRequest request, BooleanSupplier isAbandoned) {
        this.request = request;
        this.isAbandoned = isAbandoned;
    }

    /** A field view has other blocks, and computing all matches would hold the other queries' postings for too long. */
    final boolean canShareLookup() {
        return request.getTextFieldMask() == TextFields.ALL_FIELDS && !KeywordRequests.computesAllMatches(request);
    }

    boolean needsStatistics() {
        return true;
    }

    final void addTerms(TermLookup lookup) {
        termIndexes = lookup.addTerms(request.getTermsList());
    }

    /** Calls either {@link #createScan} or {@link #setResult}. */
    abstract void startScan(TermLookup lookup);

    final void createScan(
            TermLookup lookup, Statistics statistics, QueryScan.Output output, Function<QueryScan, T> resultReader) {
        CompiledFilter filter = request.hasFilter() ? CompiledFilter.compileFilter(request.getFilter()) : null;
        List<QueryBlock> blocks = Lists.transform(
                lookup.viewBlocks(termIndexes),
                terms -> new QueryBlock(
                        terms,
                        filter == null ? null : new BlockFilter(terms.getBlock(), lookup.collectionId, filter),
                        null));
        runningScan = new RunningScan<>(
                new QueryScan(
                        blocks,
                        lookup.getSampleBlockCount(),
                        lookup.getRowCount(),
                        new Bm25(statistics),
                        request,
                        output,
                        isAbandoned),
                resultReader);
    }

    final void scanBlocks(int endBlock) {
        Objects.requireNonNull(runningScan).scan().scanBlocks(endBlock);
    }

    final void finishScan() {
        RunningScan<T> running = Objects.requireNonNull(runningScan);
        setResult(running.resultReader().apply(running.scan()));
    }

    final void setResult(T value) {
        result = value;
        runningScan = null;
    }

    final void recordFailure(RuntimeException cause) {
        failure = cause;
        runningScan = null;
    }

    final boolean isDone() {
        return result != null || failure != null;
    }

    final T getResult() {
        if (failure != null) {
            throw failure;
        }
        return Objects.requireNonNull(result, "KeywordBatch.execute has not run");
    }

    static final class StatisticsQuery extends KeywordQuery<Statistics> {
        StatisticsQuery(KeywordRequest request, BooleanSupplier isAbandoned) {
            super(request, isAbandoned);
        }

        @Override
        void startScan(TermLookup lookup) {
            setResult(lookup.getStatistics(termIndexes));
        }
    }

    static final class CandidateQuery extends KeywordQuery<ReaderResponse.Builder> {
        CandidateQuery(KeywordRequest request, BooleanSupplier isAbandoned) {
            super(request, isAbandoned);
        }

        @Override
        void startScan(TermLookup lookup) {
            createScan(
                    lookup,
                    request.getStatistics(),
                    QueryScan.Output.CANDIDATES,
                    scan -> ReaderResponse.newBuilder()
                            .setStatistics(lookup.getStatistics(termIndexes))
                            .setCandidates(scan.findCandidates().toByteString()));
        }
    }

    static final class HitQuery extends KeywordQuery<Hits> {
        private final LongConsumer responseSizeCheck;

        HitQuery(KeywordRequest request, BooleanSupplier isAbandoned, LongConsumer responseSizeCheck) {
            super(request, isAbandoned);
            this.responseSizeCheck = responseSizeCheck;
        }

        @Override
        boolean needsStatistics() {
            return !request.hasStatistics();
        }

        @Override
        void startScan(TermLookup lookup) {
            Statistics statistics = needsStatistics() ? lookup.getStatistics(termIndexes) : request.getStatistics();
            checkArgument(
                    statistics.getDocumentFrequenciesCount() == termIndexes.length,
                    "The request has %s terms but %s document frequencies",
                    termIndexes.length,
                    statistics.getDocumentFrequenciesCount());
            if (KeywordRequests.computesAllMatches(request)) {
                Hits hits = ConditionalSearch.searchHits(
                        lookup.viewBlocks(termIndexes),
                        lookup.collectionId,
                        new Bm25(statistics),
                        request,
                        isAbandoned,
                        responseSizeCheck);
                setResult(addStatistics(hits, statistics));
            } else if (statistics.getTotalLength() == 0 || termIndexes.length == 0 || request.getHitCount() == 0) {
                setResult(Hits.getDefaultInstance());
            } else {
                createScan(
                        lookup,
                        statistics,
                        QueryScan.Output.TOP_HITS,
                        scan -> addStatistics(scan.findTopHits().toHits(), statistics));
            }
        }

        private Hits addStatistics(Hits hits, Statistics statistics) {
            return request.getReturnsStatistics()
                    ? hits.toBuilder().setStatistics(statistics).build()
                    : hits;
        }
    }
}
