package io.tidemark.broker.query;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.SpellingRequest;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.TextConditions.Phrase;
import io.tidemark.broker.admission.LargeRequestParser;
import io.tidemark.text.Analyzer;
import io.tidemark.text.KanaVoicing;
import io.tidemark.text.PhraseUnits;
import io.tidemark.text.TokenRole;
import io.tidemark.text.Typos;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Splits a query into ordinary, quoted and excluded text, as docs/search.md specifies. Every text is a valid query. */
public final class QueryParser {
    private static final CharMatcher WHITESPACE = CharMatcher.whitespace();
    private static final CharMatcher QUOTES = CharMatcher.anyOf("\"“”");
    /** Includes the full-width and small forms that East Asian input methods produce. */
    private static final CharMatcher HYPHENS = CharMatcher.anyOf("-－﹣");
    /** Bidirectional controls and zero-width characters, which editors insert around a hyphen. */
    private static final CharMatcher INVISIBLE = CharMatcher.anyOf("\u061C\u2060\uFEFF")
            .or(CharMatcher.inRange('\u200B', '\u200F'))
            .or(CharMatcher.inRange('\u202A', '\u202E'))
            .or(CharMatcher.inRange('\u2066', '\u2069'));

    /** Tokens are kept in trees, because a query can make their hash codes collide. */
    private static final Comparator<ByteString> TOKEN_ORDER = ByteString.unsignedLexicographicalComparator();

    private static final Comparator<Phrase> PHRASE_ORDER =
            Comparator.comparing(Phrase::getTokensList, Comparators.lexicographical(TOKEN_ORDER));

    private final QuerySyntax syntax;
    private final AnalyzerKind analyzer;
    private final CharMatcher quotes;
    private final QueryTerms terms;
    private final Set<Phrase> requiredPhrases = new TreeSet<>(PHRASE_ORDER);
    private final Set<Phrase> excludedPhrases = new TreeSet<>(PHRASE_ORDER);
    private final StringBuilder embeddedText = new StringBuilder();
    /** The indexed form of each distinct word, including the excluded ones. */
    private final Map<ByteString, ByteString> stemsByWord = new TreeMap<>(TOKEN_ORDER);
    /** The words of quoted text with an unspaced run. A document can contain that phrase without these pairs. */
    private final BitSet optionalWords = new BitSet();
    /** The last word before stemming; empty if it is quoted or excluded. */
    private ByteString lastOrdinaryWord = ByteString.EMPTY;

    /** The terms that replace ordinary words, by the word before stemming. */
    private final Map<ByteString, ByteString> corrections;

    /** The occurrences of words that are neither quoted nor excluded. Empty without typos and synonyms. */
    private final List<OrdinaryWord> ordinaryWords = new ArrayList<>();

    private record OrdinaryWord(int index, ByteString unstemmed) {}

    private enum PieceKind {
        ORDINARY,
        QUOTED,
        EXCLUDED
    }

    private QueryParser(QuerySyntax syntax, AnalyzerKind analyzer, Map<ByteString, ByteString> corrections) {
        this.corrections = corrections;
        this.syntax = syntax;
        this.analyzer = analyzer;
        this.terms = new QueryTerms(analyzer);
        this.quotes = syntax.hasPhrases() ? QUOTES : CharMatcher.none();
    }

    /** Throws {@code invalid_request} if {@code text} has too many distinct words. */
    static ParsedQuery parseQuery(ByteString text, QuerySyntax syntax, AnalyzerKind analyzer) {
        QueryParser parser = new QueryParser(syntax, analyzer, Map.of());
        if (!syntax.equals(QuerySyntax.PLAIN)) {
            return parser.parseConditions(text);
        }
        parser.addTokens(text, PieceKind.ORDINARY);
        return parser.createQuery(text, text, parser.terms.finishTerms(), null);
    }

    static ParsedQuery parseCorrectedQuery(
            ByteString text, QuerySyntax syntax, AnalyzerKind analyzer, Map<ByteString, ByteString> corrections) {
        return new QueryParser(syntax, analyzer, corrections).parseConditions(text);
    }

