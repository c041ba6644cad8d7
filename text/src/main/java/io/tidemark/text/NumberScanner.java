package io.tidemark.text;

import java.util.stream.IntStream;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** Emits the bare digits of numbers that are written in groups, such as phone numbers, card numbers and amounts. */
final class NumberScanner {
    private static final int MAX_GROUP_COUNT = 10;
    private static final int MAX_GAP_LENGTH = 3;
    /** A country code and an area code. */
    private static final int MAX_OMITTED_LEADING_GROUPS = 2;

    private static final int MIN_WHOLE_DIGITS = 5;
    private static final int MIN_PARTIAL_DIGITS = 7;
    private static final int MIN_DOTTED_DIGITS = 8;

    private final byte[] text;
    /** If true, gaps may have spaces, and only ranges with a space are emitted. */
    private final boolean isSpaced;

    private final @Nullable PhoneNumbers phoneNumbers;
    private final RangeTokenConsumer consumer;
    /** The start and the end of each group of the current number. */
    private final IntsRefBuilder groupBounds = new IntsRefBuilder();

    NumberScanner(byte[] text, boolean isSpaced, @Nullable PhoneNumbers phoneNumbers, RangeTokenConsumer consumer) {
        this.phoneNumbers = phoneNumbers;
        this.text = text;
        this.isSpaced = isSpaced;
        this.consumer = consumer;
    }

    static boolean isDigit(byte value) {
        return value >= '0' && value <= '9';
    }

    static int skipZeros(byte[] digits, int start, int end) {
        int offset = start;
        while (offset < end && digits[offset] == '0') {
            offset++;
        }
        return offset;
    }

    /** Accepts the next word that has only digits. */
    void addGroup(int start, int end) {
        if (groupBounds.length() > 0 && !isNumberGap(groupBounds.intAt(groupBounds.length() - 1), start)) {
            finishNumber();
        }
        groupBounds.append(start);
        groupBounds.append(end);
    }

    void finishNumber() {
        int groupCount = groupBounds.length() / 2;
        if (groupCount > 1 && groupCount <= MAX_GROUP_COUNT) {
            for (int first = 0; first <= MAX_OMITTED_LEADING_GROUPS; first++) {
                // The last group may be a fraction, an extension or another number.
                for (int last = Math.max(first + 1, groupCount - 2); last < groupCount; last++) {
                    emitGroups(first, last, last - first + 1 == groupCount ? MIN_WHOLE_DIGITS : MIN_PARTIAL_DIGITS);
                }
            }
        }
        groupBounds.clear();
    }

    private boolean isNumberGap(int start, int end) {
        if (end - start == 1 && (isDecimalSeparator(text[start]) || text[start] == '\'')) {
            return true;
        }
        for (int i = start; i < end; i++) {
            if (text[i] == ' ' ? !isSpaced : "()-/".indexOf(text[i]) < 0) {
                return false;
            }
        }
        return end - start <= MAX_GAP_LENGTH;
    }

    private void emitGroups(int first, int last, int minDigitCount) {
        int start = groupBounds.intAt(2 * first);
        int end = groupBounds.intAt(2 * last + 1);
        byte[] digits = new byte[end - start];
        int digitCount = 0;
        int dotCount = 0;
        boolean hasSpace = false;
        for (int i = start; i < end; i++) {
            if (isDigit(text[i])) {
                digits[digitCount++] = text[i];
            }
            dotCount += isDecimalSeparator(text[i]) ? 1 : 0;
            hasSpace |= text[i] == ' ';
        }
        // The digits of a decimal fraction or an IP address would mean something else without the dots.
        boolean needsDots = dotCount == 1
                || (dotCount == 3 && IntStream.rangeClosed(first, last).allMatch(group -> getGroupLength(group) <= 3));
        boolean isIdentifier = !needsDots && digitCount >= (dotCount == 0 ? minDigitCount : MIN_DOTTED_DIGITS);
        if (hasSpace == isSpaced && (isIdentifier || (first == 0 && isGroupedByThousands(last)))) {
            consumer.acceptToken(TokenRole.VARIANT, digits, 0, digitCount, start, end);
            if (phoneNumbers != null) {
                phoneNumbers.addGroups(digits, digitCount, start, end);
            }
        }
    }

    private boolean isGroupedByThousands(int last) {
        for (int group = 1; group <= last; group++) {
            if (getGroupLength(group) != 3) {
                return false;
            }
        }
        return getGroupLength(0) <= 3 && text[groupBounds.intAt(0)] != '0';
    }

    private int getGroupLength(int group) {
        return groupBounds.intAt(2 * group + 1) - groupBounds.intAt(2 * group);
    }

    private static boolean isDecimalSeparator(byte value) {
        return value == '.' || value == ',';
    }
}
