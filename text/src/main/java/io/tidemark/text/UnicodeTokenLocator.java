package io.tidemark.text;

import com.google.common.base.Utf8;
import java.util.Arrays;

/**
 * Maps the tokens of non-ASCII text back to the original. The text is normalized in its smallest independent segments,
 * usually one character with its marks, and a token's range covers every segment that contributed a byte to it.
 */
final class UnicodeTokenLocator {
    private static final int FIRST_NON_ASCII = 0x80;

    private final StringBuilder normalized;
    /** For each segment, its first byte in the UTF-8 form of {@code normalized}; then the total. */
    private final int[] byteOffsets;
    /** For each segment, its first code point in the original text; then the total. */
    private final int[] codePointOffsets;

    private int segmentCount;

    private UnicodeTokenLocator(String text) {
        normalized = new StringBuilder(text.length());
        byteOffsets = new int[text.length() + 1];
        codePointOffsets = new int[text.length() + 1];
        int segmentStart = 0;
        for (int index = 0; index < text.length(); ) {
            index += Character.charCount(text.codePointAt(index));
            if (index == text.length()
                    || text.charAt(index) < FIRST_NON_ASCII
                    || UnicodeTokenizer.hasBoundaryBefore(text.codePointAt(index))) {
                appendSegment(text, segmentStart, index);
                segmentStart = index;
            }
        }
    }

    static void locateTokens(String text, LocatedTokenConsumer consumer) {
        UnicodeTokenLocator locator = new UnicodeTokenLocator(text);
        UnicodeTokenizer.splitNormalizedText(
                locator.normalized.toString(),
                (buffer, offset, length) -> consumer.acceptToken(
                        buffer,
                        offset,
                        length,
                        locator.codePointOffsets[locator.findSegment(offset)],
                        locator.codePointOffsets[locator.findSegment(offset + length - 1) + 1]));
    }

    private void appendSegment(String text, int start, int end) {
        int byteCount = 1;
        if (end - start == 1 && text.charAt(start) < FIRST_NON_ASCII) {
            normalized.append(Character.toLowerCase(text.charAt(start)));
        } else {
            String segment = UnicodeTokenizer.normalizeText(text.substring(start, end));
            normalized.append(segment);
            byteCount = Utf8.encodedLength(segment);
        }
        int endCodePoint = codePointOffsets[segmentCount] + text.codePointCount(start, end);
        // A segment of only ignorable characters is skipped, so that byteOffsets increases strictly.
        if (byteCount > 0) {
            byteOffsets[segmentCount + 1] = byteOffsets[segmentCount] + byteCount;
            segmentCount++;
        }
        codePointOffsets[segmentCount] = endCodePoint;
    }

    private int findSegment(int byteOffset) {
        int index = Arrays.binarySearch(byteOffsets, 0, segmentCount, byteOffset);
        return index >= 0 ? index : -index - 2;
    }
}
