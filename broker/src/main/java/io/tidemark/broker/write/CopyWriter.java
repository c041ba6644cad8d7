package io.tidemark.broker.write;

import com.google.protobuf.ByteString;
import io.tidemark.api.CopiedRows;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.query.Deadline;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Gives distinct ids of a copy the state that they have in its original, in records of bounded size. Not thread-safe. */
final class CopyWriter {
    private static final int MAX_RECORD_BYTES = 1 << 20;
    private static final int MAX_OPERATION_COUNT = 5000;

    private final WriteService writes;
    private final Collection copy;
    private final Deadline deadline;
    private final List<Operation.Builder> operations = new ArrayList<>();
    private long sizeBytes;

    CopyWriter(WriteService writes, Collection copy, Deadline deadline) {
        this.writes = writes;
        this.copy = copy;
        this.deadline = deadline;
    }

    void addState(StoredDocument state) {
        if (sizeBytes + state.getSerializedSize() > MAX_RECORD_BYTES || operations.size() == MAX_OPERATION_COUNT) {
            flushOperations();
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
    }

    /** Adds an id that has neither a document nor a version. */
    void addAbsentId(ByteString id) {
        addState(StoredDocument.newBuilder().setId(id).setIsDeleted(true).build());
    }

    void flushOperations() {
        if (!operations.isEmpty()) {
            writes.commitToCopy(
                    copy, new WriteRequest(operations, deadline.timeoutMs(), OptionalLong.empty()), deadline);
        }
        operations.clear();
        sizeBytes = 0;
    }
}
