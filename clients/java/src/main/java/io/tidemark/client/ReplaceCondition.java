package io.tidemark.client;

import org.jspecify.annotations.Nullable;

/**
 * What a publication expects of the collection that has the name. Otherwise it fails with {@code collection_exists}.
 *
 * @param ifAbsent no collection has the name
 * @param ifIdentityTs none has the name, or one with this {@link CollectionInfo#identityTs}
 * @param ifUnchangedAfterTs one collection has had the name since this timestamp, without a write or a reindex
 */
public record ReplaceCondition(
        boolean ifAbsent,
        @Nullable Long ifIdentityTs,
        @Nullable Long ifUnchangedAfterTs) {
    public static final ReplaceCondition NONE = new ReplaceCondition(false, null, null);
    public static final ReplaceCondition ABSENT = new ReplaceCondition(true, null, null);

    /** Allows the publication to drop only {@code existing}, or nothing if that is null. */
    public static ReplaceCondition ofExisting(@Nullable CollectionInfo existing) {
        return existing == null ? ABSENT : new ReplaceCondition(false, existing.identityTs(), null);
    }

    public ReplaceCondition withIfUnchangedAfterTs(long ts) {
        return new ReplaceCondition(ifAbsent, ifIdentityTs, ts);
    }
}