    static CorrectableWords listCorrectableWords(ByteString text, QuerySyntax syntax, AnalyzerKind analyzer) {
        QueryParser parser = new QueryParser(syntax, analyzer, Map.of());
        boolean hasPrefix = parser.parseConditions(text).hasPrefix();
        List<ByteString> spellings = parser.terms.addOmittedVariants();
        Map<String, Set<Integer>> termIndexesByWord = new LinkedHashMap<>();
        for (OrdinaryWord word : parser.ordinaryWords) {
            if (Typos.isCorrectable(analyzer, word.unstemmed().toStringUtf8())) {
                termIndexesByWord
                        .computeIfAbsent(word.unstemmed().toStringUtf8(), _ -> new LinkedHashSet<>())
                        .addAll(parser.terms.createClause(word.index()).getTermIndexesList());
            }
        }
        List<SpellingRequest.Word> words = termIndexesByWord.entrySet().stream()
                .map(entry -> SpellingRequest.Word.newBuilder()
                        .setText(ByteString.copyFromUtf8(entry.getKey()))
                        .addAllTermIndexes(entry.getValue())
                        .setIsPrefix(hasPrefix && entry.getKey().equals(parser.lastOrdinaryWord.toStringUtf8()))
                        .build())
                .toList();
        return new CorrectableWords(words, spellings);
    }

    /** A query without terms has no hits, although the embedding's standard analyzer finds a token in a sign such as ™. */
    private ParsedQuery createQuery(
            ByteString text, ByteString embedded, List<ByteString> scoringTerms, @Nullable TextConditions conditions) {
        return new ParsedQuery(
                text, scoringTerms.isEmpty() ? ByteString.EMPTY : embedded, syntax, analyzer, scoringTerms, conditions);
    }

    private ParsedQuery parseConditions(ByteString utf8) {
        String text = utf8.toStringUtf8();
        splitText(text);
        if (!syntax.synonyms().isEmpty()) {
            Synonyms synonyms = new Synonyms(syntax.synonyms(), analyzer);
            terms.addSynonyms(ordinaryWords.stream().mapToInt(OrdinaryWord::index), synonyms);
        }
        boolean hasPrefix = syntax.hasPrefix()
                && !lastOrdinaryWord.isEmpty()
                && !WHITESPACE.matches(text.charAt(text.length() - 1));
        if (hasPrefix && Analyzer.isMultilingual(analyzer)) {
            KanaVoicing.listVoicedForms(text, lastOrdinaryWord).forEach(terms::addLastWordVariant);
        }
        List<ByteString> scoringTerms = terms.finishTerms();
        TextConditions.Builder conditions = TextConditions.newBuilder()
                .setMatch(syntax.match())
                .addAllRequiredPhrases(requiredPhrases)
                .addAllExcludedPhrases(excludedPhrases);
        int wordCount = terms.countWords();
        if (hasPrefix) {
            wordCount--;
            conditions.setPrefix(lastOrdinaryWord).setPrefixClause(terms.createClause(wordCount));
        }
        if (syntax.match() == TextConditions.Match.ALL) {
            IntStream.range(0, wordCount)
                    .filter(word -> !optionalWords.get(word))
                    .mapToObj(terms::createClause)
                    .distinct()
                    .forEach(conditions::addRequiredClauses);
        }
        boolean requiresClause =
                syntax.match() == TextConditions.Match.ALL && (hasPrefix || conditions.getRequiredClausesCount() > 0);
        if (!optionalWords.isEmpty() && !requiresClause) {
            // The required phrases decide the matches, which need not have a term.
            conditions.setMatch(TextConditions.Match.FILTER);
        }
        boolean hasConditions = !conditions.build().equals(TextConditions.getDefaultInstance());
        return createQuery(
                utf8,
                ByteString.copyFromUtf8(embeddedText.toString()),
                scoringTerms,
                hasConditions ? conditions.setAnalyzer(analyzer).build() : null);
    }

