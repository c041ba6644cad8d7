package io.tidemark.broker.query;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Statistics;
import io.tidemark.text.Analyzer;
import io.tidemark.text.Bm25Formula;
import io.tidemark.text.TokenTable;
import java.util.Arrays;
import java.util.List;

/** Finds a query's matches in a text, and returns the snippets that show the most of its rare terms. */
public final class Highlighter {
    /** Integer weights make a sliding window's sum independent of the order of its updates. */
    private static final double WEIGHT_PER_IDF = 16;

    private final ParsedQuery query;
    private final HighlightOptions options;
    private final TokenTable table;
    private final int[] termWeights;

    /** All terms weigh the same if {@code statistics} has no document frequencies. */
    public Highlighter(ParsedQuery query, Statistics statistics, HighlightOptions options) {
        this.query = query;
        this.options = options;
        this.table = new TokenTable(query.terms());
        this.termWeights = new int[query.terms().size()];
        Arrays.fill(termWeights, 1);
        for (int term = 0; term < statistics.getDocumentFrequenciesCount(); term++) {
            termWeights[term] += (int) (WEIGHT_PER_IDF
                    * Bm25Formula.computeIdf(statistics.getDocumentCount(), statistics.getDocumentFrequencies(term)));
        }
    }

    /** Returns disjoint snippets in text order, each with at least one match. */
    public List<Snippet> listSnippets(ByteString utf8) {
        ImmutableIntArray.Builder starts = ImmutableIntArray.builder();
        ImmutableIntArray.Builder ends = ImmutableIntArray.builder();
        ImmutableIntArray.Builder terms = ImmutableIntArray.builder();
        int prefixTerm = query.conditions() == null ? 0 : query.conditions().getPrefixTermIndex();
        Analyzer.locateTokens(query.analyzer(), utf8, (buffer, offset, length, start, end) -> {
            int term = table.findToken(buffer, offset, length);
            if (term >= 0 || query.satisfiesPrefix(term, buffer, offset, length)) {
                starts.add(start);
                ends.add(end);
                terms.add(term >= 0 ? term : prefixTerm);
            }
        });
        SnippetSelector.Matches matches = new SnippetSelector.Matches(starts.build(), ends.build(), terms.build());
        return matches.starts().isEmpty()
                ? List.of()
                : new SnippetSelector(utf8.toStringUtf8(), matches, termWeights, options).selectSnippets();
    }
}
