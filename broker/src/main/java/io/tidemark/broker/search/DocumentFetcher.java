package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TextFields;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.StoredDocuments;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;

/**
 * Reads stored documents in rounds of bounded size. Sizes are unknown before a fetch, so a reader stops at a byte limit,
 * and the limit grows only with the memory that the request has reserved.
 *
 * @param searchedFieldMask readers send no other text field, whatever {@code fields} selects
 * @param includesDeleted if true, a deleted id with a version counts as a live document
 * @param measuresContent if true, each document has {@code content_bytes}
 */
record DocumentFetcher(
        SnapshotRead read,
        FieldSelection fields,
        int searchedFieldMask,
        boolean includesDeleted,
        boolean measuresContent,
        List<Filter> testedFilters) {
    /** The objects of a stored document, without the contents of its fields. */
    static final long DOCUMENT_OVERHEAD_BYTES = 192;

    private static final int MAX_RESULT_BYTES = 64 << 20;
    private static final int MIN_ROUND_BYTES = 128 << 10;
    private static final int MAX_ROUND_BYTES = 2 << 20;
    /** A reader answers a fetch of up to this many ids at once, and queues a larger one behind its paced searches. */
    private static final int MAX_ROUND_ID_COUNT = 128;
    /** Applies after a round that read all of its ids; large documents are read one round at a time. */
    private static final int MAX_CONCURRENT_ROUND_COUNT = 4;
    /** Bounds a round with a permit, to which each reader may return a document of any size. */
    private static final int MAX_PERMIT_PARTITION_COUNT = 4;
    /** Every round repeats the attribute names, so above this total length only the broker selects attributes. */
    private static final int MAX_SENT_NAME_LENGTH = 4 << 10;

    /** The live documents among the first {@code readIdCount} ids of a round. */
    private record Batch(List<StoredDocument> documents, int readIdCount) {}

    private record PendingBatch(PendingQuery query, List<ByteString> ids, int partitionCount) {}

    DocumentFetcher(SnapshotRead read, FieldSelection fields, int searchedFieldMask) {
        this(read, fields, searchedFieldMask, /* includesDeleted= */ false, /* measuresContent= */ false, List.of());
    }

    /** Returns the live documents among the distinct {@code ids}, in that order. */
    List<StoredDocument> fetchDocuments(List<ByteString> ids, Reservation memory) {
        List<StoredDocument> documents = new ArrayList<>(ids.size());
        fetchBatches(ids, (batch, retainedBytes) -> {
            long batchBytes = 0;
            long overheadBytes = 0;
            for (StoredDocument stored : batch) {
                StoredDocument document = fields.trimDocument(stored);
                documents.add(document);
                overheadBytes += DOCUMENT_OVERHEAD_BYTES + document.getId().size();
                batchBytes += document.getText().size()
                        + document.getAttributes().size()
                        + document.getVector().size();
            }
            long reservedBytes = estimateHeapBytes(retainedBytes);
            read.reserveResponseBytes(
                    memory,
                    overheadBytes + estimateHeapBytes(retainedBytes + batchBytes) - reservedBytes,
                    Math.max(0, overheadBytes + retainedBytes + batchBytes - reservedBytes));
            return batchBytes;
        });
        return documents;
    }

    /** G1 rounds a large array up to whole regions, which can double it. The next round's responses are included. */
    private static long estimateHeapBytes(long retainedBytes) {
        long largeBytes = Math.max(0, retainedBytes - MIN_ROUND_BYTES);
        return retainedBytes + largeBytes + 4 * Math.min(largeBytes, MAX_ROUND_BYTES);
    }

    /** Passes the live documents among the distinct {@code ids} to {@code visitor}, and retains none. */
    void visitDocuments(List<ByteString> ids, Consumer<StoredDocument> visitor) {
        fetchBatches(ids, (batch, _) -> {
            batch.forEach(visitor);
            return 0;
        });
    }

    /** {@code consumer} receives the documents in order and the bytes retained so far, and returns the bytes that it adds. */
    private void fetchBatches(List<ByteString> ids, ToLongBiFunction<List<StoredDocument>, Long> consumer) {
        long totalBytes = 0;
        int roundCount = 1;
        int narrowEnd = 0;
        for (int start = 0; start < ids.size(); ) {
            int maxBytes = Math.clamp(totalBytes / roundCount, MIN_ROUND_BYTES, MAX_ROUND_BYTES);
            int idCount = start < narrowEnd ? MAX_PERMIT_PARTITION_COUNT : MAX_ROUND_ID_COUNT;
            List<PendingBatch> pendingBatches = new ArrayList<>(roundCount);
            for (int next = start; next < ids.size() && pendingBatches.size() < roundCount; next += idCount) {
                pendingBatches.add(startBatch(ids.subList(next, Math.min(ids.size(), next + idCount)), maxBytes));
            }
            roundCount = MAX_CONCURRENT_ROUND_COUNT;
            for (PendingBatch pending : pendingBatches) {
                if (pending.partitionCount() > MAX_PERMIT_PARTITION_COUNT
                        && pending.query().needsPermit()) {
                    narrowEnd = start + pending.ids().size();
                    roundCount = 1;
                    break;
                }
                Batch batch = orderDocuments(pending.query().awaitResult().getDocuments(), pending.ids());
                start += batch.readIdCount();
                totalBytes += consumer.applyAsLong(batch.documents(), totalBytes);
                checkResultSize(totalBytes);
                if (batch.readIdCount() < pending.ids().size()) {
                    roundCount = 1;
                    break;
                }
            }
            read.releaseResults();
        }
        read.finishLargeResponses();
    }

    private static void checkResultSize(long totalBytes) {
        if (totalBytes > MAX_RESULT_BYTES) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "The documents of this response exceed the limit of " + MAX_RESULT_BYTES
                            + " bytes; lower 'limit', send fewer 'ids' or select fewer 'fields'");
        }
    }

    private PendingBatch startBatch(List<ByteString> ids, int maxBytes) {
        int textFieldMask = fields.hasAllText() ? searchedFieldMask : findNamedFields();
        FetchRequest.Builder request = FetchRequest.newBuilder()
                .setMaxBytes(maxBytes)
                .setIncludesDeleted(includesDeleted)
                .setMeasuresContent(measuresContent)
                .addAllTestedFilters(testedFilters)
                .setOmitsText(!fields.hasAllText() && textFieldMask == 0)
                .setTextFieldMask(textFieldMask)
                .setOmitsVector(!fields.hasVector());
        if (!fields.hasAllAttributes()
                && fields.attributeNames().stream().mapToInt(String::length).sum() <= MAX_SENT_NAME_LENGTH) {
            request.setSelectsAttributes(true).addAllAttributeNames(fields.attributeNames());
        }
        BitSet partitions = new BitSet();
        for (ByteString id : ids) {
            int partition = read.getPartition(id);
            request.addIds(id).addPartitions(partition);
            partitions.set(partition);
        }
        return new PendingBatch(
                read.startQuery(
                        Lane.KEYWORD, partitions, ReaderRequest.newBuilder().setFetch(request)),
                ids,
                partitions.cardinality());
    }

    /** Returns a bit for each searched text field that {@code fields} names. */
    private int findNamedFields() {
        int namedBits = 0;
        for (int number = 0; number < read.getCollection().getTextFieldsCount(); number++) {
            namedBits |= fields.textNames()
                            .contains(read.getCollection().getTextFields(number).getName())
                    ? 1 << number
                    : 0;
        }
        return searchedFieldMask == TextFields.ALL_FIELDS ? namedBits : namedBits & searchedFieldMask;
    }

    /** Keeps the documents before the first id that some reader did not read. */
    private static Batch orderDocuments(StoredDocuments stored, List<ByteString> ids) {
        int readIdCount = ids.size() - stored.getUnreadIdCount();
        // A round has few ids, and each reader returns its documents in their order.
        List<StoredDocument> documents = new ArrayList<>(stored.getDocumentsList());
        int orderedCount = 0;
        for (ByteString id : ids.subList(0, readIdCount)) {
            for (int index = orderedCount; index < documents.size(); index++) {
                if (documents.get(index).getId().equals(id)) {
                    Collections.swap(documents, orderedCount++, index);
                    break;
                }
            }
        }
        return new Batch(documents.subList(0, orderedCount), readIdCount);
    }
}
