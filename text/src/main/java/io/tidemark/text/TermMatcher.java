package io.tidemark.text;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.util.BytesRef;

/** Compares each token of a document with a query's terms and prefix clause, for highlights and explanations. */
public final class TermMatcher {
    @FunctionalInterface
    public interface Visitor {
        /** {@code term} is an index into the terms, or -1. The range counts code points of the original text. */
        void visitToken(int term, boolean satisfiesPrefix, int start, int end);
    }

    private final AnalyzerKind analyzer;
    private final TokenTable table;
    private final PrefixMatcher prefix;
    private final BitSet prefixTerms = new BitSet();

    /** Uses the analyzer and the prefix clause of {@code conditions}. */
    public TermMatcher(List<ByteString> terms, TextConditions conditions) {
        analyzer = conditions.getAnalyzer();
        table = new TokenTable(terms);
        prefix = new PrefixMatcher(conditions);
        conditions.getPrefixClause().getTermIndexesList().forEach(prefixTerms::set);
    }

    /** Visits every token that {@code utf8} indexes. {@code cancellationCheck} runs periodically before the first, and may throw. */
    public void visitTokens(ByteString utf8, Runnable cancellationCheck, Visitor visitor) {
        EnglishStemmer stemmer = Analyzer.hasStemming(analyzer) ? EnglishStemmer.getThreadInstance() : null;
        Analyzer.locateTokens(analyzer, utf8, cancellationCheck, (_, buffer, offset, length, start, end) -> {
            BytesRef indexed =
                    stemmer == null ? new BytesRef(buffer, offset, length) : stemmer.stemToken(buffer, offset, length);
            int term = table.findToken(indexed.bytes, indexed.offset, indexed.length);
            boolean satisfiesPrefix = (term >= 0 && prefixTerms.get(term))
                    || prefix.matchesToken(buffer, offset, length)
                    || prefix.matchesToken(indexed.bytes, indexed.offset, indexed.length);
            visitor.visitToken(term, satisfiesPrefix, start, end);
        });
    }
}
