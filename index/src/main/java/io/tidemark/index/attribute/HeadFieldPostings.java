package io.tidemark.index.attribute;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.FixedBitSet;

/** The rows of a head for each value of one field and type. Not thread-safe. */
public final class HeadFieldPostings {
    /** A value's further rows are in a bitmap. */
    private static final int MAX_LIST_LENGTH = 64;

    private final byte[] termPrefix;
    private final BytesRefHash values = new BytesRefHash();
    /** For each value, the start of its list in {@link #postings}, and the number of postings in that list. */
    private int[] lists = {};
    /** Linked lists, as pairs of row and next index. */
    private int[] postings = {};

    private int postingsEnd;
    private final Map<Integer, FixedBitSet> bitmapsByValue = new HashMap<>();
    private int rowCount;

    public HeadFieldPostings(byte[] termPrefix) {
        this.termPrefix = termPrefix;
    }

    public void indexRows(IntFunction<byte[]> rowTerms, int endRow) {
        for (; rowCount < endRow; rowCount++) {
            byte[] terms = rowTerms.apply(rowCount);
            for (int start = AttributeTerms.findTerm(terms, 0, termPrefix); start >= 0; ) {
                int end = AttributeTerms.findTermEnd(terms, start);
                int result = values.add(sliceValue(terms, start + 1, end));
                addPosting(result < 0 ? -result - 1 : result);
                start = AttributeTerms.findTerm(terms, end, termPrefix);
            }
        }
    }

    private BytesRef sliceValue(byte[] bytes, int termStart, int termEnd) {
        return new BytesRef(bytes, termStart + termPrefix.length, termEnd - termStart - termPrefix.length);
    }

    private void addPosting(int value) {
        lists = ArrayUtil.grow(lists, 2 * value + 2);
        if (lists[2 * value + 1] == MAX_LIST_LENGTH) {
            FixedBitSet bitmap = FixedBitSet.ensureCapacity(
                    bitmapsByValue.computeIfAbsent(value, _ -> new FixedBitSet(0)), rowCount + 1);
            bitmapsByValue.put(value, bitmap);
            bitmap.set(rowCount);
            return;
        }
        postings = ArrayUtil.grow(postings, postingsEnd + 2);
        postings[postingsEnd] = rowCount;
        postings[postingsEnd + 1] = lists[2 * value];
        lists[2 * value] = postingsEnd;
        lists[2 * value + 1]++;
        postingsEnd += 2;
    }

    /** {@code bits} covers every indexed row. */
    public void addMatches(byte[] key, FixedBitSet bits) {
        int value = values.find(new BytesRef(key));
        if (value < 0) {
            return;
        }
        for (int index = lists[2 * value], remaining = lists[2 * value + 1]; remaining > 0; remaining--) {
            bits.set(postings[index]);
            index = postings[index + 1];
        }
        FixedBitSet bitmap = bitmapsByValue.get(value);
        if (bitmap != null) {
            FixedBitSet.orRange(bitmap, 0, bits, 0, Math.min(bitmap.length(), bits.length()));
        }
    }
}
