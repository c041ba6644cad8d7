package io.tidemark.verifier.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.text.UnicodeSet.SpanCondition;
import io.tidemark.verifier.reference.ReferenceToken.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The multilingual analyzer's rules for words and variants, one pass a rule. */
final class ReferenceMultilingualTokenizer {
    private static final String BASES = "[[:L:][:N:]-[ʻʼ\\u0640]]";
    private static final RunClass CJK = new RunClass("[[[:sc=Hani:][:sc=Hira:][:sc=Kana:][:sc=Hang:]ー]&" + BASES + "]");
    private static final RunClass SOUTHEAST_ASIAN =
            new RunClass("[[[:sc=Thai:][:sc=Laoo:][:sc=Khmr:][:sc=Mymr:]]&" + BASES + "-[:Nd:]]");
    private static final RunClass SPACED =
            new RunClass("[" + BASES + "-" + CJK.bases() + "-" + SOUTHEAST_ASIAN.bases() + "]");
    private static final RunClass SEPARATOR = new RunClass("[^" + BASES + "]");

    private static final Pattern CONNECTOR = Pattern.compile("::|[-_./\\\\:@'\"&]");
    private static final Pattern CONNECTOR_OR_PLUS = Pattern.compile(CONNECTOR.pattern() + "|\\+");
    private static final UnicodeSet EMOJI =
            new UnicodeSet("[[:Extended_Pictographic:][:Regional_Indicator:]-[©®]]").freeze();
    private static final Pattern EMOJI_WORD =
            Pattern.compile("([\\x{1F1E6}-\\x{1F1FF}]{2})|(.)[\\x{1F3FB}-\\x{1F3FF}]?", Pattern.DOTALL);
    private static final Pattern DROPPED_CONNECTOR = Pattern.compile("[-_/\\\\:@'\"&]|(?<!\\d)\\.|\\.(?!\\d)");
    private static final Pattern CONTRACTION =
            Pattern.compile("(?:i|you|s?he|it|we|they|who|what|where|how|that|t?here|let)'(?:[dms]|ll|[rv]e)"
                    + "|(?:[cdjlmnst]|qu)'(?:a|ai|as|elle|elles|en|es|est|il|ils|on|ont|un|une|y)");
    private static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final Pattern NAME_WITH_SUFFIX = Pattern.compile("[a-z](?:#|\\+\\+)");
    private static final Pattern LEADING_DOT = Pattern.compile("(?<![.)])\\.[a-z]");
    private static final Map<Kind, Pattern> PREFIXES = Map.of(
            Kind.VARIANT,
            Pattern.compile(
                    "(?:[\u0643\u0641]|\u0648?\u0628?)\u0627\u0644|\u0648?\u0644\u0644|[\u05D5\u05DE\u05E9]?\u05D4"),
            Kind.DOCUMENT_VARIANT,
            Pattern.compile(
                    "[\u0648\u0641\u0643\u05D5]|\u0648?[\u0628\u0644]|\u05D5?[\u05D1\u05DC\u05DE\u05E9]|\u05DB\u05E9?"));
    private static final int MAX_PREFIX_LENGTH = 4;
    private static final Pattern HALF_NASAL =
            Pattern.compile("[\u0919\u091E\u0923\u0928\u092E]\u094D(?=[\u0915-\u092D])");
    private static final Pattern THOUSANDS = Pattern.compile("[1-9]\\d{0,2}(?:\\D+\\d{3})+");
    private static final Pattern UNSPACED_NUMBER_GAP = Pattern.compile("[.,']|[-()/]{1,3}");
    private static final Pattern SPACED_NUMBER_GAP = Pattern.compile("[.,']|[-()/ ]{1,3}");
    private static final Map<String, String> DIGRAPHS =
            Map.of("ä", "ae", "æ", "ae", "ö", "oe", "ø", "oe", "ü", "ue", "å", "aa");

    private record RunClass(UnicodeSet bases, UnicodeSet basesAndMarks) {
        RunClass(String pattern) {
            this(
                    new UnicodeSet(pattern).freeze(),
                    new UnicodeSet(pattern).addAll(ReferenceFolding.MARKS).freeze());
        }
    }

    private record Run(RunClass runClass, String unfolded, int start, int end) {}

    private final List<Run> runs = new ArrayList<>();
    private final Pattern connector;
    private final String folded;
    private final List<ReferenceToken> positionalTokens = new ArrayList<>();
    private final List<ReferenceToken> spacedWords = new ArrayList<>();
    private final List<ReferenceToken> variants = new ArrayList<>();
    private final List<ReferenceToken> groupedNumbers = new ArrayList<>();
    private final List<ReferenceToken> emoji = new ArrayList<>();

