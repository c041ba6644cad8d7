package io.tidemark.text;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Emits codes that are written in groups, such as IBANs, tracking numbers and postcodes, without their spaces. A
 * <i>group</i> is a maximal sequence of ASCII letters and digits. Scans start only at a word that starts with a digit, so
 * other words cost nothing.
 */
final class CodeScanner {
    private static final int MAX_GROUP_LENGTH = 6;
    private static final int MAX_GROUP_COUNT = 10;
    private static final int MIN_CODE_LENGTH = 9;
    private static final int COUNTRY_LENGTH = 2;
    private static final int IBAN_GROUP_LENGTH = 4;
    private static final int MIN_IBAN_GROUP_COUNT = 4;
    private static final int MAX_IBAN_GROUP_COUNT = 9;
    private static final Comparator<CodeRange> END_ORDER =
            Comparator.comparingInt(CodeRange::end).thenComparingInt(CodeRange::start);

    private record CodeRange(int start, int end) {}

    private final byte[] text;
    private final int textLength;
    private final RangeTokenConsumer consumer;
    /** A variant must follow the words that it covers, and their bytes may not be in lower case before that. */
    private final NavigableSet<CodeRange> pendingCodes = new TreeSet<>(END_ORDER);

    private int scannedEnd;

    CodeScanner(byte[] text, int textLength, RangeTokenConsumer consumer) {
        this.text = text;
        this.textLength = textLength;
        this.consumer = consumer;
    }

    /** Accepts the next word that starts with a digit. */
    void addWord(int start) {
        emitCodesBefore(start);
        if (measureGroupAt(start) == IBAN_GROUP_LENGTH) {
            findIban(start);
        }
        if (start >= scannedEnd) {
            findCode(start);
        }
    }

    void emitCodesBefore(int offset) {
        while (!pendingCodes.isEmpty() && pendingCodes.first().end() <= offset) {
            CodeRange code = pendingCodes.removeFirst();
            BytesRefBuilder variant = new BytesRefBuilder();
            for (int i = code.start(); i < code.end(); i++) {
                if (text[i] != ' ') {
                    variant.append(text[i]);
                }
            }
            consumer.acceptToken(TokenRole.VARIANT, variant.bytes(), 0, variant.length(), code.start(), code.end());
        }
    }

    /** Searches backward, across a bank code, for a group of a country and two check digits. */
    private void findIban(int wordStart) {
        for (int start = wordStart; measurePreviousGroup(start) == IBAN_GROUP_LENGTH; ) {
            start -= IBAN_GROUP_LENGTH + 1;
            if (NumberScanner.isDigit(text[start])) {
                return;
            }
            if (isCountryAt(start) && countDigits(start, start + IBAN_GROUP_LENGTH) == 2) {
                addIban(start);
                return;
            }
        }
    }

    /** Adds each possible end, because short words after an IBAN look like further groups. */
    private void addIban(int start) {
        int end = start + IBAN_GROUP_LENGTH;
        int length = IBAN_GROUP_LENGTH;
        for (int count = 2; count <= MAX_IBAN_GROUP_COUNT && length == IBAN_GROUP_LENGTH; count++) {
            length = measureNextGroup(end);
            end += 1 + length;
            if (count >= MIN_IBAN_GROUP_COUNT && length <= IBAN_GROUP_LENGTH && countDigits(end - length, end) > 0) {
                pendingCodes.add(new CodeRange(start, end));
            }
        }
    }

    private void findCode(int wordStart) {
        int start = wordStart;
        int end = start + measureGroupAt(start);
        if (!isCodeGroup(start, end)) {
            return;
        }
        int groupCount = 1;
        for (; isCodeGroup(start - 1 - measurePreviousGroup(start), start - 1); groupCount++) {
            start -= 1 + measurePreviousGroup(start);
        }
        for (; isCodeGroup(end + 1, end + 1 + measureNextGroup(end)); groupCount++) {
            end += 1 + measureNextGroup(end);
        }
        scannedEnd = end;
        if (groupCount < 2 || groupCount > MAX_GROUP_COUNT) {
            return;
        }
        addCode(start, end, groupCount);
        // The last group may be another number.
        addCode(start, end - measureGroupBefore(end) - 1, groupCount - 1);
    }

    private void addCode(int start, int end, int groupCount) {
        if (groupCount == 2) {
            int gap = start + measureGroupAt(start);
            if (hasLetter(start, gap) && hasLetter(gap, end)) {
                pendingCodes.add(new CodeRange(start, end));
            }
        } else if (end - start - (groupCount - 1) >= MIN_CODE_LENGTH) {
            if (hasLetter(start, end)) {
                pendingCodes.add(new CodeRange(start, end));
            }
            int countryStart = start - 1 - COUNTRY_LENGTH;
            if (measurePreviousGroup(start) == COUNTRY_LENGTH && isCountryAt(countryStart)) {
                pendingCodes.add(new CodeRange(countryStart, end));
                if (measureNextGroup(end) == COUNTRY_LENGTH && isCountryAt(end + 1)) {
                    pendingCodes.add(new CodeRange(countryStart, end + 1 + COUNTRY_LENGTH));
                }
            }
        }
    }

    private boolean isCodeGroup(int start, int end) {
        return end - start <= MAX_GROUP_LENGTH && countDigits(start, end) > 0;
    }

    private boolean isCountryAt(int start) {
        return isLetter(text[start]) && isLetter(text[start + 1]);
    }

    /** Returns the length of the group that ends one space before {@code start}, or 0. */
    private int measurePreviousGroup(int start) {
        return start > 0 && text[start - 1] == ' ' ? measureGroupBefore(start - 1) : 0;
    }

    /** Returns the length of the group that starts one space after {@code end}, or 0. */
    private int measureNextGroup(int end) {
        return end < textLength && text[end] == ' ' ? measureGroupAt(end + 1) : 0;
    }

    private int measureGroupBefore(int end) {
        int start = end;
        while (start > 0 && isAlphanumeric(text[start - 1])) {
            start--;
        }
        return end - start;
    }

    private int measureGroupAt(int start) {
        int end = start;
        while (end < textLength && isAlphanumeric(text[end])) {
            end++;
        }
        return end - start;
    }

    private int countDigits(int start, int end) {
        int digitCount = 0;
        for (int i = start; i < end; i++) {
            digitCount += NumberScanner.isDigit(text[i]) ? 1 : 0;
        }
        return digitCount;
    }

    private boolean hasLetter(int start, int end) {
        for (int i = start; i < end; i++) {
            if (isLetter(text[i])) {
                return true;
            }
        }
        return false;
    }

    private static boolean isAlphanumeric(byte value) {
        return NumberScanner.isDigit(value) || isLetter(value);
    }

    private static boolean isLetter(byte value) {
        return (value >= 'a' && value <= 'z') || (value >= 'A' && value <= 'Z');
    }
}
