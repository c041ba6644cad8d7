package io.tidemark.index.filter;

import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Value;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.KeyDictionary;
import io.tidemark.index.work.WorkMeter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.lucene.util.BytesRef;

/** A filter compiled to {@link AttributeTerms}. */
public sealed interface Condition {
    /** Tests the result of {@link AttributeTerms#encodeTerms}. */
    boolean matchesTerms(byte[] terms);

    static Condition compileFilter(Filter filter) {
        return switch (filter.getKindCase()) {
            case IN -> compileIn(filter.getIn().getField(), filter.getIn().getValuesList());
            case RANGE -> compileRange(filter.getRange());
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
        for (byte type = AttributeTerms.STRING; type <= AttributeTerms.BOOLEAN; type++) {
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
        return range.getMinimum() > range.getMaximum()
                ? new Or(List.of())
                : new IntegerRange(
                        AttributeTerms.encodePrefix(range.getField(), AttributeTerms.INTEGER),
                        range.getMinimum(),
                        range.getMaximum());
    }

    /** Matches a row with a term of {@code prefix} and one of the distinct, ascending {@code keys}, of which there is at least one. */
    @SuppressWarnings("ArrayRecordComponent")
    record AnyKey(byte[] prefix, byte[][] keys, int[] hashes) implements Condition {
        @Override
        public boolean matchesTerms(byte[] terms) {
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

    /** The bounds are inclusive. {@code prefix} starts the field's integer terms. */
    @SuppressWarnings("ArrayRecordComponent")
    record IntegerRange(byte[] prefix, long minimum, long maximum) implements Condition {
        @Override
        public boolean matchesTerms(byte[] terms) {
            OptionalLong value = AttributeTerms.findInteger(terms, prefix);
            return value.isPresent() && value.getAsLong() >= minimum && value.getAsLong() <= maximum;
        }
    }

    record And(List<Condition> children) implements Condition {
        @Override
        public boolean matchesTerms(byte[] terms) {
            for (Condition child : children) {
                WorkMeter.recordWork(1L + terms.length);
                if (!child.matchesTerms(terms)) {
                    return false;
                }
            }
            return true;
        }
    }

    record Or(List<Condition> children) implements Condition {
        @Override
        public boolean matchesTerms(byte[] terms) {
            for (Condition child : children) {
                WorkMeter.recordWork(1L + terms.length);
                if (child.matchesTerms(terms)) {
                    return true;
                }
            }
            return false;
        }
    }

    record Not(Condition child) implements Condition {
        @Override
        public boolean matchesTerms(byte[] terms) {
            return !child.matchesTerms(terms);
        }
    }
}
