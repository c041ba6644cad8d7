package io.tidemark.text;

import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Emits the spaced words of one folded text, and the variants that come from the punctuation around them. A
 * <i>compound</i> is a maximal sequence of words with exactly one connector, or "::", between neighbours.
 */
final class CompoundScanner {
    /** Of two bytes, keeps the first and the bits that tell an ASCII letter from the other first bytes of a run. */
    private static final int BYTE_AND_LETTER_MASK = 0xC0FF;

    private static final int SPACE_AND_LETTER = ' ' | 0x40 << Byte.SIZE;

    private final byte[] text;
    private final int textLength;
    private final RangeTokenConsumer consumer;
    private final BytesRefBuilder variant = new BytesRefBuilder();
    private final NumberScanner unspacedNumbers;
    private final NumberScanner spacedNumbers;
    private final CodeScanner codes;
    /** Null in revision 1. */
    private final @Nullable NumeralVariants numerals;

    private final boolean isPlusConnector;

    private int contractionStart = -1;
    private int compoundStart;
    private int compoundEnd;
    private int compoundWordCount;
    private int previousStart;
    private int previousEnd = Integer.MIN_VALUE;

    /** Eight zero bytes must follow the text. */
    CompoundScanner(int revision, byte[] text, int textLength, RangeTokenConsumer consumer) {
        this.text = text;
        this.textLength = textLength;
        this.consumer = consumer;
        isPlusConnector = revision >= 2;
        PhoneNumbers phoneNumbers = revision >= 2 ? new PhoneNumbers(text, consumer) : null;
        numerals = phoneNumbers == null ? null : new NumeralVariants(text, textLength, phoneNumbers, consumer);
        unspacedNumbers = new NumberScanner(text, /* isSpaced= */ false, phoneNumbers, consumer);
        spacedNumbers = new NumberScanner(text, /* isSpaced= */ true, phoneNumbers, consumer);
        codes = new CodeScanner(text, textLength, consumer);
    }

    /** Accepts the next run of spaced token characters. Returns false if it is only a part of a word with "n't". */
    boolean addRun(int start, int end) {
        if (isOrdinaryWord(start, end)) {
            consumer.acceptToken(TokenRole.WORD, text, start, end - start, start, end);
            return true;
        }
        return addRunWithContext(start, end);
    }

    /** Most runs are words between spaces, or before a punctuation mark and a space, which start no scan for variants. */
    private boolean isOrdinaryWord(int start, int end) {
        return start > 0
                && ((short) BitUtil.VH_LE_SHORT.get(text, start - 1) & BYTE_AND_LETTER_MASK) == SPACE_AND_LETTER
                && (text[end] == ' ' || (text[end + 1] == ' ' && text[end] != '#'))
                && (numerals == null || !numerals.mayHaveVariant(start, end));
    }

    private boolean addRunWithContext(int start, int end) {
        // AsciiTokenizer may not have lower-cased the bytes after the run yet.
        if (end + 1 < textLength
                && text[end] == '\''
                && (text[end + 1] == 't' || text[end + 1] == 'T')
                && text[end - 1] == 'n') {
            contractionStart = contractionStart < 0 ? start : contractionStart;
            return false;
        }
        if (contractionStart >= 0) {
            emitJoinedWords(TokenRole.WORD, contractionStart, end);
            linkWord(contractionStart, end);
            contractionStart = -1;
            return false;
        }
        int wordEnd = end - start == 1 && text[start] >= 'a' ? skipNameSuffix(end) : end;
        consumer.acceptToken(TokenRole.WORD, text, start, wordEnd - start, start, wordEnd);
        linkWord(start, wordEnd);
        if (numerals != null && wordEnd == end) {
            numerals.addWord(start, end);
        }
        return true;
    }

    private void linkWord(int start, int end) {
        if (start > 0 && text[start - 1] != ' ') {
            emitPunctuationVariants(start, end);
        }
        if (NumberScanner.isDigit(text[start])) {
            codes.addWord(start);
            if (isNumeric(start, end)) {
                unspacedNumbers.addGroup(start, end);
                spacedNumbers.addGroup(start, end);
            }
        }
        previousStart = start;
        previousEnd = end;
    }

    void finishText() {
        finishCompound();
        unspacedNumbers.finishNumber();
        spacedNumbers.finishNumber();
        codes.emitCodesBefore(textLength);
    }

    /** Returns the end of a name such as C++ or F#, whose letter ends at {@code end}. */
    private int skipNameSuffix(int end) {
        if (end < textLength && text[end] == '#') {
            return end + 1;
        }
        return end + 1 < textLength && text[end] == '+' && text[end + 1] == '+' ? end + 2 : end;
    }

    private void emitPunctuationVariants(int start, int end) {
        if ((start - 1 == previousEnd && isConnector(text[previousEnd]))
                || (start - 2 == previousEnd && text[previousEnd] == ':' && text[start - 1] == ':')) {
            if (compoundEnd != previousEnd) {
                finishCompound();
                compoundStart = previousStart;
                compoundWordCount = 1;
            }
            compoundEnd = end;
            compoundWordCount++;
            // Pairs let an identifier match inside a longer one, such as an address inside a URL.
            emitJoinedWords(classifyPair(end), previousStart, end);
        } else if (text[start - 1] == '.'
                && text[start] >= 'a'
                && (start == 1 || (text[start - 2] != '.' && text[start - 2] != ')'))) {
            emitVerbatim(start - 1, end);
        }
    }

    /** Returns the role of the joined form of the previous word and the word that ends at {@code end}. */
    private TokenRole classifyPair(int end) {
        if (text[previousEnd] != '\'') {
            return TokenRole.VARIANT;
        }
        return Contractions.isContraction(text, previousStart, previousEnd, end)
                ? TokenRole.CONTRACTION
                : TokenRole.MINOR_VARIANT;
    }

    private void finishCompound() {
        if (compoundWordCount > 2
                && emitJoinedWords(TokenRole.VARIANT, compoundStart, compoundEnd) < compoundEnd - compoundStart) {
            emitVerbatim(compoundStart, compoundEnd);
        }
    }

    /** Drops the connectors, except "+" and those that tell 1.5 or 1/5 from 15. Returns the variant's length. */
    private int emitJoinedWords(TokenRole role, int start, int end) {
        boolean isNumeric = isNumeric(start, end);
        variant.clear();
        for (int i = start; i < end; i++) {
            if (isNumeric
                    || !isConnector(text[i])
                    || text[i] == '+'
                    || (text[i] == '.' && NumberScanner.isDigit(text[i - 1]) && NumberScanner.isDigit(text[i + 1]))) {
                variant.append(text[i]);
            }
        }
        consumer.acceptToken(role, variant.bytes(), 0, variant.length(), start, end);
        return variant.length();
    }

    private void emitVerbatim(int start, int end) {
        consumer.acceptToken(TokenRole.VARIANT, text, start, end - start, start, end);
    }

    private boolean isNumeric(int start, int end) {
        for (int i = start; i < end; i++) {
            if (!NumberScanner.isDigit(text[i]) && !isConnector(text[i])) {
                return false;
            }
        }
        return true;
    }

    private boolean isConnector(byte value) {
        return switch (value) {
            case '-', '_', '.', '/', '\\', ':', '@', '\'', '"', '&' -> true;
            case '+' -> isPlusConnector;
            default -> false;
        };
    }
}
