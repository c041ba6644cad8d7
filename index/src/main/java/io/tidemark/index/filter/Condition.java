package io.tidemark.index.filter;

import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Value;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/** A filter compiled to {@link AttributeTerms}. */
public sealed interface Condition {
    /** Tests the result of {@link AttributeTerms#encodeTerms}. */
    boolean matchesTerms(byte[] terms);

    static Condition compileFilter(Filter filter) {
        return switch (filter.getKindCase()) {
            case IN -> compileIn(filter.getIn());
            case RANGE -> compileRange(filter.getRange());
            case AND -> new And(compileChildren(filter.getAnd()));
            case OR -> new Or(compileChildren(filter.getOr()));
            case NOT -> new Not(compileFilter(filter.getNot()));
            case KIND_NOT_SET -> new And(List.of());
        };
    }

    private static List<Condition> compileChildren(Filter.Children children) {
        return children.getFiltersList().stream().map(Condition::compileFilter).toList();
    }

    private static Condition compileIn(Filter.In in) {
        byte[][] terms = new byte[in.getValuesCount()][];
        int count = 0;
        for (Value value : in.getValuesList()) {
            if (AttributeTerms.isScalar(value)) {
                terms[count++] = AttributeTerms.encodeTerm(in.getField(), value);
            }
        }
        Arrays.sort(terms, 0, count, Arrays::compareUnsigned);
        return new AnyTerm(Arrays.copyOf(terms, count));
    }

    private static Condition compileRange(Filter.Range range) {
        return range.getMinimum() > range.getMaximum()
                ? new Or(List.of())
                : new IntegerRange(
                        range.getField(),
                        IntegerField.encodePrefix(range.getField()),
                        range.getMinimum(),
                        range.getMaximum());
    }

    /** Matches a row with any of the ascending {@code values}, which are terms. */
    @SuppressWarnings("ArrayRecordComponent")
    record AnyTerm(byte[][] values) implements Condition {
        @Override
        public boolean matchesTerms(byte[] terms) {
            for (int start = 0; start < terms.length; ) {
                int end = AttributeTerms.findTermEnd(terms, start);
                if (containsTerm(terms, start + 1, end)) {
                    return true;
                }
                start = end;
            }
            return false;
        }

        private boolean containsTerm(byte[] terms, int start, int end) {
            int low = 0;
            int high = values.length;
            while (low < high) {
                int middle = (low + high) >>> 1;
                int order = Arrays.compareUnsigned(terms, start, end, values[middle], 0, values[middle].length);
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

    /** The bounds are inclusive. {@code termPrefix} starts the field's integer terms. */
    @SuppressWarnings("ArrayRecordComponent")
    record IntegerRange(String field, byte[] termPrefix, long minimum, long maximum) implements Condition {
        @Override
        public boolean matchesTerms(byte[] terms) {
            OptionalLong value = IntegerField.findValue(terms, termPrefix);
            return value.isPresent() && value.getAsLong() >= minimum && value.getAsLong() <= maximum;
        }
    }

    record And(List<Condition> children) implements Condition {
        @Override
        public boolean matchesTerms(byte[] terms) {
            for (Condition child : children) {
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
