package io.tidemark.cli.exporter;

import io.tidemark.client.CollectionSettings;
import io.tidemark.client.DenseVector;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.VersionedDelete;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of an export file: the header, a document, a versioned delete (an id and a version without text) or the trailer.
 */
public record ExportLine(
        @Nullable Header tidemarkExport,
        @Nullable String id,
        @Nullable String text,
        @Nullable Map<String, String> texts,
        @Nullable Map<String, Object> attributes,
        @Nullable Long version,
        @Nullable DenseVector vector,
        @Nullable Boolean deleted,
        @Nullable Trailer tidemarkExportEnd) {
    public static final int FORMAT_VERSION = 1;

    public record Header(int format, String collection, long snapshotTs, CollectionSettings settings) {}

    /** Its absence shows that the file is truncated. */
    public record Trailer(long documentCount, long deleteCount) {}

    static ExportLine ofHeader(Header header) {
        return new ExportLine(header, null, null, null, null, null, null, null, null);
    }

    static ExportLine ofDocument(StoredDocument document) {
        return new ExportLine(
                null,
                document.id(),
                document.texts() == null ? document.text() : null,
                document.texts(),
                document.attributes(),
                document.version(),
                document.vector(),
                null,
                null);
    }

    static ExportLine ofDelete(VersionedDelete delete) {
        return new ExportLine(null, delete.id(), null, null, null, delete.version(), null, true, null);
    }

    static ExportLine ofTrailer(Trailer trailer) {
        return new ExportLine(null, null, null, null, null, null, null, null, trailer);
    }
}
