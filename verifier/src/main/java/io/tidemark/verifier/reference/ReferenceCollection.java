package io.tidemark.verifier.reference;

import io.tidemark.client.Document;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.WriteRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Every version of every document of one collection. Writes may be applied in any order and from any thread. */
public final class ReferenceCollection {
    /** A node of an id's history, newest first. A delete has no version. */
    private static final class Operation {
        final long commitTs;
        final @Nullable DocumentVersion version;

        @Nullable
        Operation previous;

        Operation(long commitTs, @Nullable DocumentVersion version, @Nullable Operation previous) {
            this.commitTs = commitTs;
            this.version = version;
            this.previous = previous;
        }
    }

    private final Map<String, Integer> tokenIds = new ConcurrentHashMap<>();
    private final AtomicInteger tokenCount = new AtomicInteger();
    private final Map<String, Operation> histories = new HashMap<>();
    private final List<DocumentVersion> versions = new ArrayList<>();

    /** Records a committed write. Each write must be applied once. */
    public void applyWrite(long commitTs, WriteRequest write) {
        List<DocumentVersion> upserts = write.upserts().stream()
                .map(document -> createVersion(document, commitTs))
                .toList();
        synchronized (this) {
            versions.addAll(upserts);
            upserts.forEach(version -> insertOperation(version.id, commitTs, version));
            write.deletes().forEach(id -> insertOperation(id, commitTs, null));
        }
    }

    /** Returns the version of {@code id} that is live at {@code snapshotTs}, or null. */
    public synchronized @Nullable StoredDocument getDocument(String id, long snapshotTs) {
        Operation operation = histories.get(id);
        while (operation != null && operation.commitTs > snapshotTs) {
            operation = operation.previous;
        }
        DocumentVersion version = operation == null ? null : operation.version;
        return version == null ? null : new StoredDocument(id, version.commitTs, version.text, version.attributes);
    }

    public int countDocuments(long snapshotTs) {
        return listLiveVersions(snapshotTs).size();
    }

    /** Prepares the exact answer to {@code request} at {@code snapshotTs}, from the writes applied so far. */
    public ReferenceSearch search(SearchRequest request, long snapshotTs) {
        return new ReferenceSearch(request, new LaneScorer(listLiveVersions(snapshotTs), tokenIds, request));
    }

    private synchronized List<DocumentVersion> listLiveVersions(long snapshotTs) {
        return versions.stream().filter(version -> version.isLiveAt(snapshotTs)).toList();
    }

    private DocumentVersion createVersion(Document document, long commitTs) {
        List<String> tokens = ReferenceTokenizer.tokenizeText(document.text());
        int[] ids = tokens.stream()
                .mapToInt(token -> tokenIds.computeIfAbsent(token, _ -> tokenCount.getAndIncrement()))
                .toArray();
        return new DocumentVersion(document, commitTs, ids, ReferenceEmbedding.embedTokens(tokens));
    }

    private void insertOperation(String id, long commitTs, @Nullable DocumentVersion version) {
        Operation later = null;
        Operation earlier = histories.get(id);
        while (earlier != null && earlier.commitTs > commitTs) {
            later = earlier;
            earlier = earlier.previous;
        }
        Operation operation = new Operation(commitTs, version, earlier);
        if (earlier != null && earlier.version != null) {
            earlier.version.endTs = commitTs;
        }
        if (later == null) {
            histories.put(id, operation);
        } else {
            later.previous = operation;
            if (version != null) {
                version.endTs = later.commitTs;
            }
        }
    }
}