    private void splitText(String text) {
        CharMatcher exclusionEnds = WHITESPACE.or(quotes);
        int ordinaryStart = 0;
        for (int index = 0; index < text.length(); ) {
            boolean isExcluded =
                    syntax.hasExclusions() && HYPHENS.matches(text.charAt(index)) && isWordStart(text, index);
            if (!isExcluded && !quotes.matches(text.charAt(index))) {
                index++;
                continue;
            }
            addPiece(text.substring(ordinaryStart, index), PieceKind.ORDINARY);
            int start = isExcluded ? index + 1 : index;
            while (start < text.length() && INVISIBLE.matches(text.charAt(start))) {
                start++;
            }
            boolean isQuoted = start < text.length() && quotes.matches(text.charAt(start));
            start += isQuoted ? 1 : 0;
            int end = (isQuoted ? quotes : exclusionEnds).indexIn(text, start);
            end = end < 0 ? text.length() : end;
            addPiece(text.substring(start, end), isExcluded ? PieceKind.EXCLUDED : PieceKind.QUOTED);
            index = isQuoted ? Math.min(text.length(), end + 1) : end;
            ordinaryStart = index;
        }
        addPiece(text.substring(ordinaryStart), PieceKind.ORDINARY);
    }

    private static boolean isWordStart(String text, int index) {
        int start = index;
        while (start > 0 && INVISIBLE.matches(text.charAt(start - 1))) {
            start--;
        }
        return start == 0 || WHITESPACE.matches(text.charAt(start - 1));
    }

    private void addPiece(String text, PieceKind kind) {
        addTokens(ByteString.copyFromUtf8(text), kind);
        if (kind != PieceKind.EXCLUDED) {
            boolean isCorrected = kind == PieceKind.ORDINARY && !corrections.isEmpty();
            embeddedText
                    .append(isCorrected ? Typos.replaceWords(analyzer, text, corrections) : text)
                    .append(' ');
        }
    }

    private void addTokens(ByteString text, PieceKind kind) {
        int firstWord = terms.countWords();
        Analyzer.splitText(analyzer, text, (role, buffer, offset, length, start, end) -> {
            LargeRequestParser.checkInterrupt();
            ByteString unstemmed = ByteString.copyFrom(buffer, offset, length);
            ByteString token = role == TokenRole.WORD ? stemWord(unstemmed) : Analyzer.stemToken(analyzer, unstemmed);
            if (role == TokenRole.WORD) {
                lastOrdinaryWord = kind == PieceKind.ORDINARY ? unstemmed : ByteString.EMPTY;
            }
            if (kind == PieceKind.ORDINARY
                    && role == TokenRole.WORD
                    && (syntax.correctsTypos() || !syntax.synonyms().isEmpty())) {
                ordinaryWords.add(new OrdinaryWord(terms.countWords(), unstemmed));
                token = corrections.getOrDefault(unstemmed, token);
            }
            if (kind != PieceKind.EXCLUDED && role == TokenRole.WORD) {
                terms.addWord(token, start, end);
            } else if (kind != PieceKind.EXCLUDED && role.isQueryVariant()) {
                terms.addVariant(role, token, start, end);
            }
        });
        terms.finishPiece();
        List<ByteString> units = kind == PieceKind.ORDINARY ? List.of() : PhraseUnits.listUnits(analyzer, text);
        if (!units.isEmpty()) {
            (kind == PieceKind.EXCLUDED ? excludedPhrases : requiredPhrases)
                    .add(Phrase.newBuilder().addAllTokens(units).build());
        }
        if (kind == PieceKind.QUOTED && units.stream().anyMatch(unit -> PhraseUnits.isUnspaced(analyzer, unit))) {
            optionalWords.set(firstWord, terms.countWords());
        }
    }

    private ByteString stemWord(ByteString word) {
        ByteString stem = stemsByWord.computeIfAbsent(word, _ -> Analyzer.stemToken(analyzer, word));
        if (stemsByWord.size() > Limits.MAX_QUERY_TOKEN_COUNT) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "'query' exceeds the limit of " + Limits.MAX_QUERY_TOKEN_COUNT + " distinct tokens; shorten it");
        }
        return stem;
    }
}
