package io.tidemark.broker.query;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.broker.admission.LargeRequestParser;
import io.tidemark.text.Analyzer;
import io.tidemark.text.TokenRole;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** A search's {@code synonyms} in the tokens of one analyzer. */
final class Synonyms {
    /** Bounds the clauses of a long query. */
    private static final int MAX_SYNONYM_COUNT = 32;

    private static final Comparator<ByteString> TOKEN_ORDER = ByteString.unsignedLexicographicalComparator();

    /** Each set includes its key. */
    private final Map<ByteString, Set<ByteString>> synonymsByToken = new TreeMap<>(TOKEN_ORDER);

    private record Token(ByteString text, boolean isMinor, int start, int end) {}

    /** Throws {@code invalid_request} if an element is not one word, or has too many synonyms. */
    Synonyms(List<List<String>> groups, AnalyzerKind analyzer) {
        for (List<String> group : groups) {
            LargeRequestParser.checkInterrupt();
            List<ByteString> tokens =
                    group.stream().map(text -> analyzeWord(text, analyzer)).toList();
            for (ByteString token : tokens) {
                Set<ByteString> synonyms = synonymsByToken.computeIfAbsent(token, _ -> new TreeSet<>(TOKEN_ORDER));
                synonyms.addAll(tokens);
                if (synonyms.size() > MAX_SYNONYM_COUNT) {
                    throw new TidemarkException(
                            ErrorCode.INVALID_REQUEST,
                            "The groups of 'synonyms' with '" + token.toStringUtf8() + "' exceed the limit of "
                                    + MAX_SYNONYM_COUNT + " distinct words; remove some");
                }
            }
        }
    }

    Set<ByteString> getSynonyms(ByteString token) {
        return synonymsByToken.getOrDefault(token, Set.of());
    }

    /** Several words, as in "e-mail", stand for the shortest variant that covers them all, which is minor only if no other does. */
    private static ByteString analyzeWord(String text, AnalyzerKind analyzer) {
        List<Token> words = new ArrayList<>();
        List<Token> variants = new ArrayList<>();
        Analyzer.splitText(analyzer, ByteString.copyFromUtf8(text), (role, buffer, offset, length, start, end) -> {
            if (role == TokenRole.WORD || role.isQueryVariant()) {
                (role == TokenRole.WORD ? words : variants)
                        .add(new Token(
                                Analyzer.stemToken(analyzer, ByteString.copyFrom(buffer, offset, length)),
                                role != TokenRole.VARIANT,
                                start,
                                end));
            }
        });
        if (words.size() == 1) {
            return words.getFirst().text();
        }
        return variants.stream()
                .filter(variant -> variant.start() < words.getFirst().end()
                        && variant.end() > words.getLast().start())
                .min(Comparator.comparing(Token::isMinor)
                        .thenComparingInt(variant -> variant.text().size())
                        .thenComparing(Token::text, TOKEN_ORDER))
                .map(Token::text)
                .orElseThrow(() -> new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        "'synonyms' has '" + text + "', which the collection's analyzer splits into " + words.size()
                                + " words; pass single words"));
    }
}
