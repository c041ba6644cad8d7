package io.tidemark.broker.query;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions.Clause;
import io.tidemark.broker.admission.LargeRequestParser;
import io.tidemark.text.Analyzer;
import io.tidemark.text.TokenIndexes;
import io.tidemark.text.TokenRole;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Collects the tokens of a query that score, and for each occurrence of a word the variants that stand in for it. */
final class QueryTerms {
    /** journal/multilingual-analyzer.md compares other values. */
    private static final int MAX_SHORT_QUERY_WORD_COUNT = 6;

    private static final Set<String> KOREAN_PARTICLES =
            Set.of("은 는 이 가 을 를 에 의 도 만 와 과 로 으로 에서 에게 에는 에도 까지 부터".split(" "));

    private static final int NO_TERM = -1;

    /** One occurrence of a word. The range is within one piece of the query. */
    private static final class Word {
        final ByteString token;
        final int start;
        final int end;
        /** The id of the word, then those of its variants. The complement of an id stands for that spelling's synonyms. */
        int[] spellingIds = {};

        Word(ByteString token, int start, int end) {
            this.token = token;
            this.start = start;
            this.end = end;
        }

        void addSpelling(int id) {
            spellingIds = Ints.concat(spellingIds, new int[] {id});
        }
    }

    private final List<Word> words = new ArrayList<>();
    /** A variant can be as long as the query and cover all its words, so words refer to it by its id. */
    private final TokenIndexes spellings = new TokenIndexes();

    private final Set<ByteString> variants = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
    private final List<ByteString> minorVariants = new ArrayList<>();
    private final Map<Integer, int[]> synonymIdsBySpellingId = new HashMap<>();
    private final Map<int[], Clause> clausesBySpellingIds = new TreeMap<>(Arrays::compare);
    private int[] termIndexesBySpellingId = {};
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
            boolean endsRun = index + 1 == words.size() || words.get(index + 1).start >= word.end;
            if (endsRun && words.get(index - 1).end >= word.start) {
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
            int particleOffset = last.token.size() - (last.end - stem.end);
            if (particleOffset >= 0
                    && KOREAN_PARTICLES.contains(
                            last.token.substring(particleOffset).toStringUtf8())) {
                words.subList(index + 1, lastIndex + 1).forEach(word -> word.addSpelling(stem.spellingIds[0]));
                return;
            }
        }
    }

    void addWord(ByteString token, int start, int end) {
        termIndexes.addToken(token);
        words.add(new Word(token, start, end));
        words.getLast().addSpelling(spellings.addToken(token));
    }

    void addVariant(TokenRole role, ByteString token, int start, int end) {
        (role == TokenRole.VARIANT ? variants : minorVariants).add(token);
        int id = spellings.addToken(token);
        for (int index = words.size() - 1; index >= pieceStart && words.get(index).end > start; index--) {
            if (words.get(index).start < end) {
                words.get(index).addSpelling(id);
            }
        }
    }

    /** Adds a variant that covers only the last word, although that word may overlap the one before it. */
    void addLastWordVariant(ByteString token) {
        variants.add(token);
        words.getLast().addSpelling(spellings.addToken(token));
    }

    /** Adds the synonyms of the given occurrences of words, and those of their variants, as variants that cover them. */
    void addSynonyms(IntStream wordIndexes, Synonyms synonyms) {
        List<ByteString> tokens = spellings.listTokens();
        wordIndexes.mapToObj(words::get).forEach(word -> {
            LargeRequestParser.checkInterrupt();
            int[] sourceIds = word.spellingIds;
            for (int id : sourceIds) {
                if (synonymIdsBySpellingId.computeIfAbsent(id, _ -> addSynonymVariants(tokens.get(id), synonyms)).length
                        > 0) {
                    word.addSpelling(~id);
                }
            }
        });
    }

    /** Returns the ids of the synonyms of {@code spelling}. */
    private int[] addSynonymVariants(ByteString spelling, Synonyms synonyms) {
        List<ByteString> others = synonyms.getSynonyms(spelling).stream()
                .filter(synonym -> !synonym.equals(spelling))
                .toList();
        variants.addAll(others);
        return others.stream().mapToInt(spellings::addToken).toArray();
    }

    /** Returns the distinct words in query order, then a bounded number of other variants in byte order. */
    List<ByteString> finishTerms() {
        if (termIndexes.countTokens() <= MAX_SHORT_QUERY_WORD_COUNT) {
            variants.addAll(minorVariants);
        }
        int maxTermCount = termIndexes.countTokens() + Limits.MAX_QUERY_TOKEN_COUNT;
        for (ByteString variant : variants) {
            if (termIndexes.countTokens() == maxTermCount) {
                break;
            }
            termIndexes.addToken(variant);
        }
        return resolveSpellings();
    }

    /** Extends the result of {@link #finishTerms}, and later clauses, by the variants that it omitted. */
    List<ByteString> addOmittedVariants() {
        variants.forEach(termIndexes::addToken);
        minorVariants.forEach(termIndexes::addToken);
        return resolveSpellings();
    }

    /** Looks up each distinct spelling's term, and returns the terms. */
    private List<ByteString> resolveSpellings() {
        termIndexesBySpellingId = spellings.listTokens().stream()
                .mapToInt(spelling -> Objects.requireNonNullElse(termIndexes.findIndex(spelling), NO_TERM))
                .toArray();
        clausesBySpellingIds.clear();
        return termIndexes.listTokens();
    }

    int countWords() {
        return words.size();
    }

    /** Returns the clause of one occurrence of a word. Call {@link #finishTerms} first. */
    Clause createClause(int wordIndex) {
        LargeRequestParser.checkInterrupt();
        int[] spellingIds = Arrays.stream(words.get(wordIndex).spellingIds)
                .filter(id -> id < 0 || termIndexesBySpellingId[id] != NO_TERM)
                .toArray();
        return clausesBySpellingIds.computeIfAbsent(spellingIds, this::buildClause);
    }

    private Clause buildClause(int[] spellingIds) {
        Clause.Builder clause = Clause.newBuilder();
        Arrays.stream(spellingIds)
                .flatMap(id -> id < 0
                        ? Arrays.stream(Objects.requireNonNull(synonymIdsBySpellingId.get(~id)))
                        : IntStream.of(id))
                .map(id -> termIndexesBySpellingId[id])
                .filter(termIndex -> termIndex != NO_TERM)
                .forEach(clause::addTermIndexes);
        return clause.build();
    }
}
