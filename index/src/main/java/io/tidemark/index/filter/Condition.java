package io.tidemark.index.filter;

import com.google.protobuf.ByteString;
import io.tidemark.api.StringRange;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Value;
import io.tidemark.index.attribute.AttributeIterator;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.KeyDictionary;
import io.tidemark.index.work.WorkMeter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;

/** A filter compiled to {@link AttributeTerms}. */
public sealed interface Condition {
    /** Tests the row's {@link AttributeTerms#encodeTerms terms}, and reads its stored attributes only if those do not decide. */
    boolean matchesRow(byte[] terms, IntFunction<ByteString> rowAttributes, int row);

    static Condition compileFilter(Filter filter) {
        return switch (filter.getKindCase()) {
            case IN -> compileIn(filter.getIn().getField(), filter.getIn().getValuesList());
            case RANGE -> compileRange(filter.getRange());
            case STRING_RANGE -> compileStringRange(filter.getStringRange());
            case EXISTS -> compileExists(filter.getExists());
            case AND -> new And(compileChildren(filter.getAnd()));
            case OR -> compileOr(filter.getOr());
            case NOT -> new Not(compileFilter(filter.getNot()));
            case KIND_NOT_SET -> new And(List.of());
        };
    }

    private static List<Condition> compileChildren(Filter.Children children) {
        return children.getFiltersList().stream().map(Condition::compileFilter).toList();
    }

    /** Joins the {@code in} lists of each field, so that a candidate is tested once for all of them. */
    private static Condition compileOr(Filter.Children filters) {
        List<Condition> children = new ArrayList<>();
        Map<String, List<Value>> valuesByField = new TreeMap<>();
        for (Filter child : filters.getFiltersList()) {
            if (child.hasIn()) {
                valuesByField
                        .computeIfAbsent(child.getIn().getField(), _ -> new ArrayList<>())
                        .addAll(child.getIn().getValuesList());
            } else {
                children.add(compileFilter(child));
            }
        }
        valuesByField.forEach((field, values) -> children.add(compileIn(field, values)));
        return new Or(children);
    }

    private static Condition compileIn(String field, List<Value> values) {
        List<Condition> children = new ArrayList<>();
        for (byte type = AttributeTerms.STRING; type <= AttributeTerms.DECIMAL; type++) {
            Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
            for (Value value : values) {
                if (AttributeTerms.getScalarType(value) == type) {
                    keys.add(AttributeTerms.encodeKey(value));
                }
            }
            if (!keys.isEmpty()) {
                byte[][] sortedKeys = keys.toArray(byte[][]::new);
                int[] hashes = new int[sortedKeys.length];
                Arrays.setAll(hashes, i -> KeyDictionary.hashKey(new BytesRef(sortedKeys[i])));
                children.add(new AnyKey(AttributeTerms.encodePrefix(field, type), sortedKeys, hashes));
            }
        }
        return children.size() == 1 ? children.getFirst() : new Or(children);
    }

    private static Condition compileRange(Filter.Range range) {
        return new AnyNumber(
                new KeyRange(
                        AttributeTerms.encodePrefix(range.getField(), AttributeTerms.INTEGER),
                        range.getMinimum(),
                        range.getMaximum()),
                new KeyRange(
                        AttributeTerms.encodePrefix(range.getField(), AttributeTerms.DECIMAL),
                        NumericUtils.doubleToSortableLong(range.getDecimalMinimum()),
                        NumericUtils.doubleToSortableLong(range.getDecimalMaximum())));
    }

    private static Condition compileStringRange(Filter.StringRange range) {
        return new AnyString(
                range.getFieldBytes(),
                AttributeTerms.encodePrefix(range.getField(), AttributeTerms.STRING),
                new StringRange(range.getStart(), range.getEnd()));
    }

    private static Condition compileExists(String field) {
        byte[] prefix = AttributeTerms.encodePrefix(field, AttributeTerms.STRING);
        return new Exists(Arrays.copyOf(prefix, prefix.length - 1));
    }

    /** Matches a row with a term of {@code prefix} and one of the distinct, ascending {@code keys}, of which there is at least one. */
    @SuppressWarnings("ArrayRecordComponent")
    record AnyKey(byte[] prefix, byte[][] keys, int[] hashes) implements Condition {
        @Override
        public boolean matchesRow(byte[] terms, IntFunction<ByteString> rowAttributes, int row) {
            for (int start = AttributeTerms.findTerm(terms, 0, prefix); start >= 0; ) {
                int end = AttributeTerms.findTermEnd(terms, start);
                if (containsKey(terms, start + 1 + prefix.length, end)) {
                    return true;
                }
                start = AttributeTerms.findTerm(terms, end, prefix);
            }
            return false;
        }

