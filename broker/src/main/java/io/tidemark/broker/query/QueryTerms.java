package io.tidemark.broker.query;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions.Clause;
import io.tidemark.text.Analyzer;
import io.tidemark.text.TokenIndexes;
import io.tidemark.text.TokenRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Collects the tokens of a query that score, and for each occurrence of a word the variants that stand in for it. */
final class QueryTerms {
    /** journal/multilingual-analyzer.md compares other values. */
    private static final int MAX_SHORT_QUERY_WORD_COUNT = 6;

    private static final Set<String> KOREAN_PARTICLES =
            Set.of("은 는 이 가 을 를 에 의 도 만 와 과 로 으로 에서 에게 에는 에도 까지 부터".split(" "));

    /** {@code spellings} has the word, then its variants. The range is within one piece of the query. */
    private record Word(int start, int end, List<ByteString> spellings) {
        ByteString getToken() {
            return spellings.getFirst();
        }
    }

    private final List<Word> words = new ArrayList<>();
    private final List<ByteString> variants = new ArrayList<>();
    private final List<ByteString> minorVariants = new ArrayList<>();
    private final TokenIndexes termIndexes = new TokenIndexes();
    private final boolean hasOptionalParticles;
    private int pieceStart;

    QueryTerms(AnalyzerKind analyzer) {
        hasOptionalParticles = Analyzer.isMultilingual(analyzer);
    }

    /** Ends a separately tokenized piece of the query. */
    void finishPiece() {
        for (int index = pieceStart + 1; hasOptionalParticles && index < words.size(); index++) {
            Word word = words.get(index);
            boolean endsRun = index + 1 == words.size() || words.get(index + 1).start() >= word.end();
            if (endsRun && words.get(index - 1).end() >= word.start()) {
                makeParticleOptional(index);
            }
        }
        pieceStart = words.size();
    }

    /** If the word at {@code lastIndex} ends in a Korean particle, lets the word before the particle stand in for it. */
    private void makeParticleOptional(int lastIndex) {
        Word last = words.get(lastIndex);
        for (int index = Math.max(pieceStart, lastIndex - 2); index < lastIndex; index++) {
            Word stem = words.get(index);
            int particleOffset = last.getToken().size() - (last.end() - stem.end());
            if (particleOffset >= 0
                    && KOREAN_PARTICLES.contains(
                            last.getToken().substring(particleOffset).toStringUtf8())) {
                words.subList(index + 1, lastIndex + 1)
                        .forEach(word -> word.spellings().add(stem.getToken()));
                return;
            }
        }
    }

    void addWord(ByteString token, int start, int end) {
        termIndexes.addToken(token);
        words.add(new Word(start, end, new ArrayList<>(List.of(token))));
    }

    void addVariant(TokenRole role, ByteString token, int start, int end) {
        (role == TokenRole.VARIANT ? variants : minorVariants).add(token);
        for (int index = words.size() - 1;
                index >= pieceStart && words.get(index).end() > start;
                index--) {
            if (words.get(index).start() < end) {
                words.get(index).spellings().add(token);
            }
        }
    }

    /** Adds a variant that covers only the last word, although that word may overlap the one before it. */
    void addLastWordVariant(ByteString token) {
        variants.add(token);
        words.getLast().spellings().add(token);
    }

    /** Adds the synonyms of one occurrence of a word, and those of its variants, as variants that cover it. */
    void addSynonyms(int wordIndex, Synonyms synonyms) {
        List<ByteString> spellings = words.get(wordIndex).spellings();
        for (ByteString spelling : List.copyOf(spellings)) {
            for (ByteString synonym : synonyms.getSynonyms(spelling)) {
                if (!synonym.equals(spelling)) {
                    variants.add(synonym);
                    spellings.add(synonym);
                }
            }
        }
    }

    /** Returns the distinct words in query order, then a bounded number of other variants in byte order. */
    List<ByteString> finishTerms() {
        if (termIndexes.countTokens() <= MAX_SHORT_QUERY_WORD_COUNT) {
            variants.addAll(minorVariants);
        }
        variants.sort(ByteString.unsignedLexicographicalComparator());
        int maxTermCount = termIndexes.countTokens() + Limits.MAX_QUERY_TOKEN_COUNT;
        for (int index = 0; index < variants.size() && termIndexes.countTokens() < maxTermCount; index++) {
            termIndexes.addToken(variants.get(index));
        }
        return termIndexes.listTokens();
    }

    /** Extends the result of {@link #finishTerms}, and later clauses, by the variants that it omitted. */
    List<ByteString> addOmittedVariants() {
        variants.forEach(termIndexes::addToken);
        minorVariants.forEach(termIndexes::addToken);
        return termIndexes.listTokens();
    }

    int countWords() {
        return words.size();
    }

    /** Returns the clause of one occurrence of a word. Call {@link #finishTerms} first. */
    Clause createClause(int wordIndex) {
        return Clause.newBuilder()
                .addAllTermIndexes(words.get(wordIndex).spellings().stream()
                        .map(termIndexes::findIndex)
                        .filter(Objects::nonNull)
                        .toList())
                .build();
    }
}