    private ReferenceMultilingualTokenizer(int revision, String normalized) {
        connector = revision == 1 ? CONNECTOR : CONNECTOR_OR_PLUS;
        StringBuilder builder = new StringBuilder();
        for (int index = 0; index < normalized.length(); ) {
            RunClass runClass = classifyCharacter(normalized.codePointAt(index));
            int end = runClass.basesAndMarks().span(normalized, index, SpanCondition.CONTAINED);
            String unfolded = normalized.substring(index, end);
            int start = builder.length();
            builder.append(ReferenceFolding.foldText(unfolded));
            if (!runClass.equals(SEPARATOR)) {
                runs.add(new Run(runClass, unfolded, start, builder.length()));
            } else if (revision >= 2) {
                addEmoji(unfolded, start);
            }
            index = end;
        }
        folded = builder.toString();
    }

    static int measureFoldedLength(int revision, String text) {
        return new ReferenceMultilingualTokenizer(revision, ReferenceFolding.normalizeText(text)).folded.length();
    }

    static List<ReferenceToken> tokenizeText(int revision, String text) {
        ReferenceMultilingualTokenizer tokenizer =
                new ReferenceMultilingualTokenizer(revision, ReferenceFolding.normalizeText(text));
        tokenizer.addWords();
        tokenizer.groupWords(tokenizer.spacedWords, tokenizer.connector).forEach(tokenizer::addCompoundVariants);
        tokenizer.addNumberVariants();
        tokenizer.variants.addAll(ReferenceCodes.findCodes(tokenizer.folded, tokenizer.spacedWords));
        tokenizer.variants.addAll(tokenizer.groupedNumbers);
        if (revision >= 2) {
            tokenizer.variants.addAll(
                    ReferenceNumerals.findVariants(tokenizer.folded, tokenizer.spacedWords, tokenizer.groupedNumbers));
            tokenizer.positionalTokens.addAll(tokenizer.emoji);
            tokenizer.positionalTokens.sort(Comparator.comparingInt(ReferenceToken::start));
        }
        return Stream.concat(tokenizer.positionalTokens.stream(), tokenizer.variants.stream())
                .toList();
    }

    static boolean isSpaced(int codePoint) {
        return SPACED.bases().contains(codePoint);
    }

    private static RunClass classifyCharacter(int codePoint) {
        for (RunClass runClass : List.of(SPACED, CJK, SOUTHEAST_ASIAN)) {
            if (runClass.bases().contains(codePoint)) {
                return runClass;
            }
        }
        return SEPARATOR;
    }

    /** {@code separators} is normalized text that starts at {@code start} of the folded text. */
    private void addEmoji(String separators, int start) {
        int offset = start;
        for (Matcher word = EMOJI_WORD.matcher(separators); word.find(); ) {
            int end = offset + ReferenceFolding.foldText(word.group()).length();
            if (EMOJI.contains(word.group().codePointAt(0))) {
                emoji.add(new ReferenceToken(Kind.WORD, word.group(word.group(1) == null ? 2 : 1), offset, end));
            }
            offset = end;
        }
    }

