package io.tidemark.cli.importer;

import io.tidemark.client.ApiError;
import io.tidemark.client.ChangesResponse;
import io.tidemark.client.GetRequest;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.reference.WriteResolver;
import java.util.ArrayList;
import java.util.List;

/** A collection with the reference's write semantics. Every read sees the latest write. */
final class FakeCollection implements StoredCollection {
    private final List<ChangesResponse.Change> changes = new ArrayList<>();
    private WriteResolver reference = new WriteResolver();
    private long lastCommitTs;
    private long resumedTs;
    private long oldestRetainedTs;
    private boolean isNextReadExpired;

    synchronized void restoreEmptyBackup() {
        reference = new WriteResolver();
        restartCluster();
        resumedTs = lastCommitTs;
    }

    synchronized void acceptLossOfAllRows() {
        reference = new WriteResolver();
        resumedTs = ++lastCommitTs;
    }

    synchronized void restartCluster() {
        lastCommitTs += 5_000_000;
    }

    /** Ends the earlier snapshots and feed positions, as the switch of a reindex does. */
    synchronized void expireHistory() {
        oldestRetainedTs = ++lastCommitTs;
    }

    synchronized void expireNextRead() {
        isNextReadExpired = true;
    }

    @Override
    public synchronized boolean mayHaveLostCommit(long commitTs) {
        return commitTs < resumedTs;
    }

    synchronized long commitWrite(WriteRequest request) {
        reference.resolveWrite(++lastCommitTs, request);
        changes.add(new ChangesResponse.Change(lastCommitTs, request));
        return lastCommitTs;
    }

    synchronized List<StoredDocument> listDocuments() {
        return reference.listDocuments();
    }

    BatchWriter createWriter(int batchSize) {
        return new BatchWriter(this::commitWrite, this, _ -> {}, new ImportCounts(), batchSize, 1);
    }

    @Override
    public synchronized List<StoredDocument> getDocuments(GetRequest request) {
        if (isNextReadExpired || (request.snapshotTs() != null && request.snapshotTs() < oldestRetainedTs)) {
            isNextReadExpired = false;
            throw createExpiry();
        }
        return listDocuments().stream()
                .filter(document -> request.ids().contains(document.id()))
                .toList();
    }

    @Override
    public synchronized long getLatestTs() {
        return lastCommitTs;
    }

    @Override
    public synchronized ChangesResponse getChanges(long afterTs) {
        if (afterTs < oldestRetainedTs) {
            throw createExpiry();
        }
        return changes.stream()
                .filter(change -> change.commitTs() > afterTs)
                .findFirst()
                .map(change -> new ChangesResponse(List.of(change), change.commitTs()))
                .orElse(new ChangesResponse(List.of(), lastCommitTs));
    }

    private static TidemarkClientException createExpiry() {
        return new TidemarkClientException(410, new ApiError("snapshot_expired", "expired", false, null), null);
    }
}
