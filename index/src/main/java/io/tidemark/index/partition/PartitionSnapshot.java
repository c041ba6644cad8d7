package io.tidemark.index.partition;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.PartitionSources;
import org.jspecify.annotations.Nullable;

/** One partition at one timestamp. It keeps its files mapped until it is closed. */
@SuppressWarnings("DoNotCallSuggester")
public final class PartitionSnapshot implements AutoCloseable {
    PartitionSnapshot() {}

    /** Returns sources that are valid until {@link #close()}. */
    public <I> PartitionSources<I> getSources(IndexComponent<I> component) {
        throw new UnsupportedOperationException();
    }

    /** Returns the live version, or null. Requires {@code StoredTextComponent}. */
    public @Nullable StoredDocument fetchDocument(long collectionId, ByteString id) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
