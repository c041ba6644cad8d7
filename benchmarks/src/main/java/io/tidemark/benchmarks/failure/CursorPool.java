package io.tidemark.benchmarks.failure;

import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.benchmarks.replay.SearchEngine;
import io.tidemark.benchmarks.replay.Timing;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.Hit;
import io.tidemark.client.Json;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Keeps a number of hybrid cursors open. Each reads its pages over a minute, and then compares them with one page of the
 * same total length at the same snapshot.
 */
public final class CursorPool {
    static final Duration CURSOR_DURATION = Duration.ofMinutes(1);

    private static final int PAGE_COUNT = 3;
    private static final int PAGE_SIZE = 10;
    private static final Duration PAGE_INTERVAL = CURSOR_DURATION.dividedBy(PAGE_COUNT - 1);

    public record Outcome(
            long maxOpenCount,
            long comparedCount,
            long shiftedCount,
            long failedPageCount,
            Map<String, String> failureExamples) {}

    private final SearchEngine engine;
    private final ReplayListener listener;
    private final Supplier<Workload.QueryLine> queries;
    private final int cursorCount;
    private final AtomicInteger openCount = new AtomicInteger();
    private final LongAccumulator maxOpenCount = new LongAccumulator(Math::max, 0);
    private final LongAdder comparedCount = new LongAdder();
    private final LongAdder shiftedCount = new LongAdder();
    private final LongAdder failedPageCount = new LongAdder();
    private final Map<String, String> failureExamples = new ConcurrentHashMap<>();

    public CursorPool(
            SearchEngine engine, ReplayListener listener, Supplier<Workload.QueryLine> queries, int cursorCount) {
        this.engine = engine;
        this.listener = listener;
        this.cursorCount = cursorCount;
        this.queries = queries;
    }

    /** Returns the requests a second that keep {@code cursorCount} cursors open. */
    static double computeRequestRate(int cursorCount) {
        return (PAGE_COUNT + 1.0) * cursorCount / CURSOR_DURATION.toSeconds();
    }

    /** Opens cursors at a constant rate for {@code duration}, and returns when the last one has ended. */
    public void runCursors(Duration duration) {
        long startNanos = System.nanoTime();
        long intervalNanos = CURSOR_DURATION.toNanos() / cursorCount;
        try (BoundedExecutor cursors = new BoundedExecutor(Integer.MAX_VALUE)) {
            for (int index = 0; index * intervalNanos < duration.toNanos(); index++) {
                long dueNanos = startNanos + index * intervalNanos;
                Workload.QueryLine query = queries.get();
                Replayer.waitUntil(dueNanos);
                cursors.submitTask(() -> runCursor(query, dueNanos));
            }
        }
    }

    private void runCursor(Workload.QueryLine query, long startNanos) {
        SearchRequest request = query.toRequest().withLimit(PAGE_SIZE);
        QueryLabels labels = QueryLabels.of(query.collection(), request, 0);
        List<SearchResponse> pages = new ArrayList<>();
        maxOpenCount.accumulate(openCount.incrementAndGet());
        try {
            pages.add(fetchPage(labels, request, startNanos));
            while (pages.size() < PAGE_COUNT && pages.getLast().nextCursor() != null) {
                pages.add(fetchPage(
                        labels.withQueryClass(QueryLabels.NEXT_PAGE),
                        request.withCursor(pages.getLast().nextCursor()),
                        startNanos + pages.size() * PAGE_INTERVAL.toNanos()));
            }
            if (!isConsistent(pages) || !matchesOnePage(labels, request, pages)) {
                shiftedCount.increment();
                failureExamples.putIfAbsent(
                        "shifted",
                        Json.MAPPER.writeValueAsString(
                                request.withSnapshotTs(pages.getFirst().snapshotTs())));
            }
            listener.onQueryFinished(query.collection(), labels, request, pages);
        } catch (TidemarkClientException failure) {
            failedPageCount.increment();
            failureExamples.putIfAbsent(failure.getCode(), failure.getError().message());
        } finally {
            openCount.decrementAndGet();
        }
    }

    /** Returns true if the pages share a snapshot and repeat no hit. */
    private static boolean isConsistent(List<SearchResponse> pages) {
        List<Hit> hits = joinPages(pages);
        return pages.stream().map(SearchResponse::snapshotTs).distinct().count() == 1
                && hits.stream().map(Hit::id).distinct().count() == hits.size();
    }

    private boolean matchesOnePage(QueryLabels labels, SearchRequest request, List<SearchResponse> pages) {
        SearchRequest whole = request.withLimit(PAGE_COUNT * PAGE_SIZE)
                .withSnapshotTs(pages.getFirst().snapshotTs());
        List<Hit> expectedHits = fetchPage(labels, whole, System.nanoTime()).hits();
        comparedCount.increment();
        return joinPages(pages).equals(expectedHits);
    }

    private static List<Hit> joinPages(List<SearchResponse> pages) {
        return pages.stream().flatMap(page -> page.hits().stream()).toList();
    }

    private SearchResponse fetchPage(QueryLabels labels, SearchRequest request, long dueNanos) {
        Replayer.waitUntil(dueNanos);
        long sentNanos = System.nanoTime();
        try {
            SearchResponse page = engine.search(labels.collection(), request);
            listener.onPageAnswered(labels, request, page, new Timing(dueNanos, sentNanos, System.nanoTime()));
            return page;
        } catch (TidemarkClientException failure) {
            listener.onPageRefused(labels, failure, new Timing(dueNanos, sentNanos, System.nanoTime()));
            throw failure;
        }
    }

    public Outcome getOutcome() {
        return new Outcome(
                maxOpenCount.get(),
                comparedCount.sum(),
                shiftedCount.sum(),
                failedPageCount.sum(),
                Map.copyOf(failureExamples));
    }

    void checkCursors(Verdict verdict, int requiredOpenCount) {
        verdict.putFigure("max_open_cursor_count", maxOpenCount.get());
        verdict.putFigure("compared_cursor_count", comparedCount.sum());
        verdict.putFigure("shifted_cursor_count", shiftedCount.sum());
        verdict.putFigure("failed_page_count", failedPageCount.sum());
        verdict.putFigure("page_failure_examples", failureExamples);
        verdict.checkGate("open_cursors", maxOpenCount.get() >= requiredOpenCount);
        verdict.checkGate("no_shifted_page", shiftedCount.sum() == 0);
        verdict.checkGate("no_failed_page", failedPageCount.sum() == 0);
    }
}
