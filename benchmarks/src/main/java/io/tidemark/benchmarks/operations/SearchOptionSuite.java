package io.tidemark.benchmarks.operations;

import com.google.common.base.Splitter;
import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.HighlightOptions;
import io.tidemark.client.LaneWeights;
import io.tidemark.client.MatchMode;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.Sort;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Times each search option. Phrases and prefixes are taken from the documents, so common words are frequent in them. */
public final class SearchOptionSuite {
    private static final int SAMPLED_DOCUMENT_COUNT = 5_000;
    private static final int MAX_EXCERPT_WORD_COUNT = 3;
    private static final Sort NEWEST_FIRST = Sort.descending("created_at");
    private static final List<String> FACETS = List.of("status", "tags", "assignee_id");

    private final TimedWorkload target;
    private final List<List<String>> documentWords = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);

    public SearchOptionSuite(TimedWorkload target) {
        this.target = target;
        Splitter splitter = Splitter.onPattern("\\W+").omitEmptyStrings();
        try (NdjsonReader<Workload.LoadLine> reader =
                new NdjsonReader<>(target.workload().getLoadFile(), Workload.LoadLine.class)) {
            for (Workload.LoadLine line = reader.readRecord();
                    line != null && documentWords.size() < SAMPLED_DOCUMENT_COUNT;
                    line = reader.readRecord()) {
                List<String> words = splitter.splitToList(line.text());
                if (words.size() >= MAX_EXCERPT_WORD_COUNT) {
                    documentWords.add(words);
                }
            }
        }
    }

    public void timeConditions() {
        timeKeywordSearch("match all", request -> request.withMatch(MatchMode.ALL));
        for (SearchMode mode : List.of(SearchMode.KEYWORD, SearchMode.HYBRID)) {
            String lane = mode == SearchMode.KEYWORD ? "keyword" : "hybrid";
            timeGeneratedSearch(
                    lane + ", phrase of 2 words",
                    () -> SearchRequest.of('"' + pickExcerpt(2) + '"')
                            .withMode(mode)
                            .withPhrases(true));
            target.timeSearch(
                    lane + ", excluded word",
                    request -> SearchRequest.of(request.query() + " -" + pickExcerpt(1))
                            .withMode(mode)
                            .withExclusions(true));
        }
        timeGeneratedSearch(
                "type-ahead, first letter", () -> createTypeAhead(pickExcerpt(1).substring(0, 1)));
        timeGeneratedSearch("type-ahead, any keystroke of 3 words", () -> createTypeAhead(pickTypedText()));
        timeGeneratedSearch(
                "type-ahead, match all, highlight",
                () -> createTypeAhead(pickTypedText())
                        .withMatch(MatchMode.ALL)
                        .withHighlight(HighlightOptions.DEFAULT));
    }

    public void timeAggregations() {
        timeKeywordSearch("count", request -> request.withCount(true));
        timeKeywordSearch("3 facets", request -> request.withFacets(FACETS));
        timeKeywordSearch("sort", request -> request.withSort(NEWEST_FIRST));
        SearchRequest everything =
                SearchRequest.of("").withMode(SearchMode.KEYWORD).withMatch(MatchMode.FILTER);
        timeGeneratedSearch("all documents, sort", () -> everything.withSort(NEWEST_FIRST));
        timeGeneratedSearch(
                "all documents, count and 3 facets",
                () -> everything.withCount(true).withFacets(FACETS));
    }

    public void timeResponseOptions() {
        target.timeSearch("hybrid, weights", request -> request.withWeights(new LaneWeights(2, 1)));
        target.timeSearch("hybrid, highlight", request -> request.withHighlight(HighlightOptions.DEFAULT));
        target.timeSearch("hybrid, explain", request -> request.withExplain(true));
        timeKeywordSearch(
                "limit 1000, no fields", request -> request.withLimit(1000).withFields(List.of()));
    }

    private void timeKeywordSearch(String option, UnaryOperator<SearchRequest> refiner) {
        target.timeSearch("keyword, " + option, request -> refiner.apply(request.withMode(SearchMode.KEYWORD)));
    }

    private void timeGeneratedSearch(String name, Supplier<SearchRequest> generator) {
        target.timeSearch(name, _ -> generator.get());
    }

    private static SearchRequest createTypeAhead(String typedText) {
        return SearchRequest.of(typedText).withMode(SearchMode.KEYWORD).withPrefix(true);
    }

    private String pickTypedText() {
        String excerpt = pickExcerpt(MAX_EXCERPT_WORD_COUNT);
        return excerpt.substring(0, 1 + random.nextInt(excerpt.length())).strip();
    }

    private String pickExcerpt(int wordCount) {
        List<String> words = documentWords.get(random.nextInt(documentWords.size()));
        int start = random.nextInt(words.size() - wordCount + 1);
        return String.join(" ", words.subList(start, start + wordCount));
    }
}
