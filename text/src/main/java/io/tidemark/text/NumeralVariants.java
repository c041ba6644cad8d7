package io.tidemark.text;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Set;
import org.apache.lucene.util.BitUtil;

/** Emits the variants of one folded text's words that have digits: without leading zeros or a version's prefix, and with or without a unit. */
final class NumeralVariants {
    private static final int MAX_UNIT_LENGTH = 5;
    private static final int MAX_PADDED_PREFIX_LENGTH = 6;
    private static final int MAX_VERSION_GROUP_COUNT = 4;
    /** A query may omit these, whereas "python" of "python3.11" narrows its meaning. */
    private static final Set<String> VERSION_PREFIXES = Set.of("v", "ver", "version");

    private static final long LETTER_BITS = 0x4040404040404040L;
    /** Of two bytes, keeps the first and the bits that all digits share of the second. */
    private static final int BYTE_AND_DIGIT_MASK = 0xF0FF;

    private final byte[] text;
    private final RangeTokenConsumer consumer;
    private final int textLength;
    private final PhoneNumbers phoneNumbers;

    private int numberStart;
    /** Where a unit of the latest number would start. */
    private int unitStart = -1;

    private int versionStart;
    private int versionDigitsStart;
    private int versionGroupCount;
    /** Where the next group of the latest version would start. */
    private int nextGroupStart = -1;

    /** Eight bytes must follow the text. */
    NumeralVariants(byte[] text, int textLength, PhoneNumbers phoneNumbers, RangeTokenConsumer consumer) {
        this.phoneNumbers = phoneNumbers;
        this.text = text;
        this.textLength = textLength;
        this.consumer = consumer;
    }

    /** Is false if the word at {@code start}, which starts with an ASCII letter and has no connected word, has no variant. */
    boolean mayHaveVariant(int start, int end) {
        return start == unitStart || (text[end - 1] < 'a' && hasNumeralPrefix(start));
    }

    /** Returns whether the word at {@code start} begins with "v" and a digit, or with letters, a zero and a digit. */
    private boolean hasNumeralPrefix(int start) {
        long head = (long) BitUtil.VH_LE_LONG.get(text, start);
        long afterLetters = head >>> (Long.numberOfTrailingZeros(~head & LETTER_BITS) - 6);
        return (afterLetters & BYTE_AND_DIGIT_MASK) == ('0' | '0' << Byte.SIZE)
                || (head & BYTE_AND_DIGIT_MASK) == ('v' | '0' << Byte.SIZE);
    }

    /** Accepts the next word that has only letters, digits and marks. */
    void addWord(int start, int end) {
        if (NumberScanner.isDigit(text[start])) {
            addNumericWord(start, end);
        } else if (NumberScanner.isDigit(text[end - 1])) {
            addPrefixedNumber(start, end);
        } else if (start == unitStart
                && skipNonDigits(start, end) == end
                && countCodePoints(start, end) <= MAX_UNIT_LENGTH) {
            emitWithoutGap(TokenRole.MINOR_VARIANT, numberStart, start - 1, start, end);
        }
    }

    private void addNumericWord(int start, int end) {
        if (start == nextGroupStart) {
            extendVersion(end);
        }
        int digitsEnd = skipDigits(start, end);
        if (digitsEnd == end) {
            addNumber(start, end);
            return;
        }
        int lettersEnd = skipNonDigits(digitsEnd, end);
        if (skipDigits(lettersEnd, end) == end) {
            emitPart(start, digitsEnd, start, end);
            emitPart(digitsEnd, lettersEnd, start, end);
            if (lettersEnd < end) {
                emitPart(lettersEnd, end, start, end);
            }
        }
    }

    private void addNumber(int start, int end) {
        if (end < textLength && text[end] == ' ') {
            numberStart = start;
            unitStart = end + 1;
        }
        int valueStart = skipZeros(start, end);
        if (valueStart > start && valueStart < end && !hasSignificantZeros(start, end)) {
            consumer.acceptToken(TokenRole.VARIANT, text, valueStart, end - valueStart, start, end);
        }
        phoneNumbers.addWord(start, end);
    }

