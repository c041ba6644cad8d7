package io.tidemark.index.spi;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Filter;

/** A row of {@link FakeRows}: a document version with one integer attribute, visible in [commitTs, endTs). */
public interface RowVersion {
    String ATTRIBUTE_NAME = "bucket";

    long collectionId();

    ByteString id();

    int attribute();

    long commitTs();

    /** Long.MAX_VALUE if the version never ends. */
    long endTs();

    default boolean isVisible(long snapshotTs) {
        return commitTs() <= snapshotTs && snapshotTs < endTs();
    }

    /** Supports only range filters. */
    default boolean matchesFilter(Filter filter) {
        return attribute() >= filter.getRange().getMinimum()
                && attribute() <= filter.getRange().getMaximum();
    }

    static Filter createRangeFilter(int minimum, int maximum) {
        return Filter.newBuilder()
                .setRange(Filter.Range.newBuilder()
                        .setField(ATTRIBUTE_NAME)
                        .setMinimum(minimum)
                        .setMaximum(maximum))
                .build();
    }
}
