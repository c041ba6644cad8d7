package io.tidemark.broker.api.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Sort;
import io.tidemark.api.proto.TextConditions.Match;
import io.tidemark.broker.json.FilterParser;
import io.tidemark.broker.json.JsonInput;
import io.tidemark.broker.query.HighlightOptions;
import io.tidemark.broker.query.ParsedQuery;
import io.tidemark.broker.query.QuerySyntax;
import io.tidemark.broker.search.Aggregation;
import io.tidemark.broker.search.Boost;
import io.tidemark.broker.search.FieldSelection;
import io.tidemark.broker.search.LaneWeights;
import io.tidemark.broker.search.Reranking;
import io.tidemark.broker.search.ResponseOptions;
import io.tidemark.broker.search.SearchMode;
import io.tidemark.broker.search.SearchRequest;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the fields of one search, and checks that they can be combined. */
final class SearchParser {
    private static final String FIELD_NAMES =
            "query, search_fields, vector, mode, filter, match, phrases, exclusions, prefix, typos, synonyms,"
                    + " sort, boosts, collapse, weights, limit, rank_window, exact, count, facets, facet_limit, fields, highlight, explain, cursor,"
                    + " cursor_ttl_ms";
    private static final int DEFAULT_LIMIT = 10;
    private static final int DEFAULT_RANK_WINDOW = 100;
    private static final int DEFAULT_FACET_LIMIT = 10;
    private static final int MAX_FACET_LIMIT = 1_000;

    private static final long MAX_CURSOR_TTL_MS = TimeUnit.DAYS.toMillis(365);

    /** A cursor has a document frequency for each query term. */
    private static final int MAX_CURSOR_BYTES = 256 << 10;

    private final JsonInput input;
    private final SnapshotFields snapshot;
    private @Nullable ByteString query;
    private List<String> searchFields = List.of();
    private ByteString vector = ByteString.EMPTY;
    private @Nullable SearchMode requestedMode;
    private @Nullable Filter filter;
    private Match match = Match.ANY;
    private boolean hasPhrases;
    private boolean hasExclusions;
    private boolean hasPrefix;
    private boolean correctsTypos;
    private List<List<String>> synonyms = List.of();
    private List<Boost> boosts = List.of();
    private @Nullable String collapseField;
    private @Nullable Sort sort;
    private LaneWeights.@Nullable Overrides weights;
    private int limit = DEFAULT_LIMIT;
    private int rankWindow;
    private boolean isExact;
    private boolean countsMatches;
    private SearchOptionParser.Facets facets = SearchOptionParser.Facets.NONE;
    private int facetLimit = DEFAULT_FACET_LIMIT;
    private FieldSelection fields = FieldSelection.SEARCH_DEFAULT;
    private @Nullable HighlightOptions highlight;
    private boolean explains;
    private @Nullable String cursor;
    private OptionalLong cursorTtlMs = OptionalLong.empty();

    SearchParser(JsonInput input) {
        this.input = input;
        this.snapshot = new SnapshotFields(input, ReadParser.DEFAULT_TIMEOUT_MS);
    }

