package io.tidemark.api;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Value;
import java.util.Comparator;

/**
 * The value by which a sort orders one hit. Readers and brokers share its total order, so sorted lists merge in any grouping.
 *
 * @param number an integer, or 0 for false and 1 for true
 * @param string UTF-8, truncated to one byte more than {@link #MAX_COMMON_PREFIX_BYTES}
 */
public record SortKey(Type type, long number, ByteString string) {
    /** Strings with a longer common prefix cannot be ordered. This bounds a reader's response and a cursor. */
    public static final int MAX_COMMON_PREFIX_BYTES = 4_096;

    public static final SortKey MISSING = new SortKey(Type.MISSING, 0, ByteString.EMPTY);

    /** Types have this order in both directions, so a stray string never precedes the newest timestamp. */
    public enum Type {
        INTEGER,
        STRING,
        BOOLEAN,
        MISSING
    }

    public static SortKey ofInteger(long value) {
        return new SortKey(Type.INTEGER, value, ByteString.EMPTY);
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
        return switch (after.getSortKeyCase()) {
            case SORT_VALUE -> ofInteger(after.getSortValue());
            case SORT_STRING -> ofString(after.getSortString());
            case SORT_BOOLEAN -> ofBoolean(after.getSortBoolean());
            case SORTKEY_NOT_SET -> MISSING;
        };
    }

    public static Comparator<SortKey> getOrder(boolean isAscending) {
        return (left, right) -> {
            if (left.type != right.type) {
                return left.type.compareTo(right.type);
            }
            int order = left.type == Type.STRING
                    ? ByteString.unsignedLexicographicalComparator().compare(left.string, right.string)
                    : Long.compare(left.number, right.number);
            return isAscending ? order : -order;
        };
    }

    /** Returns true if two different values can have this key. */
    public boolean isTruncated() {
        return string.size() > MAX_COMMON_PREFIX_BYTES;
    }

    /** Keys must be appended in their order. */
    public void appendTo(Hits.Builder hits) {
        switch (type) {
            case INTEGER -> hits.addSortValues(number);
            case STRING -> hits.addSortStrings(string);
            case BOOLEAN -> hits.addSortBooleans(number != 0);
            case MISSING -> {}
        }
    }

    public void copyTo(SearchAfter.Builder after) {
        switch (type) {
            case INTEGER -> after.setSortValue(number);
            case STRING -> after.setSortString(string);
            case BOOLEAN -> after.setSortBoolean(number != 0);
            case MISSING -> {}
        }
    }
}
