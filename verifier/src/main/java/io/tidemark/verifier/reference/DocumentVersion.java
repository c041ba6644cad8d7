package io.tidemark.verifier.reference;

import io.tidemark.client.Document;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;

/** One upsert of a document, with its tokens and its embedding. */
final class DocumentVersion {
    /** Ascending UTF-8 bytes, which differs from String order above U+FFFF. */
    static final Comparator<String> ID_ORDER = (left, right) ->
            Arrays.compareUnsigned(left.getBytes(StandardCharsets.UTF_8), right.getBytes(StandardCharsets.UTF_8));

    final String id;
    final long commitTs;
    final String text;
    final Map<String, Object> attributes;
    final int[] tokenIds;
    final byte[] vector;
    final int squaredNorm;

    /** The commit timestamp of the next operation on this id. Guarded by the collection's lock. */
    long endTs = Long.MAX_VALUE;

    DocumentVersion(Document document, long commitTs, int[] tokenIds, byte[] vector) {
        this.id = document.id();
        this.commitTs = commitTs;
        this.text = document.text();
        this.attributes = Map.copyOf(document.attributes());
        this.tokenIds = tokenIds;
        this.vector = vector;
        this.squaredNorm = ReferenceEmbedding.computeDotProduct(vector, vector);
    }

    boolean isLiveAt(long snapshotTs) {
        return commitTs <= snapshotTs && snapshotTs < endTs;
    }
}
