package io.tidemark.index.partition;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.tidemark.api.CopiedRows;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.StoredDocuments;
import io.tidemark.index.segment.DocumentKey;
import io.tidemark.index.segment.RowSource;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.stored.StoredText;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.index.work.WorkMeter;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One partition at one timestamp. It keeps its files mapped until it is closed. Only the thread that acquired it can use
 * or close it, so no file is unmapped during a search. Each thread of a batch acquires its own.
 */
public final class PartitionSnapshot implements AutoCloseable {
    private final SourceList sources;
    private final List<RowSource> largestFirst;
    private final long snapshotTs;
    private final Thread owner = Thread.currentThread();
    private boolean isClosed;

    PartitionSnapshot(SourceList sources, long snapshotTs) {
        this.sources = sources;
        this.largestFirst = sources.listLargestFirst(snapshotTs);
        this.snapshotTs = snapshotTs;
    }

    /** Returns sources that are valid until {@link #close()}. */
    public <I> PartitionSources<I> getSources(IndexComponent<I> component) {
        checkAccess();
        return new PartitionSources<>(sources.listSources(component, snapshotTs), this::checkAccess);
    }

    /** Returns the live document, or null. Requires {@code StoredTextComponent}. */
    public @Nullable StoredDocument fetchDocument(long collectionId, ByteString id) {
        return fetchDocument(collectionId, id, FetchRequest.getDefaultInstance());
    }

    /** @param fields selects the text fields, and says whether the text and the vector are omitted */
    public @Nullable StoredDocument fetchDocument(long collectionId, ByteString id, FetchRequest fields) {
        checkAccess();
        StoredDocument document = readDocument(new DocumentKey(collectionId, id), fields);
        return document == null || (document.getIsDeleted() && !fields.getIncludesDeleted()) ? null : document;
    }

    /**
     * Returns the live documents and the deleted ids that have a version, by id ascending. It stops after the document
     * that exceeds a positive {@code max_bytes}, so it is empty only at the end. Requires {@code StoredTextComponent}.
     */
    public StoredDocuments scanDocuments(long collectionId, ScanRequest request) {
        checkAccess();
        DocumentKey after = new DocumentKey(collectionId, request.getAfterId());
        List<Iterator<DocumentKey>> sourceKeys = largestFirst.stream()
                .filter(source -> source.hasVersions() || source.mayHaveVisibleRows(snapshotTs))
                .map(source -> source.iterateKeysAfter(after))
                .toList();
        Iterator<DocumentKey> keys = Iterators.mergeSorted(sourceKeys, Comparator.naturalOrder());
        StoredDocuments.Builder page = StoredDocuments.newBuilder();
        int maxDocumentCount = Math.max(1, request.getMaxDocumentCount());
        long remainingBytes = request.getMaxBytes() > 0 ? request.getMaxBytes() : Long.MAX_VALUE;
        DocumentKey previous = after;
        while (page.getDocumentsCount() < maxDocumentCount && remainingBytes >= 0 && keys.hasNext()) {
            WorkMeter.recordWork(sources.newestFirst.size());
            DocumentKey key = keys.next();
            StoredDocument document =
                    key.equals(previous) ? null : readDocument(key, FetchRequest.getDefaultInstance());
            previous = key;
            if (document != null) {
                page.addDocuments(document);
                remainingBytes -= document.getSerializedSize();
            }
        }
        return page.build();
    }

    /** Requires {@code StoredTextComponent}. */
    public CollectionSize estimateSize(long collectionId) {
        checkAccess();
        return largestFirst.stream()
                .map(source -> CollectionSize.estimateSize(source, collectionId, snapshotTs))
                .reduce(CollectionSize.EMPTY, CollectionSize::addSize);
    }

    /** Returns null if the key has neither a live row nor a version. */
    private @Nullable StoredDocument readDocument(DocumentKey key, FetchRequest fields) {
        StoredDocument.Builder document = StoredDocument.newBuilder().setId(key.getId());
        long version = RowSource.findVersion(sources.newestFirst, key, snapshotTs);
        if (version != RowSource.NO_VERSION) {
            document.setVersion(version);
        }
        for (RowSource source : largestFirst) {
            int row = source.mayHaveVisibleRows(snapshotTs) ? source.findVisibleRow(key, snapshotTs) : -1;
            if (row >= 0) {
                StoredText stored = source.getIndex(StoredTextComponent.INSTANCE);
                ByteString attributes = source.getAttributes(row);
                return document.setCommitTs(source.getRows().getCommitTs(row))
                        .setText(
                                fields.getOmitsText()
                                        ? ByteString.EMPTY
                                        : TextFields.selectFields(stored.getText(row), fields.getTextFieldMask()))
                        .setVector(fields.getOmitsVector() ? ByteString.EMPTY : stored.getVector(row))
                        .setContentBytes(fields.getMeasuresContent() ? stored.getSizeBytes(row) : 0)
                        .setAttributes(CopiedRows.removePrefix(attributes))
                        .setOriginalCommitTs(CopiedRows.getOriginalCommitTs(attributes))
                        .build();
            }
        }
        return document.hasVersion() ? document.setIsDeleted(true).build() : null;
    }

    private void checkAccess() {
        checkOwner();
        if (isClosed) {
            throw new IllegalStateException("Snapshot " + snapshotTs + " is closed");
        }
    }

    private void checkOwner() {
        if (!owner.equals(Thread.currentThread())) {
            throw new WrongThreadException("Snapshot " + snapshotTs + " belongs to thread " + owner.getName());
        }
    }

    @Override
    public void close() {
        checkOwner();
        if (!isClosed) {
            isClosed = true;
            sources.close();
        }
    }
}
