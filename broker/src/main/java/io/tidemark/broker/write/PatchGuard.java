package io.tidemark.broker.write;

import com.google.protobuf.ByteString;
import io.tidemark.api.AttributePatches;
import io.tidemark.api.CommitUnknownException;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.catalog.CollectionService;
import io.tidemark.broker.search.DocumentService;
import io.tidemark.broker.snapshot.SnapshotRequest;
import io.tidemark.query.Deadline;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * Ensures that no patch is acknowledged and then skipped for the size of its result. A read before the commit refuses
 * such a request, and a read at the commit detects a concurrent write that made the result too large. See
 * journal/conditional-writes.md.
 */
public record PatchGuard(
        ClusterView view, CollectionService collections, WriteService writes, DocumentService documents) {
    private static final long RETRY_DELAY_NANOS = 20_000_000;

    /** As {@link WriteService#commitWrite}. Only a request with patches needs a reader. */
    public long commitWrite(String name, WriteRequest request, Deadline deadline, Reservation memory) {
        Map<ByteString, ByteString> patchesById = new LinkedHashMap<>();
        for (Operation.Builder operation : request.operations()) {
            if (operation.getIsPatch()) {
                patchesById.put(operation.getId(), operation.getAttributes());
            }
        }
        if (patchesById.isEmpty()) {
            return writes.commitWrite(name, request, 0, deadline);
        }
        PatchedDocuments patched = new PatchedDocuments(name, patchesById, deadline, memory);
        patched.checkLimits();
        long commitTs = writes.commitWrite(name, request, patched.attributeBytes / patchesById.size(), deadline);
        patched.confirmPatches(commitTs);
        return commitTs;
    }

    private static String describeExcess(List<ByteString> ids) {
        return "the patch of id '" + ids.getFirst().toStringUtf8() + "'"
                + (ids.size() > 1 ? " (and " + (ids.size() - 1) + " more)" : "")
                + " would leave the document with over " + AttributePatches.MAX_PATCHED_ATTRIBUTE_BYTES
                + " bytes of attributes or over " + AttributePatches.MAX_PATCHED_VALUE_COUNT + " attribute values";
    }

    /** The documents that one request patches. */
    private final class PatchedDocuments {
        private final String name;
        private final Map<ByteString, ByteString> patchesById;
        private final Deadline deadline;
        private final Reservation memory;
        private int reservedBytes;
        /** Of all documents in the latest read. */
        private long attributeBytes;

        PatchedDocuments(String name, Map<ByteString, ByteString> patchesById, Deadline deadline, Reservation memory) {
            this.name = name;
            this.patchesById = patchesById;
            this.deadline = deadline;
            this.memory = memory;
        }

        void checkLimits() {
            if (listOversizedIds().isEmpty()) {
                return;
            }
            // The view may lack a write that shrank the document and that another broker has acknowledged.
            collections.getCurrentCollection(name, deadline);
            List<ByteString> ids = listOversizedIds();
            if (!ids.isEmpty()) {
                throw new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        "In 'patches', " + describeExcess(ids) + "; remove attributes by setting them to null");
            }
        }

        void confirmPatches(long commitTs) {
            List<ByteString> ids = listSkippedIds(commitTs);
            if (!ids.isEmpty()) {
                throw new CommitUnknownException(
                        "The write committed at " + commitTs
                                + " without some of its patches: after a concurrent write, " + describeExcess(ids)
                                + "; get the documents at that snapshot_ts",
                        commitTs);
            }
        }

        private List<ByteString> listOversizedIds() {
            try {
                return listIds(
                        SnapshotRequest.createFresh(view.getLatestCut().getTs()),
                        document -> AttributePatches.exceedsLimits(
                                document.getAttributes(), Objects.requireNonNull(patchesById.get(document.getId()))));
            } catch (TidemarkException e) {
                // A write has fewer error codes than a read.
                throw e.getCode().isRetryable() && e.getCode() != ErrorCode.OVERLOADED
                        ? new TidemarkException(
                                ErrorCode.UNAVAILABLE, "Cannot read the documents of 'patches': " + e.getMessage())
                        : e;
            }
        }

        private List<ByteString> listSkippedIds(long commitTs) {
            while (true) {
                try {
                    return listIds(
                            SnapshotRequest.createExact(commitTs), document -> document.getCommitTs() < commitTs);
                } catch (TidemarkException e) {
                    if (e.getCode() == ErrorCode.COLLECTION_NOT_FOUND) {
                        // It was dropped after the commit, so no read can miss a patch.
                        return List.of();
                    }
                    if (!e.getCode().isRetryable()
                            || deadline.getRemainingNanos() <= RETRY_DELAY_NANOS
                            || Thread.currentThread().isInterrupted()) {
                        throw new CommitUnknownException(
                                "The write committed at " + commitTs
                                        + ", but no reader confirmed that its patches applied: " + e.getMessage(),
                                commitTs);
                    }
                    LockSupport.parkNanos(RETRY_DELAY_NANOS);
                }
            }
        }

        private List<ByteString> listIds(SnapshotRequest snapshot, Predicate<StoredDocument> predicate) {
            List<ByteString> ids = new ArrayList<>();
            attributeBytes = 0;
            documents.visitAttributes(name, List.copyOf(patchesById.keySet()), snapshot, deadline, document -> {
                int missingBytes = Math.max(0, document.getAttributes().size() - reservedBytes);
                reservedBytes += missingBytes;
                attributeBytes += document.getAttributes().size();
                memory.reserveBytes(missingBytes, deadline);
                if (predicate.test(document)) {
                    ids.add(document.getId());
                }
            });
            return ids;
        }
    }
}
