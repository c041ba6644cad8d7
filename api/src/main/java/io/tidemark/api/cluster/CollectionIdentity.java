package io.tidemark.api.cluster;

import io.tidemark.api.proto.Collection;

/** The timestamps that a client sees of a collection. A reindex gives it another id, and keeps both of these. */
public final class CollectionIdentity {
    private CollectionIdentity() {}

    /** Returns when the collection took its name. Of the collections that cuts show under one name, each has a higher value. */
    public static long getIdentityTs(Collection collection) {
        return collection.getOriginalIdentityTs() != 0
                ? collection.getOriginalIdentityTs()
                : Math.max(collection.getCreatedTs(), collection.getPublishedTs());
    }

    /** Returns the {@code created_ts} of the API, which another name does not change either. */
    public static long getFirstCreatedTs(Collection collection) {
        return collection.getOriginalCreatedTs() != 0 ? collection.getOriginalCreatedTs() : collection.getCreatedTs();
    }
}
