package io.tidemark.index.segment;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects what a segment records about one key, and turns it into mutations that give the same snapshots. */
public final class KeyHistory {
    private final long collectionId;
    private final ByteString id;
    private final NavigableMap<Long, Change> changesByTs = new TreeMap<>();

    /** An operation that has left no row, such as an upsert below the GC horizon, is equivalent to a delete. */
    private static final class Change {
        long clientVersion = RowSource.NO_VERSION;

        @Nullable
        Consumer<Operation.Builder> contentReader;
    }

    public KeyHistory(long collectionId, ByteString id) {
        this.collectionId = collectionId;
        this.id = id;
    }

    public void addOperation(long commitTs) {
        var _ = getChange(commitTs);
    }

    public void addClientVersion(long commitTs, long version) {
        getChange(commitTs).clientVersion = version;
    }

    /**
     * @param endTs {@link Long#MAX_VALUE} if the row does not end within its segment
     * @param contentReader sets the row's text, vector and attributes
     */
    public void addRow(long commitTs, long endTs, Consumer<Operation.Builder> contentReader) {
        getChange(commitTs).contentReader = contentReader;
        if (endTs != RowTable.NOT_ENDED) {
            addOperation(endTs);
        }
    }

    /** Adds a row without content, for a local copy of which only the keys, timestamps and client versions are read. */
    public void addLostRow(long commitTs, long endTs) {
        addRow(commitTs, endTs, _ -> {});
    }

    private Change getChange(long commitTs) {
        return changesByTs.computeIfAbsent(commitTs, _ -> new Change());
    }

    /** Returns mutations in commit order, without the collection's settings. Each row is read when it is returned. */
    public Iterator<Mutation> iterateMutations() {
        return Iterators.transform(changesByTs.entrySet().iterator(), entry -> {
            Change change = entry.getValue();
            Operation.Builder operation = Operation.newBuilder().setId(id);
            if (change.clientVersion != RowSource.NO_VERSION) {
                operation.setVersion(change.clientVersion);
            }
            if (change.contentReader == null) {
                operation.setIsDelete(true);
            } else {
                change.contentReader.accept(operation);
            }
            return new Mutation(entry.getKey(), collectionId, operation.build());
        });
    }
}
