package io.tidemark.index.keyword.term;

import com.google.protobuf.ByteString;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.text.Analyzer;
import io.tidemark.text.PorterEnding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;

/**
 * The words that may correct one query word: those within its edit limit, before stemming. An index has only their stems, so
 * {@link #listPatterns} finds the terms that such a word can have, and {@link #matchesText} tells whether a document has the word.
 * Not thread-safe.
 */
public final class SimilarWords {
    private static final int MIN_TWO_EDIT_LENGTH = 8;

    private final AnalyzerKind analyzer;
    private final EditMatcher matcher;

    /** Selects the terms that {@code matcher} and {@code filter} both accept. */
    public record TermPattern(EditMatcher matcher, Predicate<ByteString> filter) {}

    /** The endings that lead to one approximate stem, and the most edits that any of them leaves for the letters before it. */
    private static final class StemGroup {
        final List<PorterEnding> endings = new ArrayList<>();
        int maxEditCount;
    }

    /** Loaded only by a search with stemming. */
    private static final class EncodedEndings {
        static final List<BytesRef> OF_WORDS = PorterEnding.ALL.stream()
                .map(ending -> new BytesRef(ending.ofWord()))
                .toList();
    }

    public SimilarWords(AnalyzerKind analyzer, String word) {
        this.analyzer = analyzer;
        matcher = new EditMatcher(word, word.codePointCount(0, word.length()) >= MIN_TWO_EDIT_LENGTH ? 2 : 1);
    }

    /** Together the patterns select exactly the terms of all strings within the edit limit. They may overlap. */
    public List<TermPattern> listPatterns() {
        if (!Analyzer.hasStemming(analyzer)) {
            return List.of(new TermPattern(matcher, _ -> true));
        }
        int[] word = matcher.codePoints;
        Map<String, StemGroup> groups = new TreeMap<>();
        for (int split = 0; split <= word.length; split++) {
            addEndings(word, split, matcher.maxEditCount, groups);
            if (split > 0 && split < word.length) {
                // A swap is the only edit that can span the start of an ending.
                int[] swapped = Arrays.copyOf(word, word.length);
                swapped[split - 1] = word[split];
                swapped[split] = word[split - 1];
                addEndings(swapped, split, matcher.maxEditCount - 1, groups);
            }
        }
        return groups.entrySet().stream()
                .map(entry -> new TermPattern(
                        new EditMatcher(entry.getKey(), entry.getValue().maxEditCount),
                        term -> isStemOfSimilarWord(term, entry.getValue().endings)))
                .toList();
    }

    /** Adds the endings that are within {@code maxEditCount} edits of the code points of {@code word} from {@code split}. */
    private static void addEndings(int[] word, int split, int maxEditCount, Map<String, StemGroup> groups) {
        String head = new String(word, 0, split);
        EditMatcher tail = new EditMatcher(new String(word, split, word.length - split), maxEditCount);
        for (int index = 0; index < PorterEnding.ALL.size(); index++) {
            BytesRef ofWord = EncodedEndings.OF_WORDS.get(index);
            if (Math.abs(ofWord.length - tail.codePoints.length) > maxEditCount) {
                continue;
            }
            int remainingCount = maxEditCount - tail.countEdits(ofWord);
            if (remainingCount >= 0) {
                PorterEnding ending = PorterEnding.ALL.get(index);
                StemGroup group = groups.computeIfAbsent(head + ending.ofStem(), _ -> new StemGroup());
                group.endings.add(ending);
                group.maxEditCount = Math.max(group.maxEditCount, remainingCount);
            }
        }
    }

    private boolean isStemOfSimilarWord(ByteString term, List<PorterEnding> endings) {
        String stem = term.toStringUtf8();
        return endings.stream()
                .filter(ending -> stem.endsWith(ending.ofStem()))
                .map(ending -> stem.substring(0, stem.length() - ending.ofStem().length()) + ending.ofWord())
                .anyMatch(word -> matchesWord(new BytesRef(word), term));
    }

    /** Returns whether {@code storedText} has a token within the edit limit whose stem is {@code stem}. */
    public boolean matchesText(ByteString storedText, ByteString stem) {
        boolean[] isMatched = {false};
        Analyzer.splitText(
                analyzer,
                TextFields.joinFields(storedText),
                (_, buffer, offset, length, _, _) ->
                        isMatched[0] |= matchesWord(new BytesRef(buffer, offset, length), stem));
        return isMatched[0];
    }

    private boolean matchesWord(BytesRef word, ByteString stem) {
        return word.length <= Vocabulary.MAX_TERM_BYTES
                && matcher.matchesTerm(word)
                && Analyzer.stemToken(analyzer, ByteString.copyFrom(word.bytes, word.offset, word.length))
                        .equals(stem);
    }
}
