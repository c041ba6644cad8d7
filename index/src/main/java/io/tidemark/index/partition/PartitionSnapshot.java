package io.tidemark.index.partition;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.index.segment.DocumentKey;
import io.tidemark.index.segment.RowSource;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.stored.StoredTextComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** One partition at one timestamp. It keeps its files mapped until it is closed. */
public final class PartitionSnapshot implements AutoCloseable {
    private final SourceList sources;
    private final long snapshotTs;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    PartitionSnapshot(SourceList sources, long snapshotTs) {
        this.sources = sources;
        this.snapshotTs = snapshotTs;
    }

    /** Returns sources that are valid until {@link #close()}. */
    public <I> PartitionSources<I> getSources(IndexComponent<I> component) {
        List<PartitionSources.Source<I>> result = new ArrayList<>(sources.largestFirst.size());
        for (RowSource source : sources.largestFirst) {
            if (source.mayHaveVisibleRows(snapshotTs)) {
                result.add(new PartitionSources.Source<>(
                        source.getRows(),
                        source.getIndex(component),
                        row -> source.getIndex(StoredTextComponent.INSTANCE).getText(row)));
            }
        }
        return new PartitionSources<>(result);
    }

    /** Returns the live version, or null. Requires {@code StoredTextComponent}. */
    public @Nullable StoredDocument fetchDocument(long collectionId, ByteString id) {
        DocumentKey key = new DocumentKey(collectionId, id);
        for (RowSource source : sources.largestFirst) {
            int row = source.mayHaveVisibleRows(snapshotTs) ? source.findVisibleRow(key, snapshotTs) : -1;
            if (row >= 0) {
                return StoredDocument.newBuilder()
                        .setId(id)
                        .setCommitTs(source.getRows().getCommitTs(row))
                        .setText(source.getIndex(StoredTextComponent.INSTANCE).getText(row))
                        .setAttributes(source.getAttributes(row))
                        .build();
            }
        }
        return null;
    }

    @Override
    public void close() {
        if (isClosed.compareAndSet(false, true)) {
            sources.close();
        }
    }
}