    /** Is true for a fraction, a group of thousands, and a two-digit part of a date or a time. */
    private boolean hasSignificantZeros(int start, int end) {
        return followsDigit(start, ".,")
                || (end - start == 2 && (followsDigit(start, "-/:") || precedesDigit(end, "-/:.")));
    }

    private void addPrefixedNumber(int start, int end) {
        int digitsStart = start;
        while (text[digitsStart] >= 'a') {
            digitsStart++;
        }
        if (skipDigits(digitsStart, end) < end) {
            return;
        }
        int valueStart = skipZeros(digitsStart, end);
        if (valueStart > digitsStart && valueStart < end && digitsStart - start <= MAX_PADDED_PREFIX_LENGTH) {
            emitWithoutGap(TokenRole.VARIANT, start, digitsStart, valueStart, end);
            emitPart(valueStart, end, start, end);
        }
        versionStart = start;
        versionDigitsStart = digitsStart;
        versionGroupCount = 1;
        if (precedesDigit(end, ".")) {
            nextGroupStart = end + 1;
        } else if (digitsStart == start + 1 && text[start] == 'v') {
            emitVersionParts(end, end);
        }
    }

    private void extendVersion(int end) {
        if (++versionGroupCount == 2) {
            emitVersionParts(nextGroupStart - 1, end);
        }
        String prefix = new String(text, versionStart, versionDigitsStart - versionStart, StandardCharsets.US_ASCII);
        consumer.acceptToken(
                VERSION_PREFIXES.contains(prefix) ? TokenRole.VARIANT : TokenRole.DOCUMENT_VARIANT,
                text,
                versionDigitsStart,
                end - versionDigitsStart,
                versionStart,
                end);
        if (versionGroupCount < MAX_VERSION_GROUP_COUNT && precedesDigit(end, ".")) {
            nextGroupStart = end + 1;
        }
    }

    private void emitVersionParts(int firstGroupEnd, int end) {
        emitPart(versionStart, versionDigitsStart, versionStart, end);
        emitPart(versionDigitsStart, firstGroupEnd, versionStart, end);
    }

    private void emitPart(int partStart, int partEnd, int start, int end) {
        consumer.acceptToken(TokenRole.DOCUMENT_VARIANT, text, partStart, partEnd - partStart, start, end);
    }

    private void emitWithoutGap(TokenRole role, int start, int gapStart, int gapEnd, int end) {
        byte[] variant = Arrays.copyOfRange(text, start, end - (gapEnd - gapStart));
        System.arraycopy(text, gapEnd, variant, gapStart - start, end - gapEnd);
        consumer.acceptToken(role, variant, 0, variant.length, start, end);
    }

    private boolean followsDigit(int start, String separators) {
        return start >= 2 && NumberScanner.isDigit(text[start - 2]) && separators.indexOf(text[start - 1]) >= 0;
    }

    private boolean precedesDigit(int end, String separators) {
        return end + 1 < textLength && NumberScanner.isDigit(text[end + 1]) && separators.indexOf(text[end]) >= 0;
    }

    private int skipZeros(int start, int end) {
        return NumberScanner.skipZeros(text, start, end);
    }

    private int skipDigits(int start, int end) {
        int offset = start;
        while (offset < end && NumberScanner.isDigit(text[offset])) {
            offset++;
        }
        return offset;
    }

    private int skipNonDigits(int start, int end) {
        int offset = start;
        while (offset < end && !NumberScanner.isDigit(text[offset])) {
            offset++;
        }
        return offset;
    }

    private int countCodePoints(int start, int end) {
        int count = 0;
        for (int offset = start; offset < end; offset = UnicodeTokenizer.skipCodePoint(text, offset)) {
            count++;
        }
        return count;
    }
}
