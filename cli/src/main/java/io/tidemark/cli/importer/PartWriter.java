package io.tidemark.cli.importer;

import com.google.common.collect.Iterables;
import io.tidemark.client.ChangesResponse;
import io.tidemark.client.GetRequest;
import io.tidemark.client.Patch;
import io.tidemark.client.StoredDocument;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Commits the patches of one row's {@link DocumentParts}. Each has the {@code commit_ts} of the row's document as its
 * condition, so none changes a document that another writer has replaced.
 *
 * @param commitPatch returns the commit timestamp
 */
record PartWriter(StoredCollection collection, Operation operation, ToLongFunction<Patch> commitPatch) {
    private static final int MAX_CONFLICT_COUNT = 100;

    /** @param initial the document that the row's upsert has written */
    void commitPatches(List<Patch> patches, StoredDocument initial) {
        long expectedTs = initial.commitTs();
        Set<String> storedNames = Set.of();
        int conflictCount = 0;
        for (int index = 0; index < patches.size(); ) {
            long commitTs = commitPatch.applyAsLong(DocumentParts.omitAttributes(patches.get(index), storedNames)
                    .withIfCommitTs(expectedTs));
            GetRequest request = GetRequest.of(List.of(operation.getId())).withSnapshotTs(commitTs);
            StoredDocument stored = findDocument(request.withFields(List.of()));
            if (stored == null || !Objects.equals(stored.version(), initial.version())) {
                return;
            }
            if (stored.commitTs() == commitTs) {
                index++;
            } else if (hasUnversionedUpsert(expectedTs, stored.commitTs())) {
                return;
            } else if (++conflictCount == MAX_CONFLICT_COUNT) {
                throw new ImportException(
                        operation.formatLocation(),
                        "another writer has patched the document " + conflictCount
                                + " times while its attributes were written; pause that writer, and repeat the import");
            } else {
                // Another writer's patch, or an attempt whose response was lost, has changed the document.
                storedNames = Objects.requireNonNull(findDocument(request))
                        .attributes()
                        .keySet();
            }
            expectedTs = stored.commitTs();
        }
    }

    private @Nullable StoredDocument findDocument(GetRequest request) {
        return Iterables.getFirst(collection.getDocuments(request), null);
    }

    /** Such an upsert keeps the recorded version, so only the feed tells it from a patch. */
    private boolean hasUnversionedUpsert(long afterTs, long throughTs) {
        for (long positionTs = afterTs; positionTs < throughTs; ) {
            ChangesResponse page = collection.getChanges(positionTs);
            if (page.changes().stream()
                    .flatMap(change -> change.upserts().stream())
                    .anyMatch(upsert -> upsert.id().equals(operation.getId()) && upsert.version() == null)) {
                return true;
            }
            positionTs = page.throughTs();
        }
        return false;
    }
}