    private void addWords() {
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index);
            if (!run.runClass().equals(SPACED)) {
                addUnspacedRun(run);
                continue;
            }
            while (folded.startsWith("n't", runs.get(index).end() - 1)) {
                index++;
            }
            int end = runs.get(index).end();
            if (end == run.end()) {
                addSpellingVariants(run);
            }
            if (matchesAt(NAME_WITH_SUFFIX, folded, run.start())) {
                end += folded.charAt(end) == '#' ? 1 : 2;
            }
            spacedWords.add(new ReferenceToken(
                    Kind.WORD, folded.substring(run.start(), end).replace("'", ""), run.start(), end));
            positionalTokens.add(spacedWords.getLast());
        }
    }

    private void addUnspacedRun(Run run) {
        boolean isSingle = folded.offsetByCodePoints(run.start(), 1) == run.end();
        for (int start = run.start(); start < run.end(); start = folded.offsetByCodePoints(start, 1)) {
            int end = folded.offsetByCodePoints(start, 1);
            if (isSingle || run.runClass().equals(CJK)) {
                positionalTokens.add(createSlice(isSingle ? Kind.WORD : Kind.CHARACTER, start, end));
            }
            if (end < run.end()) {
                positionalTokens.add(createSlice(Kind.WORD, start, folded.offsetByCodePoints(end, 1)));
            }
        }
    }

    private void addSpellingVariants(Run run) {
        if (ReferenceFolding.isAscii(run.unfolded())) {
            return;
        }
        String word = folded.substring(run.start(), run.end());
        String exact = run.unfolded();
        for (Map.Entry<String, String> digraph : DIGRAPHS.entrySet()) {
            exact = exact.replace(digraph.getKey(), digraph.getValue());
        }
        if (!exact.equals(word)) {
            variants.add(new ReferenceToken(Kind.MINOR_VARIANT, exact, run.start(), run.end()));
        }
        if (exact.contains("đ") && word.matches(".*[aeiouy].*") && !word.matches("d[aeiouy]+(ch?|n[gh]?|[mpt])?")) {
            String withDj = ReferenceFolding.foldText(run.unfolded().replace("đ", "dj"));
            variants.add(new ReferenceToken(Kind.MINOR_VARIANT, withDj, run.start(), run.end()));
        }
        String withAnusvara = HALF_NASAL.matcher(word).replaceAll("\u0902");
        if (!withAnusvara.equals(word) && word.charAt(0) >= 0x0900 && word.charAt(0) <= 0x093F) {
            variants.add(new ReferenceToken(Kind.MINOR_VARIANT, withAnusvara, run.start(), run.end()));
        }
        for (int length = 1; length <= MAX_PREFIX_LENGTH && length < word.length(); length++) {
            String prefix = word.substring(0, length);
            String stem = word.substring(length);
            PREFIXES.forEach((kind, pattern) -> {
                if (stem.getBytes(UTF_8).length >= 6 && pattern.matcher(prefix).matches()) {
                    variants.add(new ReferenceToken(kind, stem, run.start(), run.end()));
                }
            });
        }
    }

    private void addCompoundVariants(List<ReferenceToken> words) {
        int start = words.getFirst().start();
        if (start > 0 && matchesAt(LEADING_DOT, folded, start - 1)) {
            variants.add(createSlice(Kind.VARIANT, start - 1, words.getFirst().end()));
        }
        for (int index = 1; index < words.size(); index++) {
            ReferenceToken left = words.get(index - 1);
            Kind kind = folded.charAt(left.end()) == '\'' ? Kind.MINOR_VARIANT : Kind.VARIANT;
            if (CONTRACTION
                    .matcher(folded)
                    .region(left.start(), words.get(index).end())
                    .matches()) {
                kind = Kind.CONTRACTION;
            }
            variants.add(
                    joinWords(createSlice(kind, left.start(), words.get(index).end())));
        }
        if (words.size() > 2) {
            ReferenceToken whole =
                    createSlice(Kind.VARIANT, start, words.getLast().end());
            Set<ReferenceToken> forms = new LinkedHashSet<>(List.of(whole, joinWords(whole)));
            variants.addAll(forms);
        }
    }

    private ReferenceToken joinWords(ReferenceToken slice) {
        return DIGITS.matcher(connector.matcher(slice.term()).replaceAll("")).matches()
                ? slice
                : new ReferenceToken(
                        slice.kind(),
                        DROPPED_CONNECTOR.matcher(slice.term()).replaceAll(""),
                        slice.start(),
                        slice.end());
    }

    private void addNumberVariants() {
        List<ReferenceToken> groups = spacedWords.stream()
                .filter(word -> DIGITS.matcher(word.term()).matches())
                .toList();
        groupWords(groups, UNSPACED_NUMBER_GAP).forEach(number -> addDigitRanges(number, false));
        groupWords(groups, SPACED_NUMBER_GAP).forEach(number -> addDigitRanges(number, true));
    }

    private void addDigitRanges(List<ReferenceToken> groups, boolean requiresSpace) {
        for (int first = 0; first < 3 && groups.size() <= 10; first++) {
            for (int last = groups.size() - 1; last > first && last >= groups.size() - 2; last--) {
                ReferenceToken range = createSlice(
                        Kind.VARIANT,
                        groups.get(first).start(),
                        groups.get(last).end());
                String digits = range.term().replaceAll("\\D", "");
                boolean isWhole = first == 0 && last == groups.size() - 1;
                boolean isIdentifier =
                        switch (range.term().replaceAll("[^.,]", "").length()) {
                            case 0 -> digits.length() >= (isWhole ? 5 : 7);
                            case 1 -> false;
                            case 3 -> digits.length() >= 8 && range.term().matches(".*\\d{4}.*");
                            default -> digits.length() >= 8;
                        };
                boolean isAmount = first == 0 && THOUSANDS.matcher(range.term()).matches();
                if (range.term().contains(" ") == requiresSpace && (isIdentifier || isAmount)) {
                    groupedNumbers.add(new ReferenceToken(Kind.VARIANT, digits, range.start(), range.end()));
                }
            }
        }
    }

    /** Returns the maximal sequences of {@code words} in which the text between neighbours matches {@code gap}. */
    private List<List<ReferenceToken>> groupWords(List<ReferenceToken> words, Pattern gap) {
        List<List<ReferenceToken>> sequences = new ArrayList<>();
        for (ReferenceToken word : words) {
            if (sequences.isEmpty()
                    || !gap.matcher(folded)
                            .region(sequences.getLast().getLast().end(), word.start())
                            .matches()) {
                sequences.add(new ArrayList<>());
            }
            sequences.getLast().add(word);
        }
        return sequences;
    }

    static boolean matchesAt(Pattern pattern, String folded, int start) {
        return pattern.matcher(folded)
                .useTransparentBounds(true)
                .region(start, folded.length())
                .lookingAt();
    }

    private ReferenceToken createSlice(Kind kind, int start, int end) {
        return new ReferenceToken(kind, folded.substring(start, end), start, end);
    }
}
