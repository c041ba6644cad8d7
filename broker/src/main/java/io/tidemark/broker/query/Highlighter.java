package io.tidemark.broker.query;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Statistics;
import io.tidemark.text.Bm25Formula;
import io.tidemark.text.TermMatcher;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Finds a query's matches in a text, and returns the snippets that show the most of its rare terms.
 *
 * <p>No token spans a line feed, so a text is analyzed in chunks of whole lines. Only a chunk that is not ASCII then takes the
 * slower Unicode path, and the analysis ends once the rest of the text cannot change the snippets.
 */
public final class Highlighter {
    /** Integer weights make a sliding window's sum independent of the order of its updates. */
    private static final double WEIGHT_PER_IDF = 16;

    /** A match is packed in a long as its start, end and term. Each is at most 2^20, the limit of a text. */
    private static final int FIELD_BITS = 21;

    private static final int MIN_CHUNK_BYTES = 1_024;

    /** The term that a token counts as if it only starts with the prefix. */
    private final int prefixTerm;

    private final HighlightOptions options;
    private final TermMatcher matcher;
    private final int[] termWeights;
    /** The weight of a window with every term that a document can have. */
    private final int maxWindowWeight;

    /** All terms weigh the same if {@code statistics} has no document frequencies. */
    public Highlighter(ParsedQuery query, Statistics statistics, HighlightOptions options) {
        this.prefixTerm = query.conditions() != null && query.hasPrefix()
                ? query.conditions().getPrefixClause().getTermIndexes(0)
                : 0;
        this.options = options;
        this.matcher = query.createTermMatcher();
        this.termWeights = new int[query.terms().size()];
        Arrays.fill(termWeights, 1);
        int absentWeight = 0;
        for (int term = 0; term < statistics.getDocumentFrequenciesCount(); term++) {
            termWeights[term] += (int) (WEIGHT_PER_IDF
                    * Bm25Formula.computeIdf(statistics.getDocumentCount(), statistics.getDocumentFrequencies(term)));
            if (statistics.getDocumentFrequencies(term) == 0 && !(query.hasPrefix() && term == prefixTerm)) {
                absentWeight += termWeights[term];
            }
        }
        this.maxWindowWeight = Arrays.stream(termWeights).sum() - absentWeight;
    }

    /** Returns disjoint snippets in text order, each with at least one match. */
    public List<Snippet> listSnippets(ByteString utf8, AnalysisDeadline deadline) {
        return listSnippets(utf8, MIN_CHUNK_BYTES, deadline);
    }

    List<Snippet> listSnippets(ByteString utf8, int minChunkBytes, AnalysisDeadline deadline) {
        ImmutableLongArray.Builder matches = ImmutableLongArray.builder();
        int codePointCount = 0;
        for (int start = 0, attemptEnd = 0; start < utf8.size(); ) {
            int end = Math.min(utf8.size(), start + minChunkBytes);
            while (end < utf8.size() && utf8.byteAt(end) != '\n') {
                end++;
            }
            ByteString chunk = utf8.substring(start, end);
            matches.addAll(findMatches(chunk, codePointCount, deadline));
            String chunkText = chunk.toStringUtf8();
            codePointCount += chunkText.codePointCount(0, chunkText.length());
            // The attempts together cost at most a third of the selection from the whole text.
            if (end >= 4 * attemptEnd && 4 * end <= utf8.size()) {
                attemptEnd = end;
                SnippetSelector selector = createSelector(utf8.substring(0, end), matches.build());
                List<Snippet> snippets = selector.selectSnippets(maxWindowWeight);
                if (snippets.size() == options.snippetCount()
                        && snippets.getLast().end() + options.snippetLength() < codePointCount) {
                    return snippets;
                }
            }
            start = end;
        }
        return matches.build().isEmpty()
                ? List.of()
                : createSelector(utf8, matches.build()).selectSnippets(1);
    }

    /** Returns the packed matches of {@code chunk}, sorted. */
    private long[] findMatches(ByteString chunk, long chunkStart, AnalysisDeadline deadline) {
        LongStream.Builder matches = LongStream.builder();
        matcher.visitTokens(chunk, deadline::checkExpiry, deadline.wrapVisitor((term, satisfiesPrefix, start, end) -> {
            if (term >= 0 || satisfiesPrefix) {
                long range = ((chunkStart + start) << FIELD_BITS) | (chunkStart + end);
                matches.add((range << FIELD_BITS) | (term >= 0 ? term : prefixTerm));
            }
        }));
        return matches.build().sorted().toArray();
    }

    private SnippetSelector createSelector(ByteString utf8, ImmutableLongArray sortedMatches) {
        return new SnippetSelector(utf8.toStringUtf8(), unpackMatches(sortedMatches.toArray()), termWeights, options);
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
