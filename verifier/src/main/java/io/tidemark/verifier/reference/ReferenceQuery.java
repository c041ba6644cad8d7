package io.tidemark.verifier.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.text.Normalizer2;
import io.tidemark.client.SearchRequest;
import io.tidemark.verifier.reference.ReferenceToken.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of a request's query text.
 *
 * @param standardTokens the unstemmed tokens that are not excluded, which the built-in embedding uses
 * @param terms the distinct tokens that score, in the order of their sum
 * @param words those that are neither quoted nor excluded
 * @param clauses for each of {@code words}, the terms that stand for it
 * @param completeClauses as {@code clauses}, with the variants that a long query omits
 * @param prefix the last word before stemming, if it is a prefix clause
 */
record ReferenceQuery(
        ReferenceAnalyzer analyzer,
        List<String> standardTokens,
        List<String> terms,
        List<ReferenceToken> words,
        List<List<String>> clauses,
        List<List<String>> completeClauses,
        List<ReferencePhrase> requiredPhrases,
        List<ReferencePhrase> excludedPhrases,
        @Nullable String prefix) {
    private static final int MAX_SHORT_QUERY_WORD_COUNT = 6;
    private static final int MAX_VARIANT_COUNT = 8192;
    private static final List<String> KOREAN_PARTICLES =
            List.of("은 는 이 가 을 를 에 의 도 만 와 과 로 으로 에서 에게 에는 에도 까지 부터".split(" "));
    private static final String QUOTED = "[\"“”][^\"“”]*+[\"“”]?";
    private static final String INVISIBLE = "[\\u061C\\u200B-\\u200F\\u202A-\\u202E\\u2060\\u2066-\\u2069\\uFEFF]*+";
    private static final String HYPHEN = "(?<![^\\p{IsWhite_Space}])" + INVISIBLE + "[-－﹣]" + INVISIBLE;
    private static final Pattern TRAILING_WHITESPACE = Pattern.compile("\\p{IsWhite_Space}\\z");

    private enum Role {
        ORDINARY,
        REQUIRED,
        EXCLUDED
    }

    private record Piece(
            Role role, String text, List<ReferenceToken> tokens, Map<ReferenceToken, List<String>> synonymsByWord) {
        Stream<List<String>> streamClauses(ReferenceAnalyzer analyzer, Predicate<String> isTerm) {
            List<ReferenceToken> stems = analyzer.isMultilingual() ? listParticleStems() : List.of();
            List<ReferenceToken> variants = Stream.concat(tokens.stream(), stems.stream())
                    .filter(token -> token.isQueryVariant() && isTerm.test(token.term()))
                    .toList();
            return tokens.stream()
                    .filter(token -> token.kind() == Kind.WORD)
                    .map(word -> Stream.concat(
                                    Stream.concat(
                                                    Stream.of(word),
                                                    variants.stream().filter(word::overlapsToken))
                                            .map(ReferenceToken::term),
                                    synonymsByWord.getOrDefault(word, List.of()).stream()
                                            .filter(isTerm))
                            .toList());
        }

        /** Replaces the corrected words, and adds each synonym as a variant that covers one word. */
        Piece rewriteWords(ReferenceAnalyzer analyzer, Map<String, String> corrections, ReferenceSynonyms synonyms) {
            Piece corrected = new Piece(
                    role,
                    text,
                    tokens.stream()
                            .map(token -> token.kind() == Kind.WORD
                                    ? new ReferenceToken(
                                            Kind.WORD,
                                            token.unstemmed(),
                                            corrections.getOrDefault(token.unstemmed(), token.term()),
                                            token.start(),
                                            token.end())
                                    : token)
                            .toList(),
                    Map.of());
            List<ReferenceToken> stems = analyzer.isMultilingual() ? corrected.listParticleStems() : List.of();
            List<ReferenceToken> variants = Stream.concat(tokens.stream(), stems.stream())
                    .filter(token -> token.isQueryVariant()
                            && !synonyms.listSynonyms(token.term()).isEmpty())
                    .toList();
            Map<ReferenceToken, List<String>> found = new HashMap<>();
            for (ReferenceToken word : listWords(corrected.tokens())) {
                found.put(
                        word,
                        Stream.concat(Stream.of(word), variants.stream().filter(word::overlapsToken))
                                .flatMap(token -> synonyms.listSynonyms(token.term()).stream())
                                .toList());
            }
            return new Piece(role, correctText(analyzer, corrections), corrected.tokens(), found);
        }

        /** Returns the text to embed, in which each correction has replaced the characters of its word. */
        private String correctText(ReferenceAnalyzer analyzer, Map<String, String> corrections) {
            StringBuilder corrected = new StringBuilder();
            int copiedLength = 0;
            for (ReferenceToken word : listWords(tokens)) {
                String correction = corrections.get(word.unstemmed());
                if (correction != null) {
                    int start = ReferenceTokenizer.findUnfoldedOffset(analyzer, text, word.start());
                    corrected.append(text, copiedLength, start).append(" " + correction + " ");
                    copiedLength = ReferenceTokenizer.findUnfoldedOffset(analyzer, text, word.end());
                }
            }
            return corrected.append(text, copiedLength, text.length()).toString();
        }

        /** Returns each word that precedes the longest final Korean particle, as a variant that covers the particle. */
        private List<ReferenceToken> listParticleStems() {
            List<ReferenceToken> words = listWords(tokens);
            Map<Integer, ReferenceToken> wordsByEnd = new HashMap<>();
            BitSet innerOffsets = new BitSet();
            for (ReferenceToken word : words) {
                wordsByEnd.put(word.end(), word);
                IntStream.range(word.start() + 1, word.end()).forEach(innerOffsets::set);
            }
            List<ReferenceToken> stems = new ArrayList<>();
            for (ReferenceToken word : words) {
                for (String particle : KOREAN_PARTICLES.reversed()) {
                    ReferenceToken stem = wordsByEnd.get(word.end() - particle.length());
                    if (stem != null && word.term().endsWith(particle) && !innerOffsets.get(word.end())) {
                        stems.add(new ReferenceToken(Kind.VARIANT, stem.term(), stem.end(), word.end()));
                        break;
                    }
                }
            }
            return stems;
        }
    }

    static ReferenceQuery parseQuery(SearchRequest request, ReferenceAnalyzer analyzer) {
        return parseQuery(request, analyzer, Map.of());
    }

    static ReferenceQuery parseQuery(
            SearchRequest request, ReferenceAnalyzer analyzer, Map<String, String> corrections) {
        List<Piece> pieces = splitPieces(request, analyzer);
        if (request.synonyms() != null || !corrections.isEmpty()) {
            ReferenceSynonyms synonyms = ReferenceSynonyms.analyzeGroups(
                    Objects.requireNonNullElse(request.synonyms(), List.of()), analyzer);
            pieces.replaceAll(piece ->
                    piece.role() == Role.ORDINARY ? piece.rewriteWords(analyzer, corrections, synonyms) : piece);
        }
        List<Piece> scoringPieces =
                pieces.stream().filter(piece -> piece.role() != Role.EXCLUDED).toList();
        pieces.removeIf(piece -> piece.tokens().isEmpty());
        boolean hasPrefix = request.prefix()
                && !pieces.isEmpty()
                && pieces.getLast().role() == Role.ORDINARY
                && !TRAILING_WHITESPACE.matcher(request.query()).find();
        String prefix =
                hasPrefix ? listWords(pieces.getLast().tokens()).getLast().unstemmed() : null;
        List<String> voicedForms =
                prefix != null && analyzer.isMultilingual() ? listVoicedForms(request.query(), prefix) : List.of();
        List<String> terms = listTerms(Stream.concat(
                        scoringPieces.stream().flatMap(piece -> piece.tokens().stream()),
                        Stream.concat(
                                        voicedForms.stream(),
                                        scoringPieces.stream()
                                                .flatMap(piece -> piece.synonymsByWord().values().stream())
                                                .flatMap(List::stream))
                                .map(form -> new ReferenceToken(Kind.VARIANT, form, 0, 0)))
                .toList());
        Set<String> termSet = Set.copyOf(terms);
        List<List<String>> clauses = new ArrayList<>();
        List<List<String>> completeClauses = new ArrayList<>();
        for (Piece piece : scoringPieces) {
            if (piece.role() == Role.ORDINARY) {
                piece.streamClauses(analyzer, termSet::contains).forEach(clauses::add);
                piece.streamClauses(analyzer, _ -> true).forEach(completeClauses::add);
            }
        }
        if (hasPrefix) {
            clauses.add(Stream.concat(clauses.removeLast().stream(), voicedForms.stream())
                    .toList());
        }
        return new ReferenceQuery(
                analyzer,
                terms.isEmpty()
                        ? List.of()
                        : scoringPieces.stream()
                                .flatMap(piece -> ReferenceTokenizer.tokenizeText(piece.text()).stream())
                                .toList(),
                terms,
                scoringPieces.stream()
                        .filter(piece -> piece.role() == Role.ORDINARY)
                        .flatMap(piece -> listWords(piece.tokens()).stream())
                        .toList(),
                clauses,
                completeClauses,
                listPhrases(analyzer, pieces, Role.REQUIRED),
                listPhrases(analyzer, pieces, Role.EXCLUDED),
                prefix);
    }

    private static List<String> listVoicedForms(String query, String lastWord) {
        return Stream.of(lastWord + "\u3099", lastWord + "\u309A")
                .map(Normalizer2.getNFCInstance()::normalize)
                .filter(form -> form.length() == lastWord.length() && query.matches("(?s).*[\\uFF66-\\uFF9D]"))
                .toList();
    }

    private static List<ReferenceToken> listWords(List<ReferenceToken> tokens) {
        return tokens.stream().filter(token -> token.kind() == Kind.WORD).toList();
    }

    private static List<String> listTerms(List<ReferenceToken> tokens) {
        List<String> words =
                listWords(tokens).stream().map(ReferenceToken::term).distinct().toList();
        Stream<String> variants = tokens.stream()
                .filter(token -> words.size() <= MAX_SHORT_QUERY_WORD_COUNT
                        ? token.isQueryVariant()
                        : token.kind() == Kind.VARIANT)
                .map(ReferenceToken::term)
                .sorted(Comparator.comparing(term -> term.getBytes(UTF_8), Arrays::compareUnsigned));
        return Stream.concat(words.stream(), variants)
                .distinct()
                .limit((long) words.size() + MAX_VARIANT_COUNT)
                .toList();
    }

    boolean hasPhrases() {
        return !requiredPhrases.isEmpty() || !excludedPhrases.isEmpty();
    }

    /** Returns whether a document with the indexed token {@code term} satisfies the prefix clause. */
    boolean matchesPrefix(String term) {
        return prefix != null && (term.startsWith(prefix) || clauses.getLast().contains(term));
    }

    boolean matchesPrefix(ReferenceToken token) {
        return prefix != null && (token.unstemmed().startsWith(prefix) || matchesPrefix(token.term()));
    }

    /** Quotes and hyphens at the ends of a piece change no token, so they can stay in its text. */
    private static List<Piece> splitPieces(SearchRequest request, ReferenceAnalyzer analyzer) {
        String query = request.query();
        List<String> operators = new ArrayList<>();
        if (request.exclusions()) {
            operators.add(HYPHEN
                    + (request.phrases() ? "(?:" + QUOTED + "|[^\\p{IsWhite_Space}\"“”]*+)" : "\\P{IsWhite_Space}*+"));
        }
        if (request.phrases()) {
            operators.add(QUOTED);
        }
        List<Piece> pieces = new ArrayList<>();
        Matcher matcher = Pattern.compile(String.join("|", operators)).matcher(query);
        int start = 0;
        while (!operators.isEmpty() && matcher.find()) {
            addPiece(pieces, analyzer, Role.ORDINARY, query.substring(start, matcher.start()));
            addPiece(
                    pieces, analyzer, matcher.group().matches(QUOTED) ? Role.REQUIRED : Role.EXCLUDED, matcher.group());
            start = matcher.end();
        }
        addPiece(pieces, analyzer, Role.ORDINARY, query.substring(start));
        return pieces;
    }

    private static void addPiece(List<Piece> pieces, ReferenceAnalyzer analyzer, Role role, String text) {
        pieces.add(new Piece(role, text, ReferenceTokenizer.analyzeText(analyzer, text), Map.of()));
    }

    private static List<ReferencePhrase> listPhrases(ReferenceAnalyzer analyzer, List<Piece> pieces, Role role) {
        return pieces.stream()
                .filter(piece -> piece.role() == role)
                .map(piece -> ReferencePhrase.fromTokens(analyzer, piece.tokens()))
                .toList();
    }
}
