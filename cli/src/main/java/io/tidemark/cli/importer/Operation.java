package io.tidemark.cli.importer;

import com.google.common.hash.Hashing;
import io.tidemark.client.Document;
import io.tidemark.client.Json;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.VersionUnit;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * What one input row does to its id.
 *
 * @param document only its id and version matter in a delete
 * @param dateUnit the unit of the version if it is a date, and null if it is an integer or absent
 */
public record Operation(
        Document document,
        boolean isDelete,
        String fileName,
        long lineNumber,
        @Nullable VersionUnit dateUnit) {
    /** The order of the versioned rows of one id. A delete is above an upsert with the same version. */
    record Rank(long version, boolean isDelete) {
        private static final Comparator<Rank> ORDER =
                Comparator.comparingLong(Rank::version).thenComparing(Rank::isDelete);

        boolean isAbove(Rank other) {
            return ORDER.compare(this, other) > 0;
        }
    }

    public Operation(Document document, boolean isDelete, String fileName, long lineNumber) {
        this(document, isDelete, fileName, lineNumber, null);
    }

    String getId() {
        return document.id();
    }

    /** Returns null for a row without a version. */
    @Nullable
    Rank getRank() {
        Long version = document.version();
        return version == null ? null : new Rank(version, isDelete);
    }

    /** Returns this operation with its date, if any, in {@code unit}. Truncation would let an older row tie with a later one. */
    Operation convertDate(VersionUnit unit) {
        Long version = document.version();
        if (version == null || dateUnit != VersionUnit.MICROSECONDS || unit == dateUnit) {
            return this;
        }
        if (version % 1000 != 0) {
            throw new ImportException(
                    formatLocation(),
                    "the version has digits beyond milliseconds, which is the collection's version_unit; remove them, or"
                            + " import all rows into a new collection with --version-unit microseconds");
        }
        return new Operation(document.withVersion(version / 1000), isDelete, fileName, lineNumber, unit);
    }

    boolean hasVersionOf(@Nullable StoredDocument stored) {
        return stored != null
                && document.version() != null
                && document.version().equals(stored.version());
    }

    public String formatLocation() {
        return fileName + ":" + lineNumber;
    }

    /** Returns a hash of the row's effect that is the same in every process. */
    long hashContent() {
        return Hashing.murmur3_128()
                .newHasher()
                .putBytes(Json.MAPPER.writeValueAsBytes(document))
                .putBoolean(isDelete)
                .hash()
                .asLong();
    }
}
