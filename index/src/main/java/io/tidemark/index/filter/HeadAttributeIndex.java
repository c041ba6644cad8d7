package io.tidemark.index.filter;

import com.google.protobuf.ByteString;
import io.tidemark.index.attribute.HeadFieldPostings;
import io.tidemark.index.work.WorkMeter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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
    private final IntFunction<ByteString> rowAttributes;
    private final Map<BytesRef, HeadFieldRows> rowsByField = new HashMap<>();
    private final Map<BytesRef, HeadFieldPostings> postingsByPrefix = new HashMap<>();
    private final Map<BytesRef, HeadIntegers> integersByPrefix = new HashMap<>();
    private int rowCount;

    /** @param rowTerms returns a row's {@link AttributeTerms#encodeTerms encoded terms} */
    public HeadAttributeIndex(IntFunction<byte[]> rowTerms, IntFunction<ByteString> rowAttributes) {
        this.rowAttributes = rowAttributes;
        this.rowTerms = rowTerms;
    }

    /** Returns the matches among at least the first {@code minRowCount} rows, or null if there are too many fields. */
    public synchronized @Nullable FixedBitSet findMatches(Condition condition, int minRowCount) {
        rowCount = Math.max(rowCount, minRowCount);
        FixedBitSet bits = new FixedBitSet(rowCount);
        return addMatches(condition, bits) ? bits : null;
    }

    private boolean addMatches(Condition condition, FixedBitSet bits) {
        WorkMeter.recordWork(rowCount);
        return switch (condition) {
            case Condition.AnyKey anyKey -> addKeyMatches(anyKey, bits);
            case Condition.Exists exists -> addFieldRows(exists, bits);
            case Condition.AnyString strings -> addStringMatches(strings, bits);
            case Condition.AnyNumber range -> addRangeMatches(range, bits);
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

    /** Returns null if the field is new and {@code fields} is full. */
    private static <T> @Nullable T findField(Map<BytesRef, T> fields, byte[] prefix, Function<byte[], T> factory) {
        BytesRef key = new BytesRef(prefix);
        return fields.size() == MAX_FIELD_COUNT
                ? fields.get(key)
                : fields.computeIfAbsent(key, _ -> factory.apply(prefix));
    }

    private boolean addKeyMatches(Condition.AnyKey condition, FixedBitSet bits) {
        HeadFieldPostings postings = findField(postingsByPrefix, condition.prefix(), HeadFieldPostings::new);
        if (postings == null) {
            return false;
        }
        postings.indexRows(rowTerms, rowCount);
        for (byte[] key : condition.keys()) {
            postings.addMatches(key, bits);
        }
        return true;
    }

    private boolean addFieldRows(Condition.Exists condition, FixedBitSet bits) {
        HeadFieldRows rows = findField(rowsByField, condition.fieldPrefix(), HeadFieldRows::new);
        if (rows == null) {
            return false;
        }
        rows.addMatches(rowTerms, bits);
        return true;
    }

    private boolean addStringMatches(Condition.AnyString condition, FixedBitSet bits) {
        for (int row = 0; row < rowCount; row++) {
            byte[] terms = rowTerms.apply(row);
            WorkMeter.recordWork(terms.length);
            if (condition.matchesRow(terms, rowAttributes, row)) {
                bits.set(row);
            }
        }
        return true;
    }

    private boolean addRangeMatches(Condition.AnyNumber range, FixedBitSet bits) {
        HeadIntegers integers = findField(integersByPrefix, range.integers().prefix(), HeadIntegers::new);
        if (integers == null) {
            return false;
        }
        integers.indexRows(rowTerms, rowCount);
        integers.addMatches(range, rowTerms, bits);
        return true;
    }
}
