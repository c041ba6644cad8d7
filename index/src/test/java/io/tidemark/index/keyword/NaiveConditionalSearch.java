package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.SortKey;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Facet;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.Value;
import io.tidemark.text.Bm25Formula;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The brute-force answer to one request with conditions, a sort, a count or facets. */
final class NaiveConditionalSearch {
    record Document(
            long collectionId,
            ByteString id,
            long commitTs,
            List<ByteString> tokens,
            List<ByteString> unstemmedTokens,
            List<List<ByteString>> tokensByField,
            Attributes attributes) {
        Stream<Value> listValues(String field) {
            return attributes.getEntriesList().stream()
                    .filter(attribute -> attribute.getName().equals(field))
                    .map(Attribute::getValue);
        }

        Optional<Long> findInteger(String field) {
            return listValues(field)
                    .filter(Value::hasIntegerValue)
                    .map(Value::getIntegerValue)
                    .findFirst();
        }
    }

    private record Hit(Document document, float score, SortKey sortKey) {}

    private final KeywordRequest request;
    private final TextConditions conditions;
    private final List<Hit> ranking;
    private final Hits aggregates;

    /** {@code history} is in commit order. */
    NaiveConditionalSearch(List<Document> history, long collectionId, long snapshotTs, KeywordRequest request) {
        this.request = request;
        conditions = request.getConditions();
        Map<ByteString, Document> live = new HashMap<>();
        history.stream()
                .filter(document -> document.collectionId() == collectionId && document.commitTs() <= snapshotTs)
                .forEach(document -> live.put(document.id(), document));
        double averageLength = (double) live.values().stream()
                        .mapToLong(document -> document.tokens().size())
                        .sum()
                / live.size();
        double[] idfs = request.getTermsList().stream()
                .mapToLong(term -> live.values().stream()
                        .filter(document -> document.tokens().contains(term))
                        .count())
                .mapToDouble(frequency -> Bm25Formula.computeIdf(live.size(), frequency))
                .toArray();
        boolean isAscending = request.getSort().getIsAscending();
        Comparator<Hit> order = request.hasSort()
                ? Comparator.comparing(Hit::sortKey, SortKey.getOrder(isAscending))
                : Comparator.comparing((Hit hit) -> hit.score(), Comparator.reverseOrder());
        ranking = live.values().stream()
                .filter(this::isMatch)
                .map(document -> new Hit(
                        document,
                        scoreDocument(document, idfs, averageLength),
                        document.listValues(request.getSort().getField())
                                .map(value -> SortKey.fromValue(value, isAscending))
                                .findFirst()
                                .orElse(SortKey.MISSING)))
                .sorted(order.thenComparing(hit -> hit.document().id(), ByteString.unsignedLexicographicalComparator()))
                .toList();
        aggregates = sortFacets(Hits.newBuilder()
                .setMatchCount(request.getReturnsMatchCount() ? ranking.size() : 0)
                .addAllFacets(request.getFacetFieldsList().stream()
                        .map(field -> countFacet(field).toByteString())
                        .toList())
                .build());
    }

    /** Puts the values of each facet in a canonical order. */
    static Hits sortFacets(Hits hits) {
        Hits.Builder sorted = hits.toBuilder().clearFacets();
        for (ByteString serialized : hits.getFacetsList()) {
            Facet facet = parseFacet(serialized);
            Facet.Builder builder = Facet.newBuilder();
            IntStream.range(0, facet.getValuesCount())
                    .boxed()
                    .sorted(Comparator.comparing(
                            index -> facet.getValues(index).toByteString(),
                            ByteString.unsignedLexicographicalComparator()))
                    .forEach(index -> builder.addValues(facet.getValues(index)).addCounts(facet.getCounts(index)));
            sorted.addFacets(builder.build().toByteString());
        }
        return sorted.build();
    }

