package io.tidemark.index.segment;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.SecureRandom;
import java.util.Arrays;

/** A collection and an id, in the order of a segment's rows. */
public final class DocumentKey implements Comparable<DocumentKey> {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final HashFunction SEEDED_HASH =
            Hashing.sipHash24(new SecureRandom().nextLong(), new SecureRandom().nextLong());

    final long collectionId;
    final byte[] id;
    /** Part of the file format. */
    final long hash;

    /** The id's first 8 bytes, big-endian, which decide most comparisons. */
    final long idPrefix;

    /** Zero until {@link #hashCode} has computed it. */
    private int seededHash;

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

    /** Differs between processes, so that users cannot choose ids that collide. */
    @Override
    public int hashCode() {
        int result = seededHash;
        if (result == 0) {
            result = Long.hashCode(SEEDED_HASH.hashBytes(id).asLong() + collectionId * GOLDEN_RATIO);
            seededHash = result;
        }
        return result;
    }
}
