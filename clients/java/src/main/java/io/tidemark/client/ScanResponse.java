package io.tidemark.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a scan. It may be short or empty before the end.
 *
 * @param deletes the deleted ids that have a recorded version
 * @param nextCursor null on the last page
 */
public record ScanResponse(
        long snapshotTs,
        List<StoredDocument> documents,
        List<VersionedDelete> deletes,
        @Nullable String nextCursor) {}