    private static Facet parseFacet(ByteString serialized) {
        try {
            return Facet.parseFrom(serialized);
        } catch (InvalidProtocolBufferException exception) {
            throw new AssertionError(exception);
        }
    }

    int getMatchCount() {
        return ranking.size();
    }

    SearchAfter createCursor(int index) {
        Hit hit = ranking.get(index);
        SearchAfter.Builder after = SearchAfter.newBuilder()
                .setScore(hit.score())
                .setId(hit.document().id());
        hit.sortKey().copyTo(after);
        return after.build();
    }

    Hits createPage(int start) {
        Hits.Builder hits = aggregates.toBuilder();
        for (Hit hit : ranking.subList(start, Math.min(ranking.size(), start + request.getHitCount()))) {
            hits.addIds(hit.document().id())
                    .addScores(hit.score())
                    .addCommitTimestamps(hit.document().commitTs());
            hit.sortKey().appendTo(hits);
        }
        return hits.build();
    }

    private boolean isMatch(Document document) {
        Filter.Range range = request.getFilter().getRange();
        long value = document.findInteger(range.getField()).orElse(0L);
        Predicate<TextConditions.Phrase> hasPhrase = phrase -> document.tokensByField().stream()
                .anyMatch(tokens -> Collections.indexOfSubList(tokens, phrase.getTokensList()) >= 0);
        return (!request.hasFilter() || (value >= range.getMinimum() && value <= range.getMaximum()))
                && conditions.getRequiredPhrasesList().stream().allMatch(hasPhrase)
                && conditions.getExcludedPhrasesList().stream().noneMatch(hasPhrase)
                && (request.getCandidateIdsCount() == 0
                        || request.getCandidateIdsList().contains(document.id()))
                && hasTerms(document);
    }

    private boolean hasTerms(Document document) {
        List<ByteString> terms = request.getTermsList()
                .subList(
                        0,
                        conditions.getPrefix().isEmpty()
                                ? request.getTermsCount()
                                : conditions.getRequiredClausesCount());
        List<Boolean> clauses = new ArrayList<>();
        if (!conditions.getPrefix().isEmpty()) {
            clauses.add(hasPrefix(document));
        }
        terms.forEach(term -> clauses.add(document.tokens().contains(term)));
        return switch (conditions.getMatch()) {
            case ANY -> clauses.contains(true);
            case ALL -> !clauses.isEmpty() && !clauses.contains(false);
            default -> true;
        };
    }

    private boolean hasPrefix(Document document) {
        return !conditions.getPrefix().isEmpty()
                && (document.tokens()
                                .contains(request.getTerms(
                                        conditions.getPrefixClause().getTermIndexes(0)))
                        || Stream.concat(document.tokens().stream(), document.unstemmedTokens().stream())
                                .anyMatch(token -> token.startsWith(conditions.getPrefix())));
    }

    private float scoreDocument(Document document, double[] idfs, double averageLength) {
        double score = 0;
        for (int term = 0; term < idfs.length; term++) {
            int frequency = Collections.frequency(document.tokens(), request.getTerms(term));
            if (frequency > 0) {
                score += Bm25Formula.computeTermScore(
                        idfs[term],
                        frequency,
                        Bm25Formula.computeLengthNorm(document.tokens().size(), averageLength));
            }
        }
        return (float) (score + (hasPrefix(document) ? 1 : 0));
    }

    private Facet countFacet(String field) {
        Facet.Builder facet = Facet.newBuilder();
        ranking.stream()
                .flatMap(hit -> hit.document().listValues(field))
                .flatMap(value -> value.hasStringList()
                        ? value.getStringList().getValuesList().stream()
                                .distinct()
                                .map(element -> Value.newBuilder()
                                        .setStringValue(element)
                                        .build())
                        : Stream.of(value))
                .collect(Collectors.groupingBy(value -> value, Collectors.counting()))
                .forEach((value, count) -> facet.addValues(value).addCounts(count));
        return facet.build();
    }
}
