package io.tidemark.cli.importer;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tidemark.client.ChangesResponse;
import io.tidemark.client.Document;
import io.tidemark.client.GetRequest;
import io.tidemark.client.Patch;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClientException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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

    /** Completes a row without a version, whose upsert has committed at {@code upsertTs}. */
    void completeUnversionedRow(long upsertTs) {
        StoredDocument stored;
        try {
            stored = readDocument(upsertTs);
        } catch (TidemarkClientException failure) {
            StoredCollection.requireExpiry(failure);
            stored = readUnchangedDocument();
        }
        if (stored != null) {
            commitPatches(new DocumentParts(operation).listPatches(), stored, new HashSet<>());
        }
    }

    /** Completes a row whose version its document has at {@code upsertTs}. Returns false if no part was missing. */
    boolean completeVersionedRow(long upsertTs) {
        DocumentParts parts = new DocumentParts(operation);
        StoredDocument stored = collection
                .getDocuments(GetRequest.of(List.of(operation.getId())).withSnapshotTs(upsertTs))
                .getFirst();
        List<Patch> patches = parts.listMissingPatches(stored);
        if (patches.isEmpty()) {
            return false;
        }
        Set<String> patchedNames = new HashSet<>();
        if (stored.commitTs() == upsertTs || addNamesPatchedSinceUpsert(parts, stored, patchedNames)) {
            commitPatches(patches, stored, patchedNames);
        }
        return true;
    }

    /** As {@link #addPatchedNames}, for a document that an earlier attempt or import has left incomplete. */
    private boolean addNamesPatchedSinceUpsert(DocumentParts parts, StoredDocument stored, Set<String> patchedNames) {
        try {
            long positionTs = Objects.requireNonNull(parts.findMarker(stored)).startTs();
            while (positionTs < stored.commitTs()) {
                ChangesResponse page = collection.getChanges(positionTs);
                for (ChangesResponse.Change change : page.changes()) {
                    if (change.commitTs() <= stored.commitTs()
                            && change.upserts().stream().anyMatch(parts::isUpsertOfRow)) {
                        return addPatchedNames(change.commitTs(), stored.commitTs(), patchedNames);
                    }
                }
                positionTs = page.throughTs();
            }
        } catch (TidemarkClientException failure) {
            StoredCollection.requireExpiry(failure);
        }
        checkUnchanged(stored);
        return true;
    }

    /** @param patchedNames the attributes that patches have changed between the row's upsert and {@code initial} */
    private void commitPatches(List<Patch> patches, StoredDocument initial, Set<String> patchedNames) {
        StoredDocument expected = initial;
        int conflictCount = 0;
        for (int index = 0; index < patches.size(); ) {
            long commitTs = commitPatch.applyAsLong(DocumentParts.omitAttributes(patches.get(index), patchedNames)
                    .withIfCommitTs(expected.commitTs()));
            StoredDocument stored;
            try {
                stored = readDocument(commitTs);
                if (stored == null
                        || !Objects.equals(stored.version(), expected.version())
                        || (stored.commitTs() != commitTs
                                && !addPatchedNames(expected.commitTs(), stored.commitTs(), patchedNames))) {
                    return;
                }
            } catch (TidemarkClientException failure) {
                StoredCollection.requireExpiry(failure);
                stored = readUnchangedDocument();
                if (stored == null) {
                    return;
                }
            }
            if (stored.commitTs() == commitTs) {
                index++;
            } else if (++conflictCount == MAX_CONFLICT_COUNT) {
                throw new ImportException(
                        operation.formatLocation(),
                        "another writer has patched the document " + conflictCount
                                + " times while its attributes were written; pause that writer, and repeat the import");
            }
            expected = stored;
        }
    }

    private @Nullable StoredDocument readDocument(long snapshotTs) {
        GetRequest request = GetRequest.of(List.of(operation.getId())).withSnapshotTs(snapshotTs);
        return Iterables.getFirst(collection.getDocuments(request.withFields(List.of())), null);
    }

    /** Returns the latest document, or null if another has replaced the row's. For a history that a reindex or time has ended. */
    private @Nullable StoredDocument readUnchangedDocument() {
        GetRequest request = GetRequest.of(List.of(operation.getId())).withMinTs(collection.getLatestTs());
        StoredDocument stored = Iterables.getFirst(collection.getDocuments(request), null);
        Document row = operation.document();
        if (stored == null
                || (row.version() != null && !operation.hasVersionOf(stored))
                || !stored.text().equals(row.text())
                || !selectNonEmptyTexts(stored.texts()).equals(selectNonEmptyTexts(row.texts()))) {
            return null;
        }
        checkUnchanged(stored);
        return stored;
    }

    private static Map<String, String> selectNonEmptyTexts(@Nullable Map<String, String> texts) {
        return texts == null ? Map.of() : Maps.filterValues(texts, text -> !text.isEmpty());
    }

    /** Patches that have changed nothing count as earlier than the row. Any other may have removed an attribute of a missing part. */
    private void checkUnchanged(StoredDocument stored) {
        if (!new DocumentParts(operation).hasOnlyFirstParts(stored)) {
            throw new ImportException(
                    operation.formatLocation(),
                    "another writer has changed this row's incomplete document, and the change feed no longer shows how; "
                            + (operation.getRank() == null ? "repeat the import" : "raise the row's version")
                            + " to overwrite that change, or remove the row");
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
