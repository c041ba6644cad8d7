package io.tidemark.index.keyword.condition;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.index.keyword.block.BlockTerms;
import io.tidemark.index.keyword.scan.BlockFilter;
import io.tidemark.index.keyword.scan.SearchTimeout;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.text.PhraseMatcher;
import io.tidemark.text.PhraseTerms;
import io.tidemark.text.PrefixMatcher;
import io.tidemark.text.TokenIndexes;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Evaluates one query's {@link TextConditions} on postings, one block at a time. Not thread-safe. */
final class ConditionMatcher {
    /** For {@link SearchTimeout#checkTimeout}. */
    static final String MATCH_STEP = "matched the query; raise it, or shorten 'query'";

    private static final int TERMS_PER_TIMEOUT_CHECK = 256;

    private final TextConditions conditions;
    private final int termCount;

    private final PrefixMatcher prefixMatcher;
    private final TermBatch candidateStems;
    private final PhraseMatcher phraseMatcher;
    private final BooleanSupplier isAbandoned;

    /** The distinct terms of all phrases. */
    private final TermBatch phraseKeys;

    private final List<IndexedPhrase> requiredPhrases;
    private final List<IndexedPhrase> excludedPhrases;

    /** The lists hold indexes into {@code phraseKeys}, and are parallel to those of {@code terms}. */
    private record IndexedPhrase(PhraseTerms terms, List<Integer> requiredKeys, List<Integer> ambiguousKeys) {}

    ConditionMatcher(TextConditions conditions, int termCount, BooleanSupplier isAbandoned) {
        this.isAbandoned = isAbandoned;
        this.conditions = conditions;
        this.termCount = termCount;

        prefixMatcher = new PrefixMatcher(conditions);
        candidateStems = TermBatch.copyOf(prefixMatcher.listCandidateStems());
        TokenIndexes tokenIndexes = new TokenIndexes();
        requiredPhrases = indexTokens(conditions.getRequiredPhrasesList(), tokenIndexes);
        excludedPhrases = indexTokens(conditions.getExcludedPhrasesList(), tokenIndexes);
        phraseKeys = TermBatch.copyOf(tokenIndexes.listTokens());
        phraseMatcher = new PhraseMatcher(conditions);
    }

    private List<IndexedPhrase> indexTokens(List<TextConditions.Phrase> phrases, TokenIndexes indexes) {
        checkArgument(phrases.stream().allMatch(phrase -> phrase.getTokensCount() > 0), "A phrase has no tokens");
        Set<ByteString> seenPhrases = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
        return phrases.stream()
                .filter(phrase -> seenPhrases.add(phrase.toByteString()))
                .map(phrase -> PhraseTerms.fromUnits(conditions.getAnalyzer(), phrase.getTokensList()))
                .map(terms -> new IndexedPhrase(
                        terms,
                        terms.requirements().stream()
                                .map(requirement -> indexes.addToken(requirement.term()))
                                .toList(),
                        terms.ambiguousTerms().stream().map(indexes::addToken).toList()))
                .toList();
    }

