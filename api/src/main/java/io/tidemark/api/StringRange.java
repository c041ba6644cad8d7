package io.tidemark.api;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Filter;
import java.util.Comparator;

/** The strings in [start, end), by UTF-8 bytes. */
public record StringRange(ByteString start, ByteString end) {
    /** UTF-8 has no byte 0xFF. */
    public static final StringRange ALL = new StringRange(ByteString.EMPTY, ByteString.copyFrom(new byte[] {-1}));

    private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);
    private static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

    /** Returns the part of this range above {@code bound}, or below it if {@code isLower} is false. */
    public StringRange addBound(ByteString bound, boolean isLower, boolean isInclusive) {
        // Appending a zero byte gives the next string.
        ByteString limit = isLower == isInclusive ? bound : bound.concat(ZERO_BYTE);
        return isLower
                ? new StringRange(ORDER.compare(limit, start) > 0 ? limit : start, end)
                : new StringRange(start, ORDER.compare(limit, end) < 0 ? limit : end);
    }

    public boolean contains(ByteString string) {
        return ORDER.compare(string, start) >= 0 && ORDER.compare(string, end) < 0;
    }

    public Filter toFilter(String field) {
        return Filter.newBuilder()
                .setStringRange(Filter.StringRange.newBuilder()
                        .setField(field)
                        .setStart(start)
                        .setEnd(end))
                .build();
    }
}
