package io.tidemark.broker.query;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Statistics;
import io.tidemark.text.Bm25Formula;
import io.tidemark.text.TermMatcher;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Finds a query's matches in a text, and returns the snippets that show the most of its rare terms. */
public final class Highlighter {
    /** Integer weights make a sliding window's sum independent of the order of its updates. */
    private static final double WEIGHT_PER_IDF = 16;

    /** A match is packed in a long as its start, end and term. Each is at most 2^20, the limit of a text. */
    private static final int FIELD_BITS = 21;

    /** The term that a token counts as if it only starts with the prefix. */
    private final int prefixTerm;

    private final HighlightOptions options;
    private final TermMatcher matcher;
    private final int[] termWeights;

    /** All terms weigh the same if {@code statistics} has no document frequencies. */
    public Highlighter(ParsedQuery query, Statistics statistics, HighlightOptions options) {
        this.prefixTerm = query.conditions() != null && query.hasPrefix()
                ? query.conditions().getPrefixClause().getTermIndexes(0)
                : 0;
        this.options = options;
        this.matcher = query.createTermMatcher();
        this.termWeights = new int[query.terms().size()];
        Arrays.fill(termWeights, 1);
        for (int term = 0; term < statistics.getDocumentFrequenciesCount(); term++) {
            termWeights[term] += (int) (WEIGHT_PER_IDF
                    * Bm25Formula.computeIdf(statistics.getDocumentCount(), statistics.getDocumentFrequencies(term)));
        }
    }

    /** Returns disjoint snippets in text order, each with at least one match. */
    public List<Snippet> listSnippets(ByteString utf8, AnalysisDeadline deadline) {
        LongStream.Builder builder = LongStream.builder();
        matcher.visitTokens(utf8, deadline::checkExpiry, deadline.wrapVisitor((term, satisfiesPrefix, start, end) -> {
            if (term >= 0 || satisfiesPrefix) {
                builder.add(((((long) start << FIELD_BITS) | end) << FIELD_BITS) | (term >= 0 ? term : prefixTerm));
            }
        }));
        long[] matches = builder.build().sorted().toArray();
        return matches.length == 0
                ? List.of()
                : new SnippetSelector(utf8.toStringUtf8(), unpackMatches(matches), termWeights, options)
                        .selectSnippets();
    }

    /**
     * Gives overlapping matches, such as a compound and its words, one range of at most a snippet's length. A match that
     * would extend a range beyond that is omitted, so that the later matches inside it get ranges of their own.
     */
    private SnippetSelector.Matches unpackMatches(long[] sortedMatches) {
        int mask = (1 << FIELD_BITS) - 1;
        ImmutableIntArray.Builder starts = ImmutableIntArray.builder(sortedMatches.length);
        int[] ends = new int[sortedMatches.length];
        int matchCount = 0;
        int firstInRange = 0;
        ImmutableIntArray.Builder terms = ImmutableIntArray.builder(sortedMatches.length);
        int start = 0;
        int end = 0;
        for (long match : sortedMatches) {
            int matchEnd = (int) (match >>> FIELD_BITS) & mask;
            int matchStart = (int) (match >>> (2 * FIELD_BITS));
            if (matchStart >= end) {
                Arrays.fill(ends, firstInRange, matchCount, end);
                firstInRange = matchCount;
                start = matchStart;
                end = Math.min(matchEnd, start + options.snippetLength());
            } else if (matchEnd - start <= options.snippetLength()) {
                end = Math.max(end, matchEnd);
            } else {
                continue;
            }
            starts.add(start);
            matchCount++;
            terms.add((int) match & mask);
        }
        Arrays.fill(ends, firstInRange, matchCount, end);
        return new SnippetSelector.Matches(
                starts.build(), ImmutableIntArray.copyOf(ends).subArray(0, matchCount), terms.build());
    }
}
