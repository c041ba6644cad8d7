package io.tidemark.cli.recovery;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.Collection;
import io.tidemark.client.ChangesResponse;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.lucene.util.IOConsumer;

/** The writes of one collection that only the log has, which a salvage applies to the rows of the segments. */
final class UnflushedChanges {
    private record Change(long commitTs, UnaryOperator<RecoveredRow> effect) {}

    private final Collection collection;
    private final int clusterPartitionCount;
    private final Map<Integer, ListMultimap<String, Change>> changesByPartitionAndId = new HashMap<>();

    UnflushedChanges(Collection collection, int clusterPartitionCount) {
        this.collection = collection;
        this.clusterPartitionCount = clusterPartitionCount;
    }

    /** Requests must be added in commit order. */
    void addRequest(ChangesResponse.Change committed) {
        WriteRequest request = committed.request();
        long commitTs = committed.commitTs();
        request.upserts()
                .forEach(upsert ->
                        addChange(upsert.id(), commitTs, row -> row.applyWrite(commitTs, upsert, upsert.version())));
        for (String id : request.deletes()) {
            Long version = request.deleteVersions().get(id);
            Long ifCommitTs = request.deleteConditions().get(id);
            addChange(
                    id,
                    commitTs,
                    row -> ifCommitTs == null
                            ? row.applyWrite(commitTs, null, version)
                            : row.applyConditionalDelete(ifCommitTs));
        }
        request.patches().forEach(patch -> addChange(patch.id(), commitTs, row -> row.applyPatch(commitTs, patch)));
    }

    private void addChange(String id, long commitTs, UnaryOperator<RecoveredRow> effect) {
        getChanges(Partitioning.getPartition(collection, ByteString.copyFromUtf8(id), clusterPartitionCount))
                .put(id, new Change(commitTs, effect));
    }

    private ListMultimap<String, Change> getChanges(int partition) {
        return changesByPartitionAndId.computeIfAbsent(partition, _ -> ArrayListMultimap.create());
    }

    /**
     * Passes on each id of {@code rows} or of the partition's changes once, with the changes after {@code flushedTs}
     * applied.
     */
    void readRows(int partition, long flushedTs, PartitionRows rows, IOConsumer<RecoveredRow> consumer)
            throws IOException {
        ListMultimap<String, Change> changesById = getChanges(partition);
        IOConsumer<RecoveredRow> applier = stored -> {
            RecoveredRow row = stored;
            for (Change change : changesById.removeAll(stored.id())) {
                row = change.commitTs() > flushedTs ? change.effect().apply(row) : row;
            }
            consumer.accept(row);
        };
        rows.readRows(applier);
        for (String id : List.copyOf(changesById.keySet())) {
            applier.accept(rows.createAbsentRow(id));
        }
    }
}
