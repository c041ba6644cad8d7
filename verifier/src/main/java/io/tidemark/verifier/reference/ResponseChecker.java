package io.tidemark.verifier.reference;

import io.tidemark.client.Hit;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.StoredDocument;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares search responses with the reference at the snapshot that they name.
 *
 * <p>Keyword and {@code exact} answers must equal the reference. Other answers may miss vector neighbours, but each hit
 * must be the live version with exact scores and an exact keyword entry, in order, on a full page.
 */
public final class ResponseChecker {
    private final ReferenceCollection collection;
    private final SearchRequest request;
    private final List<SearchResponse> pages;
    private final long snapshotTs;
    private final List<Hit> hits;
    private final Set<String> hitIds;
    private final boolean hasMorePages;
    private final ReferenceSearch expected;
    private final List<String> violations = new ArrayList<>();

    private ResponseChecker(ReferenceCollection collection, SearchRequest request, List<SearchResponse> pages) {
        this.collection = collection;
        this.request = request;
        this.pages = pages;
        snapshotTs = pages.getFirst().snapshotTs();
        hits = pages.stream()
                .flatMap(page -> page.hits().stream())
                .map(ResponseChecker::removeHighlights)
                .toList();
        hitIds = hits.stream().map(Hit::id).collect(Collectors.toSet());
        hasMorePages = pages.getLast().nextCursor() != null;
        expected = collection.search(request, snapshotTs);
    }

    /** Returns the violations in the first page of {@code request}; an empty list means a right answer. */
    public static List<String> checkResponse(
            ReferenceCollection collection, SearchRequest request, SearchResponse response) {
        return checkPages(collection, request, List.of(response));
    }

    /** Returns the violations in consecutive {@code pages} of {@code request}, starting with its first page. */
    public static List<String> checkPages(
            ReferenceCollection collection, SearchRequest request, List<SearchResponse> pages) {
        ResponseChecker checker = new ResponseChecker(collection, request, pages);
        checker.checkPageStructure();
        if (request.exact() || checker.expected.getMode() == SearchMode.KEYWORD) {
            checker.checkExactHits();
        } else if (checker.expected.isReranked()) {
            checker.checkApproximateRerankedHits();
        } else {
            checker.checkApproximateHits();
        }
        checker.checkAggregates();
        checker.checkFields();
        pages.forEach(checker::checkExplanation);
        pages.forEach(page -> page.hits().forEach(checker::checkHighlights));
        return List.copyOf(checker.violations);
    }

    /** Returns true if {@code request} must be refused at {@code snapshotTs} for the operand types of its filter. */
    public static boolean hasMistypedFilter(ReferenceCollection collection, SearchRequest request, long snapshotTs) {
        return !collection
                .search(request, snapshotTs)
                .computeFieldTypes()
                .listMistypedFields()
                .isEmpty();
    }

    /** Returns the share of {@code exactHits} whose ids are in {@code hits}, or 1 if there are none. */
    public static double computeRecall(List<Hit> exactHits, List<Hit> hits) {
        Set<String> ids = hits.stream().map(Hit::id).collect(Collectors.toSet());
        return exactHits.stream()
                .mapToInt(hit -> ids.contains(hit.id()) ? 1 : 0)
                .average()
                .orElse(1);
    }

    private void checkPageStructure() {
        if (request.minTs() != null && snapshotTs < request.minTs()) {
            addViolation("snapshot is below min_ts " + request.minTs());
        }
        if (request.snapshotTs() != null && snapshotTs != request.snapshotTs()) {
            addViolation("snapshot is not the requested " + request.snapshotTs());
        }
        for (SearchResponse page : pages) {
            if (page.snapshotTs() != snapshotTs) {
                addViolation("the cursor moved to snapshot " + page.snapshotTs());
            }
            if (page.hits().size() > request.limit()
                    || (page.nextCursor() != null && page.hits().size() < request.limit())) {
                addViolation("a page has " + page.hits().size() + " hits, but limit is " + request.limit());
            }
        }
        if (hitIds.size() != hits.size()) {
            addViolation("a hit is repeated");
        }
        if (!hasMorePages && !pages.getLast().windowExhausted() && expected.omitsMatch(hits)) {
            addViolation("the list ends after " + hits.size() + " of " + expected.countMatches()
                    + " matches without window_exhausted");
        }
    }

