package io.tidemark.index.keyword.term;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Finds the terms of a block that are similar to a word. Terms are grouped by their numbers of code points and of digits, each of which
 * an edit changes by at most one, so a word is not compared with the identifiers that fill a large vocabulary. Any number of threads may
 * search while none adds a term.
 */
public final class Vocabulary {
    private static final int MAX_TERM_LENGTH = Limits.MAX_CORRECTED_WORD_LENGTH + 2;
    static final int MAX_TERM_BYTES = 4 * MAX_TERM_LENGTH;
    /** Terms with more digits share the group of this count. */
    private static final int MAX_DIGIT_COUNT = 3;

    private static final int OVERHEAD_BYTES = 512;

    private final @Nullable TermGroup[] groups = new TermGroup[(MAX_TERM_LENGTH + 1) * (MAX_DIGIT_COUNT + 1)];
    private final BytesRef addedTerm = new BytesRef(MAX_TERM_BYTES + Long.BYTES);
    private final int[] addedCodePoints = new int[MAX_TERM_BYTES];
    private int addedCount;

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
        int length = EditMatcher.decodeTerm(addedTerm, addedCodePoints);
        if (length <= MAX_TERM_LENGTH) {
            int groupIndex = computeGroupIndex(length, countDigits(addedCodePoints, length));
            TermGroup group = Objects.requireNonNullElseGet(groups[groupIndex], TermGroup::new);
            groups[groupIndex] = group;
            group.addTerm(addedTerm, TermGroup.computeSignature(addedCodePoints, length));
        }
    }

    public void visitSimilarTerms(EditMatcher matcher, Consumer<ByteString> visitor) {
        int wordLength = matcher.codePoints.length;
        int editCount = matcher.maxEditCount;
        int wordDigitCount = countDigits(matcher.codePoints, wordLength);
        long signature = TermGroup.computeSignature(matcher.codePoints, wordLength);
        for (int length = Math.max(1, wordLength - editCount);
                length <= Math.min(MAX_TERM_LENGTH, wordLength + editCount);
                length++) {
            for (int digitCount = Math.max(0, wordDigitCount - editCount);
                    digitCount <= Math.min(MAX_DIGIT_COUNT, wordDigitCount + editCount);
                    digitCount++) {
                TermGroup group = groups[computeGroupIndex(length, digitCount)];
                if (group != null) {
                    group.visitSimilarTerms(matcher, signature, visitor);
                }
            }
        }
    }

    public long computeSizeBytes() {
        long sizeBytes = OVERHEAD_BYTES + (long) Integer.BYTES * (addedCodePoints.length + groups.length);
        for (TermGroup group : groups) {
            if (group != null) {
                sizeBytes += group.computeSizeBytes();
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
}
