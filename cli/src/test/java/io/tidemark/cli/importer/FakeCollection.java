package io.tidemark.cli.importer;

import io.tidemark.client.GetRequest;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.VersionedDelete;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.reference.WriteResolver;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A collection with the reference's write semantics. Every read sees the latest write. */
final class FakeCollection implements StoredCollection {
    private final WriteResolver reference = new WriteResolver();
    private long lastCommitTs;

    synchronized long commitWrite(WriteRequest request) {
        reference.resolveWrite(++lastCommitTs, request);
        return lastCommitTs;
    }

    synchronized List<StoredDocument> listDocuments() {
        return reference.listDocuments();
    }

    BatchWriter createWriter(int batchSize) {
        return new BatchWriter(this::commitWrite, this, _ -> {}, new ImportCounts(), batchSize, 1);
    }

    @Override
    public List<StoredDocument> getDocuments(GetRequest request) {
        return listDocuments().stream()
                .filter(document -> request.ids().contains(document.id()))
                .toList();
    }

    @Override
    public synchronized long getLatestTs() {
        return lastCommitTs;
    }

    @Override
    public synchronized Stream<Long> scanVersions() {
        return StoredCollection.listVersions(reference.listDocuments(), reference.listVersionedDeletes());
    }

    @Override
    public synchronized void scanDeletes(Consumer<VersionedDelete> sink) {
        reference.listVersionedDeletes().forEach(sink);
    }
}