    /** Narrows {@code rows}, the visible rows of the block of {@code terms}, to the matches. */
    BlockMatches matchRows(BlockTerms terms, FixedBitSet rows, @Nullable BlockFilter filter) {
        FixedBitSet termRows = new FixedBitSet(terms.getRowCount());
        for (int term = 0; term < termCount; term++) {
            if ((term + 1) % TERMS_PER_TIMEOUT_CHECK == 0) {
                SearchTimeout.checkTimeout(isAbandoned, MATCH_STEP);
            }
            terms.addTermRows(term, termRows);
        }
        FixedBitSet prefixRows = new FixedBitSet(terms.getRowCount());
        FixedBitSet candidatePrefixRows = new FixedBitSet(terms.getRowCount());
        if (conditions.getMatch() == TextConditions.Match.ALL) {
            retainRowsWithAllClauses(terms, rows);
        }
        if (!conditions.getPrefix().isEmpty() && !rows.scanIsEmpty()) {
            addClauseRows(terms, conditions.getPrefixClause(), prefixRows);
            PrefixExpansion.addRows(terms.getBlock(), conditions.getPrefix(), prefixRows);
            addCandidateStemRows(terms, candidatePrefixRows);
            candidatePrefixRows.andNot(prefixRows);
            prefixRows.or(candidatePrefixRows);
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

        unverifiedRows.and(rows);
        candidatePrefixRows.and(rows);
        return new BlockMatches(
                terms,
                filter,
                rows,
                termRows,
                prefixRows,
                conditions.getMatch(),
                new BlockMatches.TextCheck(
                        unverifiedRows, createVerifier(terms.textReader(), phraseMatcher::matchesText)),
                new BlockMatches.TextCheck(
                        candidatePrefixRows, createVerifier(terms.textReader(), prefixMatcher::matchesText)));
    }

    private IntPredicate createVerifier(IntFunction<ByteString> textReader, Predicate<ByteString> condition) {
        return sourceRow -> {
            if (isAbandoned.getAsBoolean()) {
                throw new TidemarkException(
                        ErrorCode.DEADLINE_EXCEEDED,
                        "The search exceeded timeout_ms while it checked phrases or a prefix; add a rarer word or a filter");
            }
            return condition.test(textReader.apply(sourceRow));
        };
    }

    private void retainRowsWithAllClauses(BlockTerms terms, FixedBitSet rows) {
        FixedBitSet clauseRows = new FixedBitSet(rows.length());
        for (int i = 0; i < conditions.getRequiredClausesCount() && !rows.scanIsEmpty(); i++) {
            clauseRows.clear();
            addClauseRows(terms, conditions.getRequiredClauses(i), clauseRows);
            rows.and(clauseRows);
        }
    }

    private void addCandidateStemRows(BlockTerms queryTerms, FixedBitSet bits) {
        BlockTerms stems = queryTerms.findOtherTerms(candidateStems);
        for (int stem = 0; stem < candidateStems.count; stem++) {
            stems.addTermRows(stem, bits);
        }
    }

    private static void addClauseRows(BlockTerms terms, TextConditions.Clause clause, FixedBitSet bits) {
        clause.getTermIndexesList().forEach(term -> terms.addTermRows(term, bits));
    }

    /** Removes the rows that postings rule out, and returns those whose text must decide. */
    private FixedBitSet applyPhrases(BlockTerms queryTerms, FixedBitSet rows) {
        FixedBitSet unverifiedRows = new FixedBitSet(rows.length());
        BlockTerms terms = queryTerms.findOtherTerms(phraseKeys);
        for (IndexedPhrase phrase : requiredPhrases) {
            retainCandidateRows(terms, phrase, rows);
            unverifiedRows.or(findAmbiguousRows(terms, phrase, rows));
        }
        for (IndexedPhrase phrase : excludedPhrases) {
            FixedBitSet candidateRows = rows.clone();
            retainCandidateRows(terms, phrase, candidateRows);
            FixedBitSet ambiguousRows = findAmbiguousRows(terms, phrase, candidateRows);
            unverifiedRows.or(ambiguousRows);
            candidateRows.andNot(ambiguousRows);
            rows.andNot(candidateRows);
        }
        return unverifiedRows;
    }

    private void retainCandidateRows(BlockTerms terms, IndexedPhrase phrase, FixedBitSet rows) {
        FixedBitSet termRows = new FixedBitSet(rows.length());
        for (int i = 0; i < phrase.requiredKeys().size() && !rows.scanIsEmpty(); i++) {
            termRows.clear();
            terms.addTermRows(phrase.requiredKeys().get(i), termRows);
            ByteString prefix = phrase.terms().requirements().get(i).prefix();
            if (!prefix.isEmpty()) {
                SearchTimeout.checkTimeout(isAbandoned, MATCH_STEP);
                PrefixExpansion.addRows(terms.getBlock(), prefix, termRows);
            }
            rows.and(termRows);
        }
        for (int i = 0; i < phrase.terms().pairedCharacters().size() && !rows.scanIsEmpty(); i++) {
            SearchTimeout.checkTimeout(isAbandoned, MATCH_STEP);
            termRows.clear();
            PairExpansion.addRows(terms, phrase.terms().pairedCharacters().get(i), termRows);
            rows.and(termRows);
        }
    }

    /** Returns those of {@code candidateRows} for which postings do not prove {@code phrase}. */
    private static FixedBitSet findAmbiguousRows(BlockTerms terms, IndexedPhrase phrase, FixedBitSet candidateRows) {
        if (!phrase.terms().isSufficient()) {
            return candidateRows.clone();
        }
        FixedBitSet ambiguousRows = new FixedBitSet(candidateRows.length());
        phrase.ambiguousKeys().forEach(key -> terms.addTermRows(key, ambiguousRows));
        ambiguousRows.and(candidateRows);
        return ambiguousRows;
    }
}
