package io.tidemark.api;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Sort;
import io.tidemark.api.proto.Value;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The value by which a sort orders one hit. Readers and brokers share its total order, so sorted lists merge in any grouping.
 *
 * @param number an integer, a decimal cast to one, or 0 for false and 1 for true
 * @param decimal 0 unless the value is a {@link Numbers normalized} decimal
 * @param string UTF-8, truncated to one byte more than {@link #MAX_COMMON_PREFIX_BYTES}
 * @param next the key for {@code Sort.next}; null if all further keys are missing, or if this one is truncated
 */
public record SortKey(
        Type type,
        long number,
        double decimal,
        ByteString string,
        @Nullable SortKey next) {
    /** Strings with a longer common prefix cannot be ordered. This bounds a reader's response and a cursor. */
    public static final int MAX_COMMON_PREFIX_BYTES = 4_096;

    public static final SortKey MISSING = new SortKey(Type.MISSING, 0, ByteString.EMPTY);

    /** Types have this order in both directions, so a stray string never precedes the newest timestamp. */
    public enum Type {
        NUMBER,
        STRING,
        BOOLEAN,
        MISSING
    }

    private SortKey(Type type, long number, ByteString string) {
        this(type, number, 0, string, null);
    }

    public static SortKey ofInteger(long value) {
        return new SortKey(Type.NUMBER, value, ByteString.EMPTY);
    }

    public static SortKey ofDecimal(double value) {
        return new SortKey(Type.NUMBER, (long) value, Numbers.isInteger(value) ? 0 : value, ByteString.EMPTY, null);
    }

    public static SortKey ofBoolean(boolean value) {
        return new SortKey(Type.BOOLEAN, value ? 1 : 0, ByteString.EMPTY);
    }

    public static SortKey ofString(ByteString utf8) {
        // A substring would retain the whole value.
        return new SortKey(
                Type.STRING,
                0,
                utf8.size() <= MAX_COMMON_PREFIX_BYTES
                        ? utf8
                        : ByteString.copyFrom(utf8.asReadOnlyByteBuffer(), MAX_COMMON_PREFIX_BYTES + 1));
    }

    /** An array has the key of its element that sorts first. */
    public static SortKey fromValue(Value value, boolean isAscending) {
        return switch (value.getKindCase()) {
            case INTEGER_VALUE -> ofInteger(value.getIntegerValue());
            case DECIMAL_VALUE -> ofDecimal(value.getDecimalValue());
            case INTEGER_LIST ->
                value.getIntegerList().getValuesList().stream()
                        .map(SortKey::ofInteger)
                        .min(getOrder(isAscending))
                        .orElse(MISSING);
            case STRING_VALUE -> ofString(value.getStringValueBytes());
            case BOOLEAN_VALUE -> ofBoolean(value.getBooleanValue());
            case STRING_LIST ->
                value.getStringList().getValuesList().stream()
                        .map(element -> ofString(ByteString.copyFromUtf8(element)))
                        .min(getOrder(isAscending))
                        .orElse(MISSING);
            case KIND_NOT_SET -> MISSING;
        };
    }

    public static SortKey fromHits(Hits hits, int index) {
        SortKey key = readFirstKey(hits, index);
        return index < hits.getNextSortKeysCount() ? key.withNext(fromSearchAfter(hits.getNextSortKeys(index))) : key;
    }

    private static SortKey readFirstKey(Hits hits, int index) {
        if (index < hits.getSortDecimalsCount() && hits.getSortDecimals(index) != 0) {
            return ofDecimal(hits.getSortDecimals(index));
        }
        int stringIndex = index - hits.getSortValuesCount();
        int booleanIndex = stringIndex - hits.getSortStringsCount();
        if (stringIndex < 0) {
            return ofInteger(hits.getSortValues(index));
        }
        if (booleanIndex < 0) {
            return ofString(hits.getSortStrings(stringIndex));
        }
        return booleanIndex < hits.getSortBooleansCount() ? ofBoolean(hits.getSortBooleans(booleanIndex)) : MISSING;
    }

    public static SortKey fromSearchAfter(SearchAfter after) {
        SortKey key = switch (after.getSortKeyCase()) {
            case SORT_VALUE ->
                after.getSortDecimal() == 0 ? ofInteger(after.getSortValue()) : ofDecimal(after.getSortDecimal());
            case SORT_STRING -> ofString(after.getSortString());
            case SORT_BOOLEAN -> ofBoolean(after.getSortBoolean());
            case SORTKEY_NOT_SET -> MISSING;
        };
        return after.hasNextSortKey() ? key.withNext(fromSearchAfter(after.getNextSortKey())) : key;
    }

    /** A truncated key takes no further key, which would order hits whose values may differ. */
    public SortKey withNext(SortKey nextKey) {
        return isTruncated() || nextKey.equals(MISSING) ? this : new SortKey(type, number, decimal, string, nextKey);
    }

    /** Requires the type {@code NUMBER}. */
    public Value toNumber() {
        return decimal == 0 ? Numbers.wrapInteger(number) : Numbers.normalizeDecimal(decimal);
    }

    public SortKey withoutNext() {
        return new SortKey(type, number, decimal, string, null);
    }

    public SortKey getNextOrMissing() {
        return next == null ? MISSING : next;
    }

    /** Compares all keys of {@code sort}. */
    public static Comparator<SortKey> getOrder(Sort sort) {
        Comparator<SortKey> order = getOrder(sort.getIsAscending());
        return sort.hasNext() ? order.thenComparing(SortKey::getNextOrMissing, getOrder(sort.getNext())) : order;
    }

    /** Compares only the first key. */
    public static Comparator<SortKey> getOrder(boolean isAscending) {
        return (left, right) -> {
            if (left.type != right.type) {
                return left.type.compareTo(right.type);
            }
            int order = left.type == Type.STRING
                    ? ByteString.unsignedLexicographicalComparator().compare(left.string, right.string)
                    : Long.compare(left.number, right.number);
            if (order == 0 && left.decimal != right.decimal) {
                order = Double.compare(left.toDouble(), right.toDouble());
            }
            return isAscending ? order : -order;
        };
    }

    private double toDouble() {
        return decimal == 0 ? Numbers.approximateInteger(number) : decimal;
    }

    /** Returns true if two different values can have this key. */
    public boolean isTruncated() {
        return string.size() > MAX_COMMON_PREFIX_BYTES || (next != null && next.isTruncated());
    }

    /** Keys must be appended in their order, each after its hit's id. */
    public void appendTo(Hits.Builder hits) {
        if (decimal != 0) {
            while (hits.getSortDecimalsCount() < hits.getSortValuesCount()) {
                hits.addSortDecimals(0);
            }
            hits.addSortDecimals(decimal);
        }
        if (next != null) {
            while (hits.getNextSortKeysCount() < hits.getIdsCount() - 1) {
                hits.addNextSortKeys(SearchAfter.getDefaultInstance());
            }
            next.copyTo(hits.addNextSortKeysBuilder());
        }
        switch (type) {
            case NUMBER -> hits.addSortValues(number);
            case STRING -> hits.addSortStrings(string);
            case BOOLEAN -> hits.addSortBooleans(number != 0);
            case MISSING -> {}
        }
    }

    public void copyTo(SearchAfter.Builder after) {
        after.setSortDecimal(decimal);
        if (next != null) {
            next.copyTo(after.getNextSortKeyBuilder());
        }
        switch (type) {
            case NUMBER -> after.setSortValue(number);
            case STRING -> after.setSortString(string);
            case BOOLEAN -> after.setSortBoolean(number != 0);
            case MISSING -> {}
        }
    }
}
