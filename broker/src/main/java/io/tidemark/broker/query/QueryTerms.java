package io.tidemark.broker.query;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.TextConditions.Clause;
import io.tidemark.text.TokenRole;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Collects the tokens of a query that score, and for each occurrence of a word the variants that stand in for it. */
final class QueryTerms {
    /** journal/multilingual-analyzer.md compares other values. */
    private static final int MAX_SHORT_QUERY_WORD_COUNT = 6;

    /** {@code spellings} has the word, then its variants. The range is within one piece of the query. */
    private record Word(int start, int end, List<ByteString> spellings) {}

    private final List<Word> words = new ArrayList<>();
    private final List<ByteString> variants = new ArrayList<>();
    private final List<ByteString> minorVariants = new ArrayList<>();
    private final Map<ByteString, Integer> termIndexes = new LinkedHashMap<>();
    private int pieceStart;

    /** Starts a separately tokenized piece of the query. */
    void startPiece() {
        pieceStart = words.size();
    }

    void addWord(ByteString token, int start, int end) {
        termIndexes.putIfAbsent(token, termIndexes.size());
        words.add(new Word(start, end, new ArrayList<>(List.of(token))));
    }

    void addVariant(TokenRole role, ByteString token, int start, int end) {
        (role == TokenRole.MINOR_VARIANT ? minorVariants : variants).add(token);
        for (int index = words.size() - 1;
                index >= pieceStart && words.get(index).end() > start;
                index--) {
            if (words.get(index).start() < end) {
                words.get(index).spellings().add(token);
            }
        }
    }

    /** Returns the distinct words in query order, then a bounded number of other variants in byte order. */
    List<ByteString> finishTerms() {
        if (termIndexes.size() <= MAX_SHORT_QUERY_WORD_COUNT) {
            variants.addAll(minorVariants);
        }
        variants.sort(ByteString.unsignedLexicographicalComparator());
        int maxTermCount = termIndexes.size() + Limits.MAX_QUERY_TOKEN_COUNT;
        for (int index = 0; index < variants.size() && termIndexes.size() < maxTermCount; index++) {
            termIndexes.putIfAbsent(variants.get(index), termIndexes.size());
        }
        return List.copyOf(termIndexes.keySet());
    }

    int countWords() {
        return words.size();
    }

    /** Returns the clause of one occurrence of a word. Call {@link #finishTerms} first. */
    Clause createClause(int wordIndex) {
        return Clause.newBuilder()
                .addAllTermIndexes(words.get(wordIndex).spellings().stream()
                        .map(termIndexes::get)
                        .filter(Objects::nonNull)
                        .toList())
                .build();
    }
}
