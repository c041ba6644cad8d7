package io.tidemark.index.keyword;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.text.PhraseMatcher;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Evaluates one query's {@link TextConditions} on postings, one block at a time. Not thread-safe. */
final class ConditionMatcher {
    private final TextConditions conditions;
    private final int termCount;
    private final @Nullable PrefixExpansion prefix;
    private final PhraseMatcher phraseMatcher;
    private final BooleanSupplier isAbandoned;

    /** The distinct tokens of all phrases. A phrase is an array of indexes into it. */
    private final TermBatch phraseKeys;

    private final List<int[]> requiredPhrases;
    private final List<int[]> excludedPhrases;

    ConditionMatcher(TextConditions conditions, int termCount, BooleanSupplier isAbandoned) {
        this.isAbandoned = isAbandoned;
        this.conditions = conditions;
        this.termCount = termCount;
        prefix = conditions.getPrefix().isEmpty() ? null : new PrefixExpansion(conditions.getPrefix());
        checkArgument(
                prefix == null || (conditions.getPrefixTermIndex() >= 0 && conditions.getPrefixTermIndex() < termCount),
                "prefix_term_index is %s, but the request has %s terms",
                conditions.getPrefixTermIndex(),
                termCount);
        Map<ByteString, Integer> tokenIndexes = new LinkedHashMap<>();
        requiredPhrases = indexTokens(conditions.getRequiredPhrasesList(), tokenIndexes);
        excludedPhrases = indexTokens(conditions.getExcludedPhrasesList(), tokenIndexes);
        phraseKeys = TermBatch.copyOf(tokenIndexes.keySet());
        phraseMatcher = new PhraseMatcher(conditions);
    }

    private static List<int[]> indexTokens(List<TextConditions.Phrase> phrases, Map<ByteString, Integer> indexes) {
        checkArgument(phrases.stream().allMatch(phrase -> phrase.getTokensCount() > 0), "A phrase has no tokens");
        return phrases.stream()
                .distinct()
                .map(phrase -> phrase.getTokensList().stream()
                        .mapToInt(token -> indexes.computeIfAbsent(token, _ -> indexes.size()))
                        .toArray())
                .toList();
    }

    /** Narrows {@code rows}, the visible rows of the block of {@code terms}, to the matches. */
    BlockMatches matchRows(
            BlockTerms terms, FixedBitSet rows, SourceFilter filter, IntFunction<ByteString> textReader) {
        FixedBitSet termRows = new FixedBitSet(terms.rowCount);
        for (int term = 0; term < termCount; term++) {
            addTermRows(terms, term, termRows);
        }
        FixedBitSet prefixRows = new FixedBitSet(terms.rowCount);
        if (conditions.getMatch() == TextConditions.Match.ALL) {
            retainRowsWithAllTerms(terms, rows);
        }
        if (prefix != null && !rows.scanIsEmpty()) {
            addTermRows(terms, conditions.getPrefixTermIndex(), prefixRows);
            prefix.addRows(terms.block, prefixRows);
            if (conditions.getMatch() == TextConditions.Match.ALL) {
                rows.and(prefixRows);
            }
        }
        if (conditions.getMatch() != TextConditions.Match.FILTER) {
            FixedBitSet anyRows = termRows.clone();
            anyRows.or(prefixRows);
            rows.and(anyRows);
        }
        FixedBitSet unverifiedRows = applyPhrases(terms, rows);
        filter.retainMatches(terms, rows);
        unverifiedRows.and(rows);
        return new BlockMatches(
                terms,
                rows,
                termRows,
                prefixRows,
                unverifiedRows,
                sourceRow -> verifyText(textReader.apply(sourceRow)));
    }

    private boolean verifyText(ByteString text) {
        if (isAbandoned.getAsBoolean()) {
            throw new TidemarkException(
                    ErrorCode.DEADLINE_EXCEEDED,
                    "The search exceeded timeout_ms while it checked phrases; add a rarer word or a filter");
        }
        return phraseMatcher.matchesText(text);
    }

    private void retainRowsWithAllTerms(BlockTerms terms, FixedBitSet rows) {
        boolean isReplaced = prefix != null && !conditions.getIsPrefixTermRequired();
        int[] required = IntStream.range(0, termCount)
                .filter(term -> !isReplaced || term != conditions.getPrefixTermIndex())
                .toArray();
        retainRowsWithTerms(terms, required, rows);
    }

    /** Removes the rows that postings rule out, and returns those whose text must decide. */
    private FixedBitSet applyPhrases(BlockTerms queryTerms, FixedBitSet rows) {
        FixedBitSet unverifiedRows = new FixedBitSet(rows.length());
        BlockTerms terms = queryTerms.createForOtherTerms(phraseKeys.count);
        TermLookup.findTerms(phraseKeys, List.of(terms));
        for (int[] phrase : requiredPhrases) {
            retainRowsWithTerms(terms, phrase, rows);
            if (phrase.length > 1) {
                unverifiedRows.or(rows);
            }
        }
        for (int[] phrase : excludedPhrases) {
            FixedBitSet suspectedRows = rows.clone();
            retainRowsWithTerms(terms, phrase, suspectedRows);
            if (phrase.length > 1) {
                unverifiedRows.or(suspectedRows);
            } else {
                rows.andNot(suspectedRows);
            }
        }
        return unverifiedRows;
    }

    private static void retainRowsWithTerms(BlockTerms terms, int[] requiredTerms, FixedBitSet rows) {
        FixedBitSet termRows = new FixedBitSet(rows.length());
        for (int i = 0; i < requiredTerms.length && !rows.scanIsEmpty(); i++) {
            termRows.clear();
            addTermRows(terms, requiredTerms[i], termRows);
            rows.and(termRows);
        }
    }

    private static void addTermRows(BlockTerms terms, int term, FixedBitSet bits) {
        if (terms.getOrdinal(term) >= 0) {
            terms.block.addTermRows(terms.getOrdinal(term), bits);
        }
    }
}