    private void checkFields() {
        ReferenceFieldTypes fields = expected.computeFieldTypes();
        if (!fields.listMistypedFields().isEmpty()) {
            addViolation("the filter has the wrong type for " + fields.listMistypedFields() + ", but was not refused");
        }
        for (SearchResponse page : pages) {
            if (!page.corrections().equals(expected.getCorrections())) {
                addViolation("corrections are " + page.corrections() + ", expected " + expected.getCorrections());
            }
            if (!page.unknownFields().equals(fields.listUnknownFields())) {
                addViolation("unknown_fields is " + page.unknownFields() + ", expected " + fields.listUnknownFields());
            }
        }
    }

    private void checkAggregates() {
        Long matchCount = expected.computeMatchCount();
        Map<String, List<SearchResponse.FacetCount>> facets = expected.computeFacets();
        for (SearchResponse page : pages) {
            if (!Objects.equals(page.matchCount(), matchCount)) {
                addViolation("match_count is " + page.matchCount() + ", expected " + matchCount);
            }
            if (!facets.equals(Objects.requireNonNullElse(page.facets(), Map.of()))) {
                addViolation("facets are " + page.facets() + ", expected " + facets);
            }
        }
    }

    private void checkExplanation(SearchResponse page) {
        SearchResponse.Explanation explanation = page.explain();
        if ((explanation != null) != request.explain()) {
            addViolation("explain is " + explanation);
        }
        if (explanation != null
                && !explanation.equals(new SearchResponse.Explanation(
                        expected.getDocumentCount(), expected.getAverageLength(), explanation.stagesMs()))) {
            addViolation("explain is " + explanation + ", expected document_count " + expected.getDocumentCount()
                    + " and average_length " + expected.getAverageLength());
        }
    }

    private void checkHighlights(Hit hit) {
        if (request.highlight() == null) {
            if (!hit.highlights().isEmpty()) {
                addViolation("hit " + hit.id() + " has highlights that were not requested");
            }
            return;
        }
        StoredDocument document = collection.getDocument(hit.id(), snapshotTs);
        if (document != null) {
            new HighlightChecker(expected.getQuery(), collection.getAnalyzer(), request.highlight())
                    .findDefect(document, request.searchFields(), hit.highlights())
                    .ifPresent(defect -> addViolation("hit " + hit.id() + " " + defect));
        }
    }

    private static Hit removeHighlights(Hit hit) {
        return new Hit(
                hit.id(),
                hit.commitTs(),
                hit.score(),
                hit.text(),
                hit.attributes(),
                hit.keyword(),
                hit.vector(),
                hit.version(),
                hit.documentVector(),
                List.of(),
                hit.texts());
    }

    private void checkExactHits() {
        List<Hit> expectedHits = expected.listHits(hasMorePages ? hits.size() : hits.size() + 1);
        for (int index = 0; index < Math.max(hits.size(), expectedHits.size()); index++) {
            Hit hit = index < hits.size() ? hits.get(index) : null;
            Hit expectedHit = index < expectedHits.size() ? expectedHits.get(index) : null;
            if (!Objects.equals(hit, expectedHit)) {
                addViolation("hit " + index + " is " + describeHit(hit) + ", expected " + describeHit(expectedHit));
                return;
            }
        }
    }

    private void checkApproximateHits() {
        boolean isHybrid = expected.getMode() == SearchMode.HYBRID;
        if (!hits.equals(hits.stream().sorted(ReferenceSearch.HIT_ORDER).toList())) {
            addViolation("hits are out of order");
        }
        int requiredCount = isHybrid ? Math.min(request.limit(), expected.getRankWindow()) : request.limit();
        if (hits.size() < requiredCount && hits.size() < expected.countMatches()) {
            addViolation(
                    "the page has " + hits.size() + " hits although " + expected.countMatches() + " documents match");
        }
        List<Hit> keywordHits =
                isHybrid ? expected.listLaneHits(SearchMode.KEYWORD, expected.getRankWindow()) : List.of();
        checkHitContents(keywordHits);
        checkVectorRanks(isHybrid ? expected.getRankWindow() : hits.size());
        if (!expected.listWeightedLanes().contains(SearchMode.KEYWORD)) {
            return;
        }
        for (Hit keywordHit : keywordHits) {
            // Its keyword rank alone is a lower bound on its fused score, whatever the vector lane missed.

            boolean isRequired = !hasMorePages
                    || hits.isEmpty()
                    || ReferenceSearch.HIT_ORDER.compare(keywordHit, hits.getLast()) < 0;
            if (isRequired && !hitIds.contains(keywordHit.id())) {
                addViolation("keyword hit " + describeHit(keywordHit) + " is missing");
            }
        }
    }

