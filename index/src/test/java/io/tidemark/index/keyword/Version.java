package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Filter;

/** One document version with the integer attribute "bucket". {@code endTs} is Long.MAX_VALUE if it never ends. */
record Version(long collectionId, ByteString id, String text, int bucket, long commitTs, long endTs) {
    boolean isVisible(long snapshotTs) {
        return commitTs <= snapshotTs && snapshotTs < endTs;
    }

    boolean matchesFilter(Filter filter) {
        return bucket >= filter.getRange().getMinimum()
                && bucket <= filter.getRange().getMaximum();
    }

    static Filter createFilter(int minimumBucket, int maximumBucket) {
        return Filter.newBuilder()
                .setRange(Filter.Range.newBuilder()
                        .setField("bucket")
                        .setMinimum(minimumBucket)
                        .setMaximum(maximumBucket))
                .build();
    }
}
