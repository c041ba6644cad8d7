package io.tidemark.index.segment;

import com.google.common.collect.Iterators;
import io.tidemark.api.log.Mutation;
import io.tidemark.index.stored.StoredText;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Turns a segment back into mutations, from which its damaged files can be written again. */
public final class SegmentDecoder {
    private SegmentDecoder() {}

    /**
     * Returns the {@linkplain KeyHistory#iterateMutations mutations} of each key, by key ascending.
     *
     * @param segment if it was opened without stored text, its rows are {@linkplain KeyHistory#addLostRow lost}
     */
    public static Iterator<Mutation> decodeMutations(Segment segment) {
        RowTable rows = segment.getRowTable();
        return Iterators.concat(
                Iterators.transform(rows.iterateKeys(), entry -> decodeKey(entry, rows, segment.findStoredText())));
    }

    private static Iterator<Mutation> decodeKey(KeyEntry entry, RowTable rows, @Nullable StoredText text) {
        KeyHistory history =
                new KeyHistory(entry.getKey().collectionId, entry.getKey().getId());
        if (entry.getOperationCount() > 0) {
            history.addOperation(entry.getOperationTs(0));
        }
        for (int index = 0; index < entry.getVersionCount(); index++) {
            history.addClientVersion(entry.getVersionTs(index), entry.getVersion(index));
        }
        for (int index = 0; index < entry.getRowCount(); index++) {
            int row = entry.getRow(index);
            if (text == null) {
                history.addLostRow(rows.getCommitTs(row), rows.getEndTs(row));
            } else {
                history.addRow(
                        rows.getCommitTs(row),
                        rows.getEndTs(row),
                        upsert -> upsert.setText(text.getText(row))
                                .setVector(text.getVector(row))
                                .setAttributes(rows.getAttributes(row)));
            }
        }
        return history.iterateMutations();
    }
}
