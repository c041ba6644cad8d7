package io.tidemark.text;

import java.util.Set;

/** Finds a phone number's <i>national number</i>: its digits without the country code and the trunk prefix, which all its spellings share. */
final class PhoneNumbers {
    private static final int MIN_NATIONAL_DIGITS = 7;
    /** The length of a North American or Russian number with its one-digit prefix, and the least of a number that starts with 00. */
    private static final int PREFIXED_DIGITS = 11;

    /** No country code starts with another. Except for these, 1 and 7, they have three digits. */
    private static final Set<Integer> TWO_DIGIT_CODES = Set.of(
            20, 27, 30, 31, 32, 33, 34, 36, 39, 40, 41, 43, 44, 45, 46, 47, 48, 49, 51, 52, 53, 54, 55, 56, 57, 58, 60,
            61, 62, 63, 64, 65, 66, 81, 82, 84, 86, 90, 91, 92, 93, 94, 95, 98);

    private final byte[] text;
    private final RangeTokenConsumer consumer;

    PhoneNumbers(byte[] text, RangeTokenConsumer consumer) {
        this.text = text;
        this.consumer = consumer;
    }

    /** Accepts a word of digits. If it has only a trunk prefix, its variant without leading zeros is the national number already. */
    void addWord(int start, int end) {
        if (end - start > MIN_NATIONAL_DIGITS) {
            int plusOffset = findPlus(start);
            int offset = skipCountryCode(text, start, end, plusOffset < start);
            if (offset > start) {
                emitNationalNumber(text, offset, end, plusOffset, end);
            }
        }
    }

    /** Accepts the first {@code digitCount} of {@code digits}, which the text has in groups from {@code start} to {@code end}. */
    void addGroups(byte[] digits, int digitCount, int start, int end) {
        if (digitCount > MIN_NATIONAL_DIGITS) {
            int plusOffset = findPlus(start);
            int offset = skipCountryCode(digits, 0, digitCount, plusOffset < start);
            if (offset > 0 || digits[0] == '0') {
                emitNationalNumber(digits, offset, digitCount, plusOffset, end);
            }
        }
    }

    /** Returns the offset of the "+" or "+(" that ends at {@code start}, or {@code start}. */
    private int findPlus(int start) {
        int offset = start > 0 && text[start - 1] == '(' ? start - 2 : start - 1;
        return offset >= 0 && text[offset] == '+' ? offset : start;
    }

    private static int skipCountryCode(byte[] digits, int start, int end, boolean hasPlus) {
        if (hasPlus && digits[start] != '0') {
            return start + measureCountryCode(digits, start);
        }
        if (end - start >= PREFIXED_DIGITS && NumberScanner.skipZeros(digits, start, end) == start + 2) {
            return start + 2 + measureCountryCode(digits, start + 2);
        }
        return end - start == PREFIXED_DIGITS && "178".indexOf(digits[start]) >= 0 ? start + 1 : start;
    }

    private static int measureCountryCode(byte[] digits, int start) {
        if (digits[start] == '1' || digits[start] == '7') {
            return 1;
        }
        return TWO_DIGIT_CODES.contains(10 * (digits[start] - '0') + digits[start + 1] - '0') ? 2 : 3;
    }

    private void emitNationalNumber(byte[] digits, int offset, int digitsEnd, int start, int end) {
        int nationalStart = NumberScanner.skipZeros(digits, offset, digitsEnd);
        if (digitsEnd - nationalStart >= MIN_NATIONAL_DIGITS) {
            consumer.acceptToken(TokenRole.VARIANT, digits, nationalStart, digitsEnd - nationalStart, start, end);
        }
    }
}
