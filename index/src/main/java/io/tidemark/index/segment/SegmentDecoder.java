package io.tidemark.index.segment;

import com.google.common.collect.Iterators;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.stored.StoredText;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Turns a segment back into mutations, from which its damaged files can be written again. */
public final class SegmentDecoder {
    private SegmentDecoder() {}

    /**
     * Returns, for each key in ascending order, mutations in commit order that give the same snapshots as the segment.
     * Their operations lack the collection's settings.
     *
     * @param segment not a history segment. If it was opened without stored text, each upsert becomes a delete without a
     *     client version, so that no older version reappears and the client can send the document again.
     */
    public static Iterator<List<Mutation>> decodeKeys(Segment segment) {
        RowTable rows = segment.getRowTable();
        return Iterators.transform(rows.iterateKeys(), entry -> decodeKey(entry, rows, segment.findStoredText()));
    }

    private static List<Mutation> decodeKey(KeyEntry entry, RowTable rows, @Nullable StoredText text) {
        // An operation that has left no row, such as an upsert below the GC horizon, is equivalent to a delete.
        NavigableMap<Long, Operation.Builder> operationsByTs = new TreeMap<>();
        LongFunction<Operation.Builder> operationAt = ts -> operationsByTs.computeIfAbsent(
                ts, _ -> Operation.newBuilder().setId(entry.getKey().getId()).setIsDelete(true));
        if (entry.getOperationCount() > 0) {
            var _ = operationAt.apply(entry.getOperationTs(0));
        }
        for (int index = 0; index < entry.getVersionCount(); index++) {
            operationAt.apply(entry.getVersionTs(index)).setVersion(entry.getVersion(index));
        }
        for (int index = 0; index < entry.getRowCount(); index++) {
            int row = entry.getRow(index);
            Operation.Builder operation = operationAt.apply(rows.getCommitTs(row));
            if (text != null) {
                operation
                        .setIsDelete(false)
                        .setText(text.getText(row))
                        .setVector(text.getVector(row))
                        .setAttributes(rows.getAttributes(row));
            }
            if (rows.getEndTs(row) != RowTable.NOT_ENDED) {
                var _ = operationAt.apply(rows.getEndTs(row));
            } else if (text == null) {
                operationsByTs.values().forEach(Operation.Builder::clearVersion);
            }
        }
        return operationsByTs.entrySet().stream()
                .map(operation -> new Mutation(
                        operation.getKey(),
                        entry.getKey().collectionId,
                        operation.getValue().build()))
                .toList();
    }
}
