package io.tidemark.index.segment;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/** A collection and an id, in the order of a segment's rows. */
public final class DocumentKey implements Comparable<DocumentKey> {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    final long collectionId;
    final byte[] id;
    /** Part of the file format. */
    final long hash;

    /** The id's first 8 bytes, big-endian, which decide most comparisons. */
    final long idPrefix;

    public DocumentKey(long collectionId, ByteString id) {
        this(collectionId, id.toByteArray());
    }

    DocumentKey(long collectionId, byte[] id) {
        this(collectionId, id, Hashing.farmHashFingerprint64().hashBytes(id).asLong() + collectionId * GOLDEN_RATIO);
    }

    DocumentKey(long collectionId, byte[] id, long hash) {
        this.collectionId = collectionId;
        this.id = id;
        this.hash = hash;
        this.idPrefix = Longs.fromByteArray(id.length < Long.BYTES ? Arrays.copyOf(id, Long.BYTES) : id);
    }

    public long getCollectionId() {
        return collectionId;
    }

    public ByteString getId() {
        return UnsafeByteOperations.unsafeWrap(id);
    }

    @Override
    public int compareTo(DocumentKey other) {
        if (collectionId != other.collectionId) {
            return Long.compare(collectionId, other.collectionId);
        }
        return idPrefix != other.idPrefix
                ? Long.compareUnsigned(idPrefix, other.idPrefix)
                : Arrays.compareUnsigned(id, other.id);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof DocumentKey key && compareTo(key) == 0;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(hash);
    }
}
