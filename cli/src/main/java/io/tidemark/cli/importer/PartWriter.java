package io.tidemark.cli.importer;

import com.google.common.collect.Iterables;
import io.tidemark.client.ChangesResponse;
import io.tidemark.client.GetRequest;
import io.tidemark.client.Patch;
import io.tidemark.client.StoredDocument;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;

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
        Set<String> patchedNames = new HashSet<>();
        int conflictCount = 0;
        for (int index = 0; index < patches.size(); ) {
            long commitTs = commitPatch.applyAsLong(DocumentParts.omitAttributes(patches.get(index), patchedNames)
                    .withIfCommitTs(expectedTs));
            GetRequest request = GetRequest.of(List.of(operation.getId())).withSnapshotTs(commitTs);
            StoredDocument stored = Iterables.getFirst(collection.getDocuments(request.withFields(List.of())), null);
            if (stored == null || !Objects.equals(stored.version(), initial.version())) {
                return;
            }
            if (stored.commitTs() == commitTs) {
                index++;
            } else if (!addPatchedNames(expectedTs, stored.commitTs(), patchedNames)) {
                return;
            } else if (++conflictCount == MAX_CONFLICT_COUNT) {
                throw new ImportException(
                        operation.formatLocation(),
                        "another writer has patched the document " + conflictCount
                                + " times while its attributes were written; pause that writer, and repeat the import");
            }
            expectedTs = stored.commitTs();
        }
    }

    /**
     * Adds the attributes that patches have set or removed since the document had the {@code commit_ts} {@code afterTs}: those of
     * other writers, and attempts whose response was lost. Returns false if an upsert without a version has replaced the document.
     * That keeps the recorded version, so only the feed tells it from a patch.
     */
    private boolean addPatchedNames(long afterTs, long throughTs, Set<String> patchedNames) {
        String id = operation.getId();
        long documentTs = afterTs;
        for (long positionTs = afterTs; positionTs < throughTs; ) {
            ChangesResponse page = collection.getChanges(positionTs);
            for (ChangesResponse.Change change : page.changes()) {
                if (change.upserts().stream().anyMatch(upsert -> upsert.id().equals(id) && upsert.version() == null)) {
                    return false;
                }
                for (Patch patch : change.request().patches()) {
                    Long ifCommitTs = patch.ifCommitTs();
                    if (patch.id().equals(id)
                            && change.commitTs() <= throughTs
                            && (ifCommitTs == null || ifCommitTs == documentTs)) {
                        patchedNames.addAll(patch.attributes().keySet());
                        documentTs = change.commitTs();
                    }
                }
            }
            positionTs = page.throughTs();
        }
        return true;
    }
}
