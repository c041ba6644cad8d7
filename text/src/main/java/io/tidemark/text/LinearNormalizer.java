package io.tidemark.text;

import com.ibm.icu.text.Normalizer2;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gives the results of a composing ICU normalizer in linear time. Between two normalization boundaries ICU is quadratic:
 * it orders marks by insertion sort, and shifts the remaining text for each composition.
 */
final class LinearNormalizer {
    static final LinearNormalizer NFC = new LinearNormalizer(Normalizer2.getNFCInstance());
    static final LinearNormalizer NFKC_CASEFOLD = new LinearNormalizer(Normalizer2.getNFKCCasefoldInstance());

    private static final int CHUNK_LENGTH = 32;

    private final Normalizer2 normalizer;

    private LinearNormalizer(Normalizer2 normalizer) {
        this.normalizer = normalizer;
    }

    String normalizeText(CharSequence text) {
        return hasLongSegment(text) ? composeInChunks(sortMarks(decomposeText(text))) : normalizer.normalize(text);
    }

    /** Returns whether some aligned chunk of {@code text} has no normalization boundary. */
    private boolean hasLongSegment(CharSequence text) {
        for (int end = CHUNK_LENGTH; end <= text.length(); end += CHUNK_LENGTH) {
            int index = end - CHUNK_LENGTH;
            while (index < end
                    && (Character.isLowSurrogate(text.charAt(index))
                            || !normalizer.hasBoundaryBefore(Character.codePointAt(text, index)))) {
                index++;
            }
            if (index == end) {
                return true;
            }
        }
        return false;
    }

    private StringBuilder decomposeText(CharSequence text) {
        StringBuilder decomposed = new StringBuilder(text.length());
        text.codePoints().forEach(codePoint -> {
            String mapping = normalizer.getDecomposition(codePoint);
            if (mapping == null) {
                decomposed.appendCodePoint(codePoint);
            } else {
                decomposed.append(mapping);
            }
        });
        return decomposed;
    }

    /** Canonical ordering as a bucket sort of each run of marks by combining class. */
    private StringBuilder sortMarks(CharSequence decomposed) {
        StringBuilder sorted = new StringBuilder(decomposed.length());
        Map<Integer, StringBuilder> marksByClass = new TreeMap<>();
        decomposed.codePoints().forEach(codePoint -> {
            int combiningClass = normalizer.getCombiningClass(codePoint);
            if (combiningClass == 0) {
                marksByClass.values().forEach(sorted::append);
                marksByClass.clear();
                sorted.appendCodePoint(codePoint);
            } else {
                marksByClass
                        .computeIfAbsent(combiningClass, _ -> new StringBuilder())
                        .appendCodePoint(codePoint);
            }
        });
        marksByClass.values().forEach(sorted::append);
        return sorted;
    }

    /** A chunk ends before a starter, which can compose only with the code point directly before it. */
    private String composeInChunks(CharSequence sorted) {
        StringBuilder composed = new StringBuilder(sorted.length());
        StringBuilder chunk = new StringBuilder();
        sorted.codePoints().forEach(codePoint -> {
            if (chunk.length() >= CHUNK_LENGTH && normalizer.getCombiningClass(codePoint) == 0) {
                String normalized = normalizer.normalize(chunk);
                int lastStart = normalized.offsetByCodePoints(normalized.length(), -1);
                composed.append(normalized, 0, lastStart);
                chunk.replace(0, chunk.length(), normalized.substring(lastStart));
            }
            chunk.appendCodePoint(codePoint);
        });
        return composed.append(normalizer.normalize(chunk)).toString();
    }
}