        private boolean containsKey(byte[] terms, int start, int end) {
            int low = 0;
            int high = keys.length;
            while (low < high) {
                int middle = (low + high) >>> 1;
                int order = Arrays.compareUnsigned(terms, start, end, keys[middle], 0, keys[middle].length);
                if (order == 0) {
                    return true;
                } else if (order < 0) {
                    high = middle;
                } else {
                    low = middle + 1;
                }
            }
            return false;
        }
    }

    /** Inclusive bounds for the keys of the integer or decimal terms that start with {@code prefix}. */
    @SuppressWarnings("ArrayRecordComponent")
    record KeyRange(byte[] prefix, long minimum, long maximum) {
        boolean matchesTerms(byte[] terms) {
            for (int start = AttributeTerms.findTerm(terms, 0, prefix);
                    start >= 0;
                    start = AttributeTerms.findNextTerm(terms, start, prefix)) {
                long key = AttributeTerms.readNumberKey(terms, start);
                if (key >= minimum && key <= maximum) {
                    return true;
                }
            }
            return false;
        }
    }

    /** Matches a row with a number in a range. */
    record AnyNumber(KeyRange integers, KeyRange decimals) implements Condition {
        @Override
        public boolean matchesRow(byte[] terms, IntFunction<ByteString> rowAttributes, int row) {
            return matchesTerms(terms);
        }

        boolean matchesTerms(byte[] terms) {
            return integers.matchesTerms(terms) || decimals.matchesTerms(terms);
        }
    }

    /** Matches a row with a string in {@code range}. {@code prefix} starts the field's string terms. */
    @SuppressWarnings("ArrayRecordComponent")
    record AnyString(ByteString field, byte[] prefix, StringRange range) implements Condition {
        @Override
        public boolean matchesRow(byte[] terms, IntFunction<ByteString> rowAttributes, int row) {
            for (int start = AttributeTerms.findTerm(terms, 0, prefix);
                    start >= 0;
                    start = AttributeTerms.findNextTerm(terms, start, prefix)) {
                int keyStart = start + 1 + prefix.length;
                ByteString key =
                        ByteString.copyFrom(terms, keyStart, AttributeTerms.findTermEnd(terms, start) - keyStart);
                if (isUndecided(key, range.start()) || isUndecided(key, range.end())) {
                    return matchesAttributes(rowAttributes.apply(row));
                }
                if (range.contains(key)) {
                    return true;
                }
            }
            return false;
        }

        /** The key of a long string has only its start, which does not order it against a long bound with the same start. */
        private static boolean isUndecided(ByteString key, ByteString bound) {
            return Math.min(key.size(), bound.size()) > AttributeTerms.MAX_STRING_BYTES
                    && key.startsWith(bound.substring(0, AttributeTerms.MAX_STRING_BYTES));
        }

        boolean matchesAttributes(ByteString serialized) {
            WorkMeter.recordWork(serialized.size());
            AttributeIterator attributes = new AttributeIterator(serialized);
            if (!attributes.advanceToName(field)) {
                return false;
            }
            Value value = attributes.decodeValue();
            return value.hasStringValue()
                    ? range.contains(value.getStringValueBytes())
                    : value.getStringList().getValuesList().asByteStringList().stream()
                            .anyMatch(range::contains);
        }
    }

    /** Matches a row with a term of any type. {@code fieldPrefix} is a term prefix without its type. */
    @SuppressWarnings("ArrayRecordComponent")
    record Exists(byte[] fieldPrefix) implements Condition {
        @Override
        public boolean matchesRow(byte[] terms, IntFunction<ByteString> rowAttributes, int row) {
            return AttributeTerms.findTerm(terms, 0, fieldPrefix) >= 0;
        }
    }

    record And(List<Condition> children) implements Condition {
        @Override
        public boolean matchesRow(byte[] terms, IntFunction<ByteString> rowAttributes, int row) {
            for (Condition child : children) {
                WorkMeter.recordWork(1L + terms.length);
                if (!child.matchesRow(terms, rowAttributes, row)) {
                    return false;
                }
            }
            return true;
        }
    }

    record Or(List<Condition> children) implements Condition {
        @Override
        public boolean matchesRow(byte[] terms, IntFunction<ByteString> rowAttributes, int row) {
            for (Condition child : children) {
                WorkMeter.recordWork(1L + terms.length);
                if (child.matchesRow(terms, rowAttributes, row)) {
                    return true;
                }
            }
            return false;
        }
    }

    record Not(Condition child) implements Condition {
        @Override
        public boolean matchesRow(byte[] terms, IntFunction<ByteString> rowAttributes, int row) {
            return !child.matchesRow(terms, rowAttributes, row);
        }
    }
}
