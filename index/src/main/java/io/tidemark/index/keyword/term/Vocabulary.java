package io.tidemark.index.keyword.term;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Finds the terms of a block that are similar to a word. Terms are grouped by their numbers of code points and of digits, each
 * of which an edit changes by at most one, so a word is not compared with the identifiers that fill a large vocabulary. Each term has a
 * <i>signature</i>: a bit for each of its code points. An edit sets at most one bit and clears at most one, so two population counts
 * reject most terms. Any number of threads may search while none adds a term.
 */
public final class Vocabulary {
    private static final int MAX_TERM_LENGTH = Limits.MAX_CORRECTED_WORD_LENGTH + 2;
    static final int MAX_TERM_BYTES = 4 * MAX_TERM_LENGTH;
    /** Terms with more digits share the group of this count. */
    private static final int MAX_DIGIT_COUNT = 3;

    private static final int OVERHEAD_BYTES = 512;

    private final @Nullable Group[] groups = new Group[(MAX_TERM_LENGTH + 1) * (MAX_DIGIT_COUNT + 1)];
    private final BytesRef addedTerm = new BytesRef(MAX_TERM_BYTES + Long.BYTES);
    private final int[] addedCodePoints = new int[MAX_TERM_BYTES];
    private int addedCount;

    private static final class Group {
        long[] signatures = {};
        int[] offsets = {0};
        byte[] bytes = {};
        int termCount;

        void addTerm(BytesRef term, long signature) {
            int offset = offsets[termCount];
            signatures = ArrayUtil.grow(signatures, termCount + 1);
            offsets = ArrayUtil.grow(offsets, termCount + 2);
            bytes = ArrayUtil.grow(bytes, offset + term.length);
            System.arraycopy(term.bytes, 0, bytes, offset, term.length);
            signatures[termCount++] = signature;
            offsets[termCount] = offset + term.length;
        }

        void visitSimilarTerms(EditMatcher matcher, long signature, Consumer<ByteString> visitor) {
            for (int index = findCandidate(0, signature, matcher.maxEditCount);
                    index < termCount;
                    index = findCandidate(index + 1, signature, matcher.maxEditCount)) {
                BytesRef term = new BytesRef(bytes, offsets[index], offsets[index + 1] - offsets[index]);
                if (matcher.matchesTerm(term)) {
                    visitor.accept(ByteString.copyFrom(term.bytes, term.offset, term.length));
                }
            }
        }

        /** Returns the first index from {@code start} whose signature permits a match, or {@code termCount}. */
        private int findCandidate(int start, long signature, int maxEditCount) {
            for (int index = start; index < termCount; index++) {
                if (Math.max(
                                Long.bitCount(signature & ~signatures[index]),
                                Long.bitCount(signatures[index] & ~signature))
                        <= maxEditCount) {
                    return index;
                }
            }
            return termCount;
        }
    }

    /** Returns the number of calls of {@link #addTerm}. */
    public int getAddedCount() {
        return addedCount;
    }

    /** Ignores a term that is too long to be a correction, and the tagged terms of text fields, which start with a control character. */
    public void addTerm(TermWords term) {
        addedCount++;
        if (term.getByteCount() > MAX_TERM_BYTES || (term.getWord(0) & 0xFF) < ' ') {
            return;
        }
        for (int index = 0; index < term.getWordCount(); index++) {
            BitUtil.VH_LE_LONG.set(addedTerm.bytes, Long.BYTES * index, term.getWord(index));
        }
        addedTerm.length = term.getByteCount();
        int length = UnicodeUtil.UTF8toUTF32(addedTerm, addedCodePoints);
        if (length <= MAX_TERM_LENGTH) {
            int groupIndex = computeGroupIndex(length, countDigits(addedCodePoints, length));
            Group group = Objects.requireNonNullElseGet(groups[groupIndex], Group::new);
            groups[groupIndex] = group;
            group.addTerm(addedTerm, computeSignature(addedCodePoints, length));
        }
    }

    public void visitSimilarTerms(EditMatcher matcher, Consumer<ByteString> visitor) {
        int wordLength = matcher.codePoints.length;
        int editCount = matcher.maxEditCount;
        int wordDigitCount = countDigits(matcher.codePoints, wordLength);
        long signature = computeSignature(matcher.codePoints, wordLength);
        for (int length = Math.max(1, wordLength - editCount);
                length <= Math.min(MAX_TERM_LENGTH, wordLength + editCount);
                length++) {
            for (int digitCount = Math.max(0, wordDigitCount - editCount);
                    digitCount <= Math.min(MAX_DIGIT_COUNT, wordDigitCount + editCount);
                    digitCount++) {
                Group group = groups[computeGroupIndex(length, digitCount)];
                if (group != null) {
                    group.visitSimilarTerms(matcher, signature, visitor);
                }
            }
        }
    }

    public long computeSizeBytes() {
        long sizeBytes = OVERHEAD_BYTES + (long) Integer.BYTES * (addedCodePoints.length + groups.length);
        for (Group group : groups) {
            if (group != null) {
                sizeBytes += OVERHEAD_BYTES
                        + (long) (Long.BYTES + Integer.BYTES) * group.signatures.length
                        + group.bytes.length;
            }
        }
        return sizeBytes;
    }

    private static int computeGroupIndex(int length, int digitCount) {
        return length * (MAX_DIGIT_COUNT + 1) + digitCount;
    }

    /** Returns at most {@link #MAX_DIGIT_COUNT}. */
    private static int countDigits(int[] codePoints, int length) {
        int digitCount = 0;
        for (int index = 0; index < length; index++) {
            digitCount += codePoints[index] >= '0' && codePoints[index] <= '9' ? 1 : 0;
        }
        return Math.min(MAX_DIGIT_COUNT, digitCount);
    }

    /** The offset of the low code points gives the ASCII digits other bits than the letters. */
    private static long computeSignature(int[] codePoints, int length) {
        long signature = 0;
        for (int index = 0; index < length; index++) {
            signature |= 1L << (codePoints[index] < 'A' ? codePoints[index] - ' ' : codePoints[index]);
        }
        return signature;
    }
}
