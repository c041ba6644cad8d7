package io.tidemark.index.keyword.term;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;

/**
 * Tests whether a term is within a number of edits of one word. An edit inserts, deletes or replaces a code point, or swaps two
 * adjacent ones, and no code point is edited twice. Not thread-safe.
 */
public final class EditMatcher {
    final int[] codePoints;
    final int maxEditCount;
    private final int[] termCodePoints = new int[Vocabulary.MAX_TERM_BYTES];

    public EditMatcher(String word, int maxEditCount) {
        codePoints = word.codePoints().toArray();
        this.maxEditCount = maxEditCount;
    }

    /** {@code term} has at most {@link Vocabulary#MAX_TERM_BYTES} bytes. */
    public boolean matchesTerm(BytesRef term) {
        return matchesPrefixes(codePoints.length, decodeTerm(term, termCodePoints), maxEditCount);
    }

    /** Returns more than the limit if {@code term} does not match. It has at most {@link Vocabulary#MAX_TERM_BYTES} bytes. */
    int countEdits(BytesRef term) {
        int termLength = decodeTerm(term, termCodePoints);
        int editCount = maxEditCount;
        while (editCount >= 0 && matchesPrefixes(codePoints.length, termLength, editCount)) {
            editCount--;
        }
        return editCount + 1;
    }

    /** Returns the number of code points. An ASCII term skips the general decoder. */
    static int decodeTerm(BytesRef term, int[] codePoints) {
        int union = 0;
        for (int index = 0; index < term.length; index++) {
            codePoints[index] = term.bytes[term.offset + index];
            union |= codePoints[index];
        }
        return union >= 0 ? term.length : UnicodeUtil.UTF8toUTF32(term, codePoints);
    }

    private boolean matchesPrefixes(int wordLength, int termLength, int editCount) {
        if (Math.abs(wordLength - termLength) > editCount) {
            return false;
        }
        int wordEnd = wordLength;
        int termEnd = termLength;
        while (wordEnd > 0 && termEnd > 0 && codePoints[wordEnd - 1] == termCodePoints[termEnd - 1]) {
            wordEnd--;
            termEnd--;
        }
        if (wordEnd == 0 || termEnd == 0) {
            return true;
        }
        boolean isSwapped = wordEnd > 1
                && termEnd > 1
                && codePoints[wordEnd - 1] == termCodePoints[termEnd - 2]
                && codePoints[wordEnd - 2] == termCodePoints[termEnd - 1];
        return editCount > 0
                && (matchesPrefixes(wordEnd - 1, termEnd - 1, editCount - 1)
                        || matchesPrefixes(wordEnd - 1, termEnd, editCount - 1)
                        || matchesPrefixes(wordEnd, termEnd - 1, editCount - 1)
                        || (isSwapped && matchesPrefixes(wordEnd - 2, termEnd - 2, editCount - 1)));
    }
}
