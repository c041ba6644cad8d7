package io.tidemark.cli.importer;

import com.google.common.hash.Hashing;
import io.tidemark.client.Document;
import io.tidemark.client.Json;
import io.tidemark.client.StoredDocument;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one input row does to its id.
 *
 * @param document only its id and version matter in a delete
 * @param versionNanos the nanoseconds after the version's millisecond, if the version is a date with a fraction
 */
public record Operation(
        Document document,
        boolean isDelete,
        String fileName,
        long lineNumber,
        boolean hasDateVersion,
        @Nullable Integer versionNanos) {
    /** The order of the versioned rows of one id. A delete is above an upsert with the same date. */
    record Rank(long version, int nanos, boolean isDelete) {
        private static final Comparator<Rank> ORDER = Comparator.comparingLong(Rank::version)
                .thenComparingInt(Rank::nanos)
                .thenComparing(Rank::isDelete);

        boolean isAbove(Rank other) {
            return ORDER.compare(this, other) > 0;
        }
    }

    public Operation(Document document, boolean isDelete, String fileName, long lineNumber) {
        this(document, isDelete, fileName, lineNumber, false, null);
    }

    String getId() {
        return document.id();
    }

    /** Returns null for a row without a version. */
    @Nullable
    Rank getRank() {
        Long version = document.version();
        return version == null ? null : new Rank(version, Objects.requireNonNullElse(versionNanos, 0), isDelete);
    }

    boolean hasVersionOf(@Nullable StoredDocument stored) {
        return stored != null
                && document.version() != null
                && document.version().equals(stored.version());
    }

    String formatLocation() {
        return fileName + ":" + lineNumber;
    }

    /** Returns a hash of the row's effect that is the same in every process. */
    long hashContent() {
        return Hashing.murmur3_128()
                .newHasher()
                .putBytes(Json.MAPPER.writeValueAsBytes(document))
                .putBoolean(isDelete)
                .putInt(Objects.requireNonNullElse(versionNanos, 0))
                .hash()
                .asLong();
    }
}
