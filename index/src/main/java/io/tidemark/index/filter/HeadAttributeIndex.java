package io.tidemark.index.filter;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates filters on a head. A field is indexed when a filter first names it, and each query adds the rows that were
 * appended since, so writes pay nothing. Thread-safe.
 */
public final class HeadAttributeIndex {
    /** Bounds the heap that filters can take in one head. */
    private static final int MAX_FIELD_COUNT = 32;

    private final IntFunction<byte[]> rowTerms;
    private final Map<BytesRef, HeadPostings> postingsByPrefix = new HashMap<>();
    private final Map<String, HeadIntegers> integersByField = new HashMap<>();
    private int rowCount;

    /** @param rowTerms returns a row's {@link AttributeTerms#encodeTerms encoded terms} */
    public HeadAttributeIndex(IntFunction<byte[]> rowTerms) {
        this.rowTerms = rowTerms;
    }

    /** Returns the matches among at least the first {@code minRowCount} rows, or null if there are too many fields. */
    public synchronized @Nullable FixedBitSet findMatches(Condition condition, int minRowCount) {
        rowCount = Math.max(rowCount, minRowCount);
        FixedBitSet bits = new FixedBitSet(rowCount);
        return addMatches(condition, bits) ? bits : null;
    }

    private boolean addMatches(Condition condition, FixedBitSet bits) {
        return switch (condition) {
            case Condition.AnyTerm anyTerm -> addTermMatches(anyTerm.values(), bits);
            case Condition.IntegerRange range -> addRangeMatches(range, bits);
            case Condition.Or or -> or.children().stream().allMatch(child -> addMatches(child, bits));
            case Condition.And and -> addIntersection(and.children(), /* isNegated= */ false, bits);
            case Condition.Not not -> addIntersection(List.of(not.child()), /* isNegated= */ true, bits);
        };
    }

    private boolean addIntersection(List<Condition> children, boolean isNegated, FixedBitSet bits) {
        FixedBitSet intersection = new FixedBitSet(rowCount);
        intersection.set(0, rowCount);
        for (Condition child : children) {
            FixedBitSet matches = new FixedBitSet(rowCount);
            if (!addMatches(child, matches)) {
                return false;
            }
            intersection.and(matches);
        }
        if (isNegated) {
            intersection.flip(0, rowCount);
        }
        bits.or(intersection);
        return true;
    }

    private boolean addTermMatches(byte[][] terms, FixedBitSet bits) {
        for (byte[] term : terms) {
            BytesRef prefix = new BytesRef(term, 0, AttributeTerms.getPrefixLength(new BytesRef(term)));
            HeadPostings postings = postingsByPrefix.get(prefix);
            if (postings == null) {
                if (postingsByPrefix.size() == MAX_FIELD_COUNT) {
                    return false;
                }
                postings = new HeadPostings(Arrays.copyOf(term, prefix.length));
                postingsByPrefix.put(prefix, postings);
            }
            postings.indexRows(rowTerms, rowCount);
            postings.addMatches(term, bits);
        }
        return true;
    }

    private boolean addRangeMatches(Condition.IntegerRange range, FixedBitSet bits) {
        if (integersByField.size() == MAX_FIELD_COUNT && !integersByField.containsKey(range.field())) {
            return false;
        }
        HeadIntegers integers =
                integersByField.computeIfAbsent(range.field(), _ -> new HeadIntegers(range.termPrefix()));
        integers.indexRows(rowTerms, rowCount);
        integers.addMatches(range.minimum(), range.maximum(), bits);
        return true;
    }
}