    /** A missed neighbour can change which hit represents a value, so this takes each hit's ranks as given. */
    private void checkApproximateRerankedHits() {
        ReferenceCollapse collapse = request.collapse() == null ? null : new ReferenceCollapse(request.collapse());
        for (Hit hit : hits) {
            Hit exact = expected.findHit(
                    collection.findRow(hit.id(), snapshotTs),
                    hit.keyword() == null ? null : hit.keyword().rank(),
                    hit.vector() == null ? null : hit.vector().rank());
            StoredDocument document = collection.getDocument(hit.id(), snapshotTs);
            if (document == null || !hit.equals(exact)) {
                addViolation(describeHit(hit) + " has a wrong score or content, expected " + describeHit(exact));
            } else if (collapse != null && !collapse.keepDocument(hit.id(), document.attributes())) {
                addViolation(describeHit(hit) + " repeats a value of " + request.collapse());
            }
        }
    }

    private void checkHitContents(List<Hit> keywordHits) {
        Map<String, Hit.@Nullable LaneEntry> keywordEntries = new HashMap<>();
        keywordHits.forEach(hit -> keywordEntries.put(hit.id(), hit.keyword()));
        for (Hit hit : hits) {
            Hit.LaneEntry keyword = keywordEntries.get(hit.id());
            Hit.LaneEntry vector = hit.vector();
            Hit exact = expected.findHit(
                    collection.findRow(hit.id(), snapshotTs),
                    keyword == null ? null : keyword.rank(),
                    vector == null ? null : vector.rank());
            if (exact == null || exact.commitTs() != hit.commitTs()) {
                addViolation(describeHit(hit) + " is not the live version, or violates a condition");
            } else if (expected.listWeightedLanes().stream()
                    .allMatch(lane -> (lane == SearchMode.KEYWORD ? hit.keyword() : vector) == null)) {
                addViolation(describeHit(hit) + " has no lane entry with a weight above 0");
            } else if (!Objects.equals(vector, exact.vector())) {
                addViolation(
                        describeHit(hit) + " has a wrong vector score or fails the filter, expected " + exact.vector());
            } else if (!Objects.equals(hit.keyword(), keyword)) {
                addViolation(describeHit(hit) + " has a wrong keyword entry, expected " + keyword);
            } else if (!hit.equals(exact)) {
                addViolation(describeHit(hit) + " has a wrong score or content, expected " + describeHit(exact));
            }
        }
    }

    /** Vector ranks must follow the vector scores, and a lane that misses neighbours can only improve a rank. */
    private void checkVectorRanks(int maxRank) {
        List<Hit> exactHits = orderByVectorScore(expected.listLaneHits(SearchMode.VECTOR, maxRank));
        int previousRank = 0;
        for (Hit hit : orderByVectorScore(hits)) {
            int rank = Objects.requireNonNull(hit.vector()).rank();
            if (rank <= previousRank
                    || rank > exactHits.size()
                    || ReferenceSearch.HIT_ORDER.compare(hit, exactHits.get(rank - 1)) < 0) {
                addViolation(describeHit(hit) + " has an impossible vector rank");
                return;
            }
            previousRank = rank;
        }
    }

    /** Returns the hits that the vector lane ranked, with that lane's score as their score. */
    private static List<Hit> orderByVectorScore(List<Hit> hits) {
        return hits.stream()
                .<Hit>mapMulti((hit, output) -> {
                    if (hit.vector() != null) {
                        output.accept(new Hit(
                                hit.id(), hit.commitTs(), hit.vector().score(), "", Map.of(), null, hit.vector()));
                    }
                })
                .sorted(ReferenceSearch.HIT_ORDER)
                .toList();
    }

    private static String describeHit(@Nullable Hit hit) {
        return hit == null
                ? "absent"
                : "{id %s, commit_ts %d, score %s, keyword %s, vector %s, text length %d, texts %s, attributes %s, version %s}"
                        .formatted(
                                hit.id(),
                                hit.commitTs(),
                                hit.score(),
                                hit.keyword(),
                                hit.vector(),
                                hit.text().length(),
                                hit.texts().keySet(),
                                hit.attributes(),
                                hit.version());
    }

    private void addViolation(String description) {
        violations.add("at snapshot_ts " + snapshotTs + ": " + description);
    }
}
