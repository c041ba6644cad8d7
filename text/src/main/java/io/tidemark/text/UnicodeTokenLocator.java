package io.tidemark.text;

import java.util.function.ToIntFunction;

/**
 * Maps the tokens of non-ASCII text back to the original. The text is normalized in its smallest independent segments,
 * usually one character with its marks, and a token's range covers every segment that contributed a byte to it.
 */
final class UnicodeTokenLocator {
    static final int CODE_POINTS_PER_CHECK = 64;

    private static final int FIRST_NON_ASCII = 0x80;

    interface RangeNormalizer {
        String normalizeRange(String text, int start, int end);
    }

    private final RangeNormalizer normalizer;
    private final ToIntFunction<String> byteCounter;
    private final StringBuilder normalized;
    /** For each segment, its first byte in the tokenizer's buffer; then the total. */
    private final int[] byteOffsets;
    /** For each segment, its first code point in the original text; then the total. */
    private final int[] codePointOffsets;

    private int segmentCount;
    private int currentSegment;

    /** {@code byteCounter} returns the bytes that a normalized segment takes in the tokenizer's buffer. */
    UnicodeTokenLocator(
            String text, RangeNormalizer normalizer, ToIntFunction<String> byteCounter, Runnable cancellationCheck) {
        this.normalizer = normalizer;
        this.byteCounter = byteCounter;
        normalized = new StringBuilder(text.length());
        byteOffsets = new int[text.length() + 1];
        codePointOffsets = new int[text.length() + 1];
        int segmentStart = 0;
        for (int index = 0, codePointCount = 1; index < text.length(); codePointCount++) {
            if (codePointCount % CODE_POINTS_PER_CHECK == 0) {
                cancellationCheck.run();
            }
            index += Character.charCount(text.codePointAt(index));
            if (index == text.length()
                    || text.charAt(index) < FIRST_NON_ASCII
                    || UnicodeTokenizer.hasBoundaryBefore(text.codePointAt(index))) {
                appendSegment(text, segmentStart, index);
                segmentStart = index;
            }
        }
    }

    String getNormalizedText() {
        return normalized.toString();
    }

    /** Returns a consumer of byte ranges that passes code point ranges to {@code consumer}. */
    RangeTokenConsumer wrapConsumer(RangeTokenConsumer consumer) {
        return (role, buffer, offset, length, start, end) -> consumer.acceptToken(
                role,
                buffer,
                offset,
                length,
                codePointOffsets[findSegment(start)],
                codePointOffsets[findSegment(end - 1) + 1]);
    }

    private void appendSegment(String text, int start, int end) {
        int byteCount = 1;
        if (end - start == 1 && text.charAt(start) < FIRST_NON_ASCII) {
            normalized.append(Character.toLowerCase(text.charAt(start)));
        } else {
            String segment = normalizer.normalizeRange(text, start, end);
            normalized.append(segment);
            byteCount = byteCounter.applyAsInt(segment);
        }
        int endCodePoint = codePointOffsets[segmentCount] + text.codePointCount(start, end);
        // A segment of only ignorable characters is skipped, so that byteOffsets increases strictly.
        if (byteCount > 0) {
            byteOffsets[segmentCount + 1] = byteOffsets[segmentCount] + byteCount;
            segmentCount++;
        }
        codePointOffsets[segmentCount] = endCodePoint;
    }

    /** Tokens arrive almost in text order, so the searches of all tokens together take linear time. */
    private int findSegment(int byteOffset) {
        while (byteOffsets[currentSegment] > byteOffset) {
            currentSegment--;
        }
        while (currentSegment + 1 < segmentCount && byteOffsets[currentSegment + 1] <= byteOffset) {
            currentSegment++;
        }
        return currentSegment;
    }
}
