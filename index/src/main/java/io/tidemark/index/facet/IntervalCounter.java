package io.tidemark.index.facet;

import io.tidemark.api.FacetLimits;
import io.tidemark.api.IntervalBounds;
import io.tidemark.api.proto.Facet;
import io.tidemark.api.proto.Value;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.FieldColumn;
import io.tidemark.index.attribute.FieldIndex;
import io.tidemark.index.attribute.KeyDictionary;
import io.tidemark.index.filter.AttributeIndex;
import io.tidemark.index.spi.RowSet;
import io.tidemark.index.work.WorkMeter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows that have a number in each interval of one field. Interval {@code n} starts at {@code n * width}, in decimal
 * arithmetic, so that 0.3 starts an interval of width 0.1. Not thread-safe.
 */
final class IntervalCounter implements RowCounter {
    // A float64 quotient of at most this size, and at least this far from an integer, has the floor of the exact one.
    private static final double MAX_FAST_QUOTIENT = 1e9;
    private static final double MIN_FAST_DISTANCE = 1e-5;
    private static final int EXACT_DIVISION_WORK = 1_000;
    private static final int CACHE_SIZE = 1 << 10;

    private final String field;
    private final byte[] integerPrefix;
    private final byte[] decimalPrefix;
    private final BigDecimal width;
    private final double approximateWidth;

    /** 0 if the width is a decimal. */
    private final long integerWidth;

    private final Map<BigDecimal, Interval> intervalsByStart = new TreeMap<>();

    // A direct-mapped cache of intervalsByStart, by the number of the interval.
    private final long[] cachedNumbers = new long[CACHE_SIZE];
    private final @Nullable Interval[] cachedIntervals = new Interval[CACHE_SIZE];

    /** Grows with each row whose values are counted one at a time. */
    private long rowSequence;

    private static final class Interval {
        long rowCount;
        long lastRowSequence;
    }

    IntervalCounter(String field, Value interval) {
        this.field = field;
        integerPrefix = AttributeTerms.encodePrefix(field, AttributeTerms.INTEGER);
        decimalPrefix = AttributeTerms.encodePrefix(field, AttributeTerms.DECIMAL);
        integerWidth = interval.getIntegerValue();
        width = integerWidth > 0 ? BigDecimal.valueOf(integerWidth) : BigDecimal.valueOf(interval.getDecimalValue());
        approximateWidth = width.doubleValue();
    }

    @Override
    public void countRows(RowSet rowSet) {
        countKeys(rowSet, integerPrefix, this::findIntegerInterval);
        countKeys(rowSet, decimalPrefix, key -> findDecimalInterval(NumericUtils.sortableLongToDouble(key)));
    }

    private void countKeys(RowSet rowSet, byte[] prefix, LongFunction<Interval> toInterval) {
        AttributeIndex index = rowSet.rows().getAttributeIndex();
        if (index == null) {
            RowSet.visitBits(rowSet.bits(), bit -> {
                rowSequence++;
                byte[] terms = rowSet.rows().getAttributeTerms(rowSet.getSourceRow(bit));
                for (int start = AttributeTerms.findTerm(terms, 0, prefix);
                        start >= 0;
                        start = AttributeTerms.findNextTerm(terms, start, prefix)) {
                    countOnce(toInterval.apply(AttributeTerms.readNumberKey(terms, start)));
                }
                return true;
            });
            return;
        }
        FieldIndex fieldIndex = index.findField(prefix);
        if (fieldIndex != null && fieldIndex.dictionary() instanceof KeyDictionary.Integers keys) {
            countColumn(
                    fieldIndex,
                    rowSet,
                    ordinal -> toInterval.apply(keys.values().getLong(ordinal)));
        }
    }

    private void countColumn(FieldIndex fieldIndex, RowSet rowSet, IntFunction<Interval> toInterval) {
        FieldColumn column = fieldIndex.column();
        if (!column.shape.isMultiValued()) {
            OrdinalCounter.countOrdinals(
                    fieldIndex, rowSet, (ordinal, rowCount) -> toInterval.apply(ordinal).rowCount += rowCount);
            return;
        }
        RowSet.visitBits(rowSet.bits(), bit -> {
            int slot = column.findSlot(rowSet.getSourceRow(bit));
            if (slot >= 0) {
                rowSequence++;
                for (long index = column.getValueStart(slot), end = column.getValueStart(slot + 1);
                        index < end;
                        index++) {
                    countOnce(toInterval.apply(column.ordinals.getInt(index)));
                }
            }
            return true;
        });
    }

    /** An array can have several elements in one interval. */
    private void countOnce(Interval interval) {
        if (interval.lastRowSequence != rowSequence) {
            interval.lastRowSequence = rowSequence;
            interval.rowCount++;
        }
    }

    private Interval findIntegerInterval(long value) {
        return integerWidth > 0
                ? findByNumber(Math.floorDiv(value, integerWidth))
                : findByValue(BigDecimal.valueOf(value));
    }

    private Interval findDecimalInterval(double value) {
        double quotient = value / approximateWidth;
        return Math.abs(quotient) <= MAX_FAST_QUOTIENT && Math.abs(quotient - Math.rint(quotient)) >= MIN_FAST_DISTANCE
                ? findByNumber((long) Math.floor(quotient))
                : findByValue(BigDecimal.valueOf(value));
    }

    private Interval findByValue(BigDecimal value) {
        return findByExactNumber(value.divide(width, 0, RoundingMode.FLOOR));
    }

    private Interval findByNumber(long number) {
        int slot = (int) number & (CACHE_SIZE - 1);
        Interval interval = cachedIntervals[slot];
        if (interval == null || cachedNumbers[slot] != number) {
            interval = findByExactNumber(BigDecimal.valueOf(number));
            cachedIntervals[slot] = interval;
            cachedNumbers[slot] = number;
        }
        return interval;
    }

    private Interval findByExactNumber(BigDecimal number) {
        WorkMeter.recordWork(EXACT_DIVISION_WORK);
        Interval interval = intervalsByStart.computeIfAbsent(number.multiply(width), _ -> new Interval());
        FacetLimits.checkIntervals(field, intervalsByStart.size());
        return interval;
    }

    @Override
    public Facet toFacet(Runnable deadlineCheck) {
        Facet.Builder facet = Facet.newBuilder().setField(field);
        intervalsByStart.forEach((start, interval) ->
                facet.addValues(IntervalBounds.encodeBound(start)).addCounts(interval.rowCount));
        return facet.build();
    }
}
