package io.tidemark.index.keyword.term;

import com.google.protobuf.ByteString;
import io.tidemark.index.work.WorkMeter;
import java.util.Arrays;
import java.util.function.Consumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Some terms of a {@link Vocabulary}. Each has a <i>signature</i>: a bit for each of its code points. An edit sets at most one bit and
 * clears at most one, which rejects most terms. The signatures are also stored as bit planes, so a search tests 64 terms at once, and
 * reads only the planes of its word's bits.
 */
final class TermGroup {
    private static final long[] NO_TERMS = {};
    private static final int OVERHEAD_BYTES = 1_024;

    /** For each signature bit, the set of the terms that have it. The words past an array's end are zero. */
    private final long[][] planes = new long[Long.SIZE][];

    private long[] signatures = {};
    private int[] offsets = {0};
    private byte[] bytes = {};
    private int termCount;

    TermGroup() {
        Arrays.fill(planes, NO_TERMS);
    }

    /** The offset of the low code points gives the ASCII digits other bits than the letters. */
    static long computeSignature(int[] codePoints, int length) {
        long signature = 0;
        for (int index = 0; index < length; index++) {
            signature |= 1L << (codePoints[index] < 'A' ? codePoints[index] - ' ' : codePoints[index]);
        }
        return signature;
    }

    void addTerm(BytesRef term, long signature) {
        int wordIndex = termCount / Long.SIZE;
        for (long bits = signature; bits != 0; bits &= bits - 1) {
            int bit = Long.numberOfTrailingZeros(bits);
            planes[bit] = ArrayUtil.grow(planes[bit], wordIndex + 1);
            planes[bit][wordIndex] |= 1L << termCount;
        }
        int offset = offsets[termCount];
        signatures = ArrayUtil.grow(signatures, termCount + 1);
        offsets = ArrayUtil.grow(offsets, termCount + 2);
        bytes = ArrayUtil.grow(bytes, offset + term.length);
        System.arraycopy(term.bytes, 0, bytes, offset, term.length);
        signatures[termCount++] = signature;
        offsets[termCount] = offset + term.length;
    }

    /** {@code signature} is that of the word of {@code matcher}, which permits one or two edits. */
    void visitSimilarTerms(EditMatcher matcher, long signature, Consumer<ByteString> visitor) {
        WorkMeter.recordWork(termCount);
        for (int start = 0; start < termCount; start += Long.SIZE) {
            long candidates = findCandidates(start / Long.SIZE, signature, matcher.maxEditCount);
            for (; candidates != 0; candidates &= candidates - 1) {
                int index = start + Long.numberOfTrailingZeros(candidates);
                if (index < termCount && Long.bitCount(signatures[index] & ~signature) <= matcher.maxEditCount) {
                    BytesRef term = new BytesRef(bytes, offsets[index], offsets[index + 1] - offsets[index]);
                    if (matcher.matchesTerm(term)) {
                        visitor.accept(ByteString.copyFrom(term.bytes, term.offset, term.length));
                    }
                }
            }
        }
    }

    /** Returns those of 64 terms that lack at most {@code maxEditCount} bits of {@code signature}. */
    private long findCandidates(int wordIndex, long signature, int maxEditCount) {
        long lackingOne = 0;
        long lackingTwo = 0;
        long lackingThree = 0;
        for (long bits = signature; bits != 0; bits &= bits - 1) {
            long[] plane = planes[Long.numberOfTrailingZeros(bits)];
            long lacking = wordIndex < plane.length ? ~plane[wordIndex] : -1;
            lackingThree |= lackingTwo & lacking;
            lackingTwo |= lackingOne & lacking;
            lackingOne |= lacking;
        }
        return ~(maxEditCount == 1 ? lackingTwo : lackingThree);
    }

    long computeSizeBytes() {
        long wordCount = signatures.length
                + Arrays.stream(planes).mapToLong(plane -> plane.length).sum();
        return OVERHEAD_BYTES + Long.BYTES * wordCount + (long) Integer.BYTES * offsets.length + bytes.length;
    }
}
