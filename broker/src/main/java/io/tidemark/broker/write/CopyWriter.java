package io.tidemark.broker.write;

import com.google.protobuf.ByteString;
import io.tidemark.api.CopiedRows;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.query.Deadline;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Gives a list of distinct ids of a copy the state that they have in its original, in order and in records of bounded size. */
final class CopyWriter {
    private static final int MAX_RECORD_BYTES = 1 << 20;
    private static final int MAX_OPERATION_COUNT = 5000;

    private final WriteService writes;
    private final Collection copy;
    private final List<ByteString> ids;
    private final Deadline deadline;
    private final Consumer<ByteString> progressListener;
    private final List<Operation.Builder> operations = new ArrayList<>();
    private long sizeBytes;
    private int addedIdCount;

    /** @param progressListener receives the first uncommitted id after each record but the last */
    CopyWriter(
            WriteService writes,
            Collection copy,
            List<ByteString> ids,
            Deadline deadline,
            Consumer<ByteString> progressListener) {
        this.writes = writes;
        this.copy = copy;
        this.ids = ids;
        this.deadline = deadline;
        this.progressListener = progressListener;
    }

    /** The ids that the order of the calls omits have neither a document nor a version. Ignores an id that was added before. */
    void addState(StoredDocument state) {
        int absentCount = ids.subList(addedIdCount, ids.size()).indexOf(state.getId());
        if (absentCount >= 0) {
            addAbsentIds(absentCount);
            addOperation(state);
        }
    }

    /** Treats the remaining ids as absent, and commits the last record. */
    void finishIds() {
        addAbsentIds(ids.size() - addedIdCount);
        commitRecord();
    }

    private void addAbsentIds(int count) {
        for (ByteString id : ids.subList(addedIdCount, addedIdCount + count)) {
            addOperation(
                    StoredDocument.newBuilder().setId(id).setIsDeleted(true).build());
        }
    }

    private void addOperation(StoredDocument state) {
        if (!operations.isEmpty()
                && (sizeBytes + state.getSerializedSize() > MAX_RECORD_BYTES
                        || operations.size() == MAX_OPERATION_COUNT)) {
            commitRecord();
            progressListener.accept(state.getId());
        }
        Operation.Builder operation =
                Operation.newBuilder().setId(state.getId()).setIsDelete(state.getIsDeleted());
        if (state.hasVersion()) {
            operation.setVersion(state.getVersion());
        }
        if (!state.getIsDeleted()) {
            operation
                    .setText(state.getText())
                    .setVector(state.getVector())
                    .setAttributes(CopiedRows.addPrefix(state.getAttributes(), CopiedRows.getClientCommitTs(state)));
        }
        operations.add(operation);
        sizeBytes += state.getSerializedSize();
        addedIdCount++;
    }

    private void commitRecord() {
        try {
            writes.commitToCopy(
                    copy, new WriteRequest(operations, deadline.timeoutMs(), OptionalLong.empty()), deadline);
        } catch (TidemarkException failure) {
            // The read that calls this writer would take collection_not_found for a drop of the original, and start
            // again.
            throw switch (failure.getCode()) {
                case COLLECTION_NOT_FOUND ->
                    new TidemarkException(
                            ErrorCode.UNAVAILABLE, "Another step has fenced or ended '" + copy.getName() + "'; retry");
                case COMMIT_UNKNOWN ->
                    new TidemarkException(
                            ErrorCode.UNAVAILABLE,
                            "The log did not confirm a write to '" + copy.getName() + "'; retry");
                default -> failure;
            };
        }
        operations.clear();
        sizeBytes = 0;
    }
}
