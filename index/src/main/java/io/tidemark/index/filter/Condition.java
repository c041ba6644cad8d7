package io.tidemark.index.filter;

import io.tidemark.api.proto.Filter;
import java.util.Arrays;
import java.util.List;

/** A filter compiled to ranges of {@link AttributeTerms}. */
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
        byte[][] terms = in.getValuesList().stream()
                .filter(AttributeTerms::isScalar)
                .map(value -> AttributeTerms.encodeTerm(in.getField(), value))
                .sorted(Arrays::compareUnsigned)
                .toArray(byte[][]::new);
        return new TermRanges(terms, terms);
    }

    private static Condition compileRange(Filter.Range range) {
        if (range.getMinimum() > range.getMaximum()) {
            return new Or(List.of());
        }
        return new TermRanges(
                new byte[][] {AttributeTerms.encodeInteger(range.getField(), range.getMinimum())},
                new byte[][] {AttributeTerms.encodeInteger(range.getField(), range.getMaximum())});
    }

    /** Matches a row with a term in any of the ascending, inclusive ranges. Each stays within one field and type. */
    @SuppressWarnings("ArrayRecordComponent")
    record TermRanges(byte[][] minimums, byte[][] maximums) implements Condition {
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
            int high = minimums.length;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (Arrays.compareUnsigned(terms, start, end, minimums[middle], 0, minimums[middle].length) < 0) {
                    high = middle;
                } else if (Arrays.compareUnsigned(terms, start, end, maximums[middle], 0, maximums[middle].length)
                        > 0) {
                    low = middle + 1;
                } else {
                    return true;
                }
            }
            return false;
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
