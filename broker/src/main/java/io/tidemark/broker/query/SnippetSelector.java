package io.tidemark.broker.query;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Greedily selects the windows of one text whose distinct terms weigh the most, and adds context around them. */
final class SnippetSelector {
    /** Parallel arrays in text order. Two ranges are equal or disjoint, and none is longer than a snippet. */
    record Matches(ImmutableIntArray starts, ImmutableIntArray ends, ImmutableIntArray terms) {}

    /** Indexes of matches, both inclusive. */
    private record Window(int first, int last) {}

    private final int[] codePoints;
    private final ImmutableIntArray starts;
    private final ImmutableIntArray ends;
    private final ImmutableIntArray terms;
    private final int[] termWeights;
    private final HighlightOptions options;
    /** The matches inside a selected snippet. */
    private final boolean[] isUsed;

    private final NavigableMap<Integer, Snippet> snippetsByStart = new TreeMap<>();

    SnippetSelector(String text, Matches matches, int[] termWeights, HighlightOptions options) {
        this.codePoints = decodeCodePoints(text);
        this.starts = matches.starts();
        this.ends = matches.ends();
        this.terms = matches.terms();
        this.termWeights = termWeights;
        this.options = options;
        this.isUsed = new boolean[starts.length()];
    }

    /** {@link String#codePoints} has no known size, and so would fill and copy a growing buffer. */
    private static int[] decodeCodePoints(String text) {
        int[] codePoints = new int[text.codePointCount(0, text.length())];
        for (int index = 0, charIndex = 0; index < codePoints.length; index++) {
            codePoints[index] = text.codePointAt(charIndex);
            charIndex += Character.charCount(codePoints[index]);
        }
        return codePoints;
    }

    /** Ignores windows that weigh less than {@code minWeight}. */
    List<Snippet> selectSnippets(int minWeight) {
        while (snippetsByStart.size() < options.snippetCount()) {
            Window window = findBestWindow(minWeight);
            if (window.first() < 0) {
                break;
            }
            Snippet snippet = createSnippet(window);
            snippetsByStart.put(snippet.start(), snippet);
        }
        return List.copyOf(snippetsByStart.values());
    }

    /** Returns the earliest of the heaviest windows of unused matches, or one with negative indexes. */
    private Window findBestWindow(int minWeight) {
        int[] termCounts = new int[termWeights.length];
        Window best = new Window(-1, -1);
        int bestWeight = Math.max(0, minWeight - 1);
        int weight = 0;
        int first = 0;
        for (int last = 0; last < isUsed.length; last++) {
            weight += termCounts[terms.get(last)]++ == 0 ? termWeights[terms.get(last)] : 0;
            while (first <= last
                    && (isUsed[last]
                            || (first < last && ends.get(last) - starts.get(first) > options.snippetLength()))) {
                weight -= --termCounts[terms.get(first)] == 0 ? termWeights[terms.get(first)] : 0;
                first++;
            }
            if (weight > bestWeight) {
                bestWeight = weight;
                best = new Window(first, last);
            }
        }
        return best;
    }

    private Snippet createSnippet(Window window) {
        int length = options.snippetLength();
        int matchStart = starts.get(window.first());
        int matchEnd = ends.get(window.last());
        Map.Entry<Integer, Snippet> previous = snippetsByStart.floorEntry(matchStart);
        Integer nextStart = snippetsByStart.higherKey(matchStart);
        int minStart = previous == null ? 0 : previous.getValue().end();
        int maxEnd = nextStart == null ? codePoints.length : nextStart;
        int centeredStart = matchStart - (length - (matchEnd - matchStart)) / 2;
        int start = Math.max(minStart, Math.min(centeredStart, maxEnd - length));
        int end = trimEnd(Math.min(maxEnd, start + length), matchEnd);
        start = trimStart(start, matchStart);
        // The context must not include a part of a match, because no other snippet could then show that match.
        for (int match = window.first(); match >= 0 && ends.get(match) > start; match--) {
            if (starts.get(match) < start) {
                start = ends.get(match);
            }
        }
        for (int match = window.last(); match < isUsed.length && starts.get(match) < end; match++) {
            if (ends.get(match) > end) {
                end = starts.get(match);
            }
        }
        while (start < matchStart && isSpace(start)) {
            start++;
        }
        while (end > matchEnd && isSpace(end - 1)) {
            end--;
        }
        return new Snippet(new String(codePoints, start, end - start), start, end, consumeMatches(window, start, end));
    }

    /** Moves {@code start} to the first word that begins by {@code matchStart}, if there is one. */
    private int trimStart(int start, int matchStart) {
        for (int index = start; index <= matchStart; index++) {
            if (!isSpace(index) && isSpace(index - 1)) {
                return index;
            }
        }
        return start;
    }

    /** Moves {@code end} to the last word that ends at or after {@code matchEnd}, if there is one. */
    private int trimEnd(int end, int matchEnd) {
        for (int index = end; index >= matchEnd; index--) {
            if (isSpace(index) && !isSpace(index - 1)) {
                return index;
            }
        }
        return end;
    }

    private boolean isSpace(int index) {
        return index < 0 || index >= codePoints.length || Character.isWhitespace(codePoints[index]);
    }

    /** Marks the matches inside a snippet as used, and returns their distinct ranges. */
    private ImmutableIntArray consumeMatches(Window window, int start, int end) {
        int match = window.first();
        while (match > 0 && ends.get(match - 1) > start) {
            match--;
        }
        int[] offsets = new int[2 * (end - start)];
        int count = 0;
        for (; match < isUsed.length && starts.get(match) < end; match++) {
            isUsed[match] = true;
            if (count == 0 || starts.get(match) >= offsets[count - 1]) {
                offsets[count] = starts.get(match);
                count += 2;
            }
            offsets[count - 1] = ends.get(match);
        }
        return ImmutableIntArray.copyOf(Arrays.copyOf(offsets, count));
    }
}
