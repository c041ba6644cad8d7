package io.tidemark.verifier.reference;

import io.tidemark.client.Analyzer;
import io.tidemark.client.SearchRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of a request's query text.
 *
 * @param standardTokens the unstemmed tokens that are not excluded, which the built-in embedding uses
 * @param terms the same tokens as the collection indexes them
 * @param prefix the last of {@code standardTokens}, if it is a prefix clause
 */
record ReferenceQuery(
        List<String> standardTokens,
        List<String> terms,
        List<List<String>> requiredPhrases,
        List<List<String>> excludedPhrases,
        @Nullable String prefix) {
    private static final String QUOTED = "[\"“”][^\"“”]*+[\"“”]?";
    private static final String HYPHEN = "(?<![^\\p{IsWhite_Space}])-";
    private static final Pattern TRAILING_WHITESPACE = Pattern.compile("\\p{IsWhite_Space}\\z");

    private enum Role {
        ORDINARY,
        REQUIRED,
        EXCLUDED
    }

    private record Piece(Role role, List<String> tokens) {}

    static ReferenceQuery parseQuery(SearchRequest request, Analyzer analyzer) {
        List<Piece> pieces = splitPieces(request);
        List<String> tokens = pieces.stream()
                .filter(piece -> piece.role() != Role.EXCLUDED)
                .flatMap(piece -> piece.tokens().stream())
                .toList();
        boolean hasPrefix = request.prefix()
                && !pieces.isEmpty()
                && pieces.getLast().role() == Role.ORDINARY
                && !TRAILING_WHITESPACE.matcher(request.query()).find();
        return new ReferenceQuery(
                tokens,
                ReferenceTokenizer.analyzeTokens(analyzer, tokens),
                listPhrases(pieces, Role.REQUIRED, analyzer),
                listPhrases(pieces, Role.EXCLUDED, analyzer),
                hasPrefix ? tokens.getLast() : null);
    }

    boolean hasPhrases() {
        return !requiredPhrases.isEmpty() || !excludedPhrases.isEmpty();
    }

    /** Returns whether a document with the indexed token {@code token} satisfies the prefix clause. */
    boolean matchesPrefix(String token) {
        return prefix != null && (token.startsWith(prefix) || token.equals(terms.getLast()));
    }

    /** Returns the pieces that have tokens. Quotes and hyphens are separators, so they can stay in a piece's text. */
    private static List<Piece> splitPieces(SearchRequest request) {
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
            addPiece(pieces, Role.ORDINARY, query.substring(start, matcher.start()));
            addPiece(pieces, matcher.group().startsWith("-") ? Role.EXCLUDED : Role.REQUIRED, matcher.group());
            start = matcher.end();
        }
        addPiece(pieces, Role.ORDINARY, query.substring(start));
        return pieces;
    }

    private static void addPiece(List<Piece> pieces, Role role, String text) {
        List<String> tokens = ReferenceTokenizer.tokenizeText(text);
        if (!tokens.isEmpty()) {
            pieces.add(new Piece(role, tokens));
        }
    }

    private static List<List<String>> listPhrases(List<Piece> pieces, Role role, Analyzer analyzer) {
        return pieces.stream()
                .filter(piece -> piece.role() == role)
                .map(piece -> ReferenceTokenizer.analyzeTokens(analyzer, piece.tokens()))
                .toList();
    }
}