    SearchRequest readSearch() {
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            readField(name);
        }
        SearchMode mode = requestedMode != null ? requestedMode : sort != null ? SearchMode.KEYWORD : SearchMode.HYBRID;
        checkMode(mode);
        if (query == null && match != Match.FILTER && (mode != SearchMode.VECTOR || vector.isEmpty())) {
            throw JsonInput.createFailure("'query' is required; pass the text to search for");
        }
        QuerySyntax syntax = new QuerySyntax(match, hasPhrases, hasExclusions, hasPrefix, correctsTypos, synonyms);
        return new SearchRequest(
                ParsedQuery.deferParsing(query == null ? ByteString.EMPTY : query, syntax),
                syntax,
                searchFields,
                TextFields.ALL_FIELDS,
                vector,
                mode,
                filter,
                sort,
                new Reranking(boosts, collapseField),
                (weights == null ? LaneWeights.Overrides.NONE : weights).applyDefaults(!vector.isEmpty()),
                limit,
                rankWindow == 0 ? Math.max(DEFAULT_RANK_WINDOW, limit) : rankWindow,
                isExact,
                new ResponseOptions(
                        fields,
                        new Aggregation(countsMatches, facets.fields(), facets.intervals(), facetLimit),
                        highlight,
                        explains),
                snapshot.createSnapshotRequest(),
                snapshot.getTimeoutMs(),
                cursorTtlMs,
                cursor);
    }

    private void readField(String name) {
        boolean isNull = input.isNull();
        switch (name) {
            case "query" -> query = isNull ? null : input.readUtf8(Limits.MAX_QUERY_BYTES);
            case "search_fields" -> searchFields = isNull ? searchFields : SearchOptionParser.readSearchFields(input);
            case "vector" -> vector = input.readOptionalVector();
            case "mode" -> requestedMode = isNull ? null : SearchOptionParser.readMode(input);
            case "filter" -> filter = isNull ? null : FilterParser.parseFilter(input);
            case "match" -> match = isNull ? match : SearchOptionParser.readMatch(input);
            case "phrases" -> hasPhrases = input.readFlag();
            case "exclusions" -> hasExclusions = input.readFlag();
            case "prefix" -> hasPrefix = input.readFlag();
            case "typos" -> correctsTypos = input.readFlag();
            case "synonyms" -> synonyms = isNull ? synonyms : RelevanceOptionParser.readSynonyms(input);
            case "boosts" -> boosts = isNull ? boosts : RelevanceOptionParser.readBoosts(input);
            case "collapse" -> collapseField = isNull ? null : input.readAttributeName();
            case "sort" -> sort = isNull ? null : SearchOptionParser.readSort(input);
            case "weights" -> weights = isNull ? null : SearchOptionParser.readWeights(input);
            case "limit" -> limit = input.readOptionalInteger(1, Limits.MAX_HIT_COUNT, limit);
            case "rank_window" -> rankWindow = input.readOptionalInteger(1, Limits.MAX_HIT_COUNT, 0);
            case "exact" -> isExact = input.readFlag();
            case "count" -> countsMatches = input.readFlag();
            case "facets" -> facets = isNull ? facets : SearchOptionParser.readFacets(input);
            case "facet_limit" -> facetLimit = input.readOptionalInteger(1, MAX_FACET_LIMIT, facetLimit);
            case "fields" -> fields = isNull ? fields : SearchOptionParser.readFields(input);
            case "highlight" -> highlight = SearchOptionParser.readHighlight(input);
            case "explain" -> explains = input.readFlag();
            case "cursor" -> cursor = isNull ? null : input.readString(MAX_CURSOR_BYTES);
            case "cursor_ttl_ms" -> cursorTtlMs = input.readOptionalLong(1, MAX_CURSOR_TTL_MS);
            default -> snapshot.readField(name, FIELD_NAMES);
        }
    }

    private void checkMode(SearchMode mode) {
        if (sort != null && mode != SearchMode.KEYWORD) {
            throw JsonInput.createFailure("'sort' orders keyword matches; omit 'mode' or set it to keyword");
        }
        if (sort != null && !boosts.isEmpty()) {
            throw JsonInput.createFailure("'boosts' changes scores, which 'sort' ignores; remove one of them");
        }
        if (weights != null && mode != SearchMode.HYBRID) {
            throw JsonInput.createFailure("'weights' applies only to a hybrid search; remove it");
        }
        if (mode == SearchMode.VECTOR) {
            refuseKeywordOption("match", match != Match.ANY);
            refuseKeywordOption("phrases", hasPhrases);
            refuseKeywordOption("exclusions", hasExclusions);
            refuseKeywordOption("prefix", hasPrefix);
            refuseKeywordOption("typos", correctsTypos);
            refuseKeywordOption("synonyms", !synonyms.isEmpty());
            refuseKeywordOption("count", countsMatches);
            refuseKeywordOption("facets", !facets.fields().isEmpty());
        }
    }

    private static void refuseKeywordOption(String name, boolean isSet) {
        if (isSet) {
            throw JsonInput.createFailure(
                    "'" + name + "' needs the keyword lane; remove it, or set 'mode' to hybrid or keyword");
        }
    }
}
