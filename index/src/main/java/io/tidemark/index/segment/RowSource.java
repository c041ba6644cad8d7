package io.tidemark.index.segment;

import com.google.protobuf.ByteString;
import io.tidemark.api.CopiedRows;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.stored.StoredText;
import io.tidemark.index.stored.StoredTextComponent;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A head or a segment: one partition's operations in (afterTs, throughTs], with their rows and components. */
public abstract sealed class RowSource permits HeadSource, Segment {
    /** Below every client version. */
    public static final long NO_VERSION = -1;

    /** Filled before the source is published to readers. */
    final IdentityHashMap<IndexComponent<?>, Object> indexes = new IdentityHashMap<>(4);

    RowSource() {}

    abstract RowTable getRowTable();

    /** Identifies the source among those of its partition. */
    public abstract String getName();

    public abstract long getAfterTs();

    public abstract long getThroughTs();

    /** Returns true if every row is ended, and a newer operation therefore never concerns this source. */
    public abstract boolean isHistory();

    /** Returns the number of recorded operations above the timestamp through which rows are hidden. */
    public abstract long getOperationCount();

    /** Returns the timestamp through which an older source has this source's operations, or 0. */
    public abstract long getHiddenThroughTs();

    public final Rows getRows() {
        return getRowTable();
    }

    /** Requires a source with at least one row. */
    @SuppressWarnings("unchecked")
    public final <I> I getIndex(IndexComponent<I> component) {
        Object index = indexes.get(component);
        if (index == null) {
            throw new IllegalArgumentException(
                    "Source " + getName() + " has no component " + component.getFileExtension());
        }
        return (I) index;
    }

    /** Returns null in a lane that loads no stored text. */
    final @Nullable StoredText findStoredText() {
        return (StoredText) indexes.get(StoredTextComponent.INSTANCE);
    }

    /** Prepares the CPU cache for lookups of {@code keys}. The caller must store the arbitrary result. */
    public final long prefetchKeys(List<DocumentKey> keys) {
        return getRowTable().prefetchKeys(keys);
    }

    /** Returns true if this source ends the key's live row in any older one. */
    public final boolean hasOperation(DocumentKey key) {
        return getRowTable().hasOperationAfter(key, getHiddenThroughTs());
    }

    /** Returns false only if no key has a client version here. */
    public final boolean hasVersions() {
        return getRowTable().hasVersions();
    }

    /** Returns the client version that the key has at {@code snapshotTs}, or {@link #NO_VERSION}. */
    public static long findVersion(List<? extends RowSource> newestFirst, DocumentKey key, long snapshotTs) {
        long maxVersion = NO_VERSION;
        for (RowSource source : newestFirst) {
            long version = source.hasVersions() ? source.getRowTable().findVersion(key, snapshotTs) : NO_VERSION;
            maxVersion = Math.max(maxVersion, version);
            // A manifest that has overtaken a backlog can have a later version than a run's hidden one.
            if (version != NO_VERSION && source.getHiddenThroughTs() == 0) {
                break;
            }
        }
        return maxVersion;
    }

    /** Returns the ascending keys above {@code after} in its collection, whether or not they are live. */
    public final Iterator<DocumentKey> iterateKeysAfter(DocumentKey after) {
        return getRowTable().iterateKeysAfter(after);
    }

    /** Returns false only if no row is visible at {@code snapshotTs}. */
    public final boolean mayHaveVisibleRows(long snapshotTs) {
        return snapshotTs > getAfterTs() && snapshotTs < getRowTable().getLastEndTs();
    }

    /** Calls {@link IndexComponent#processEndedRows} on {@code component}. */
    public final <I> void processEndedRows(IndexComponent<I> component, long collectionId) {
        if (getRowTable().getRowCount() > 0) {
            component.processEndedRows(getIndex(component), collectionId);
        }
    }

    /** Returns the key's row that is visible at {@code snapshotTs}, or -1. */
    public final int findVisibleRow(DocumentKey key, long snapshotTs) {
        int row = getRowTable().findRow(key, snapshotTs);
        return row >= 0 && getRowTable().isVisible(row, snapshotTs) ? row : -1;
    }

    /** Returns a serialized {@code Attributes} message. */
    public final ByteString getAttributes(int row) {
        return getRowTable().getAttributes(row);
    }

    /** Returns the uncompressed size of the row's id, attributes, text and vector. Requires stored text. */
    public final long measureRowBytes(int row) {
        return (long) getRows().getId(row).size()
                + getRowTable().getAttributeSizeBytes(row)
                + getIndex(StoredTextComponent.INSTANCE).getSizeBytes(row);
    }

    /** Returns the row's {@code commit_ts} as clients see it. */
    public final long getClientCommitTs(int row) {
        long originalCommitTs = CopiedRows.getOriginalCommitTs(getAttributes(row));
        return originalCommitTs != 0 ? originalCommitTs : getRows().getCommitTs(row);
    }

    /** Ends the key's live row and returns true, if this source has it. Only the partition's writer calls this. */
    public final boolean endLiveRow(DocumentKey key, long endTs) {
        int row = getRowTable().findLiveRow(key);
        if (row >= 0) {
            getRowTable().endRow(row, endTs);
        }
        return row >= 0;
    }
}
