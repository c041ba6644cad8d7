package io.tidemark.verifier.reference;

import io.tidemark.client.Document;
import io.tidemark.client.Patch;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.VersionedDelete;
import io.tidemark.client.WriteRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies write requests in commit order, under the rules for versions, patches and conditions. One thread uses an instance. */
public final class WriteResolver {
    private final Map<String, StoredDocument> documents = new HashMap<>();
    private final Map<String, Long> recordedVersions = new HashMap<>();
    private final Set<Long> oversizedPatchTimestamps = new HashSet<>();

    /** Returns the effect of {@code request}: whole documents with their recorded versions, and unconditional deletes. */
    public WriteRequest resolveWrite(long commitTs, WriteRequest request) {
        List<Document> upserts = new ArrayList<>();
        for (Document upsert : request.upserts()) {
            if (recordVersion(upsert.id(), upsert.version(), false)) {
                upserts.add(upsert.withVersion(recordedVersions.get(upsert.id())));
            }
        }
        for (Patch patch : request.patches()) {
            StoredDocument target = documents.get(patch.id());
            if (target != null && isConditionMet(patch.id(), patch.ifCommitTs())) {
                Map<String, Object> attributes = new LinkedHashMap<>(target.attributes());
                patch.attributes().forEach((name, value) -> attributes.compute(name, (_, _) -> value));
                if (AttributeLimits.isWithinLimits(attributes)) {
                    upserts.add(target.toDocument()
                            .withAttributes(attributes)
                            .withVector(patch.vector() == null ? target.vector() : patch.vector()));
                } else {
                    oversizedPatchTimestamps.add(commitTs);
                }
            }
        }
        List<String> deletes = new ArrayList<>();
        for (String id : request.deletes()) {
            if (isConditionMet(id, request.deleteConditions().get(id))
                    && recordVersion(id, request.deleteVersions().get(id), true)) {
                deletes.add(id);
                documents.remove(id);
            }
        }
        for (Document upsert : upserts) {
            documents.put(
                    upsert.id(),
                    new StoredDocument(
                            upsert.id(),
                            commitTs,
                            upsert.text(),
                            upsert.attributes(),
                            upsert.version(),
                            upsert.vector(),
                            upsert.texts()));
        }
        return new WriteRequest(upserts, deletes);
    }

    /** Returns true if the write at {@code commitTs} had a patch that did not apply because of the size of its result. */
    public boolean hasOversizedPatch(long commitTs) {
        return oversizedPatchTimestamps.contains(commitTs);
    }

    /** Returns the live documents, with their attributes in stored order. */
    public List<StoredDocument> listDocuments() {
        return List.copyOf(documents.values());
    }

    /** Returns the ids that have a recorded version and no document. */
    public List<VersionedDelete> listVersionedDeletes() {
        return recordedVersions.entrySet().stream()
                .filter(entry -> !documents.containsKey(entry.getKey()))
                .map(entry -> new VersionedDelete(entry.getKey(), entry.getValue()))
                .toList();
    }

    private boolean isConditionMet(String id, @Nullable Long ifCommitTs) {
        StoredDocument document = documents.get(id);
        return ifCommitTs == null || (document != null && document.commitTs() == ifCommitTs);
    }

    /** Returns whether an operation with {@code version} applies. */
    private boolean recordVersion(String id, @Nullable Long version, boolean winsTie) {
        if (version == null) {
            return true;
        }
        long recorded = recordedVersions.getOrDefault(id, -1L);
        recordedVersions.merge(id, version, Math::max);
        return version > recorded || (winsTie && version == recorded);
    }
}
