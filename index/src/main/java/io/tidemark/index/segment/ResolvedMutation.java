package io.tidemark.index.segment;

import com.google.protobuf.ByteString;
import io.tidemark.api.AttributePatches;
import io.tidemark.api.CopiedRows;
import io.tidemark.api.TextFields;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.stored.StoredText;
import io.tidemark.text.Analyzer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A mutation that takes effect. Readers and indexers derive it from the key's live row and last client version, which no
 * flush, merge or GC horizon changes, so they all agree. See journal/conditional-writes.md.
 *
 * @param patchedRow the live row that a patch copies; null for an upsert or a delete
 */
public record ResolvedMutation(
        DocumentKey key, Mutation mutation, @Nullable SourceRow patchedRow) {
    private static final int ENDED_ROW_SAMPLE_INTERVAL = 32;

    public record SourceRow(RowSource source, int row) {
        /** Adds the row's text, and its vector unless {@code upsert} has one, if the lane loads stored text. */
        Operation completeUpsert(Operation.Builder upsert) {
            StoredText stored = source.findStoredText();
            if (stored != null) {
                upsert.setText(stored.getText(row));
                if (upsert.getVector().isEmpty()) {
                    upsert.setVector(stored.getVector(row));
                }
            }
            return upsert.build();
        }
    }

    public static DocumentKey createKey(Mutation mutation) {
        return new DocumentKey(mutation.collectionId(), mutation.operation().getId());
    }

    /** Returns true if the effect of {@code operation} depends on earlier operations. */
    public static boolean isConditional(Operation operation) {
        return operation.getIsPatch() || operation.hasVersion() || operation.hasIfCommitTs();
    }

    /**
     * Returns null if the mutation changes nothing.
     *
     * @param newestFirst every earlier operation of the partition, without history segments; read only for a conditional mutation
     */
    public static @Nullable ResolvedMutation resolveMutation(Mutation mutation, List<? extends RowSource> newestFirst) {
        return resolveMutation(mutation, createKey(mutation), newestFirst);
    }

    /** As the overload without a key, for the result of {@link #createKey}. */
    public static @Nullable ResolvedMutation resolveMutation(
            Mutation mutation, DocumentKey key, List<? extends RowSource> newestFirst) {
        Operation operation = mutation.operation();
        if (operation.getIsPatch() || operation.hasIfCommitTs()) {
            SourceRow liveRow = findLiveRow(key, newestFirst);
            if (liveRow == null
                    || (operation.hasIfCommitTs()
                            && operation.getIfCommitTs() != liveRow.source().getClientCommitTs(liveRow.row()))) {
                return null;
            }
            if (operation.getIsPatch()) {
                ByteString attributes = liveRow.source().getAttributes(liveRow.row());
                return AttributePatches.exceedsLimits(attributes, operation.getAttributes())
                        ? null
                        : new ResolvedMutation(key, mutation, liveRow);
            }
        }
        if (operation.hasVersion()) {
            long recordedVersion = RowSource.findVersion(newestFirst, key, Long.MAX_VALUE);
            if (!supersedesVersion(operation, recordedVersion)) {
                return null;
            }
        }
        return new ResolvedMutation(key, mutation, null);
    }

    /** Returns true if the versioned {@code operation} applies to a key whose last client version is {@code recordedVersion}. */
    public static boolean supersedesVersion(Operation operation, long recordedVersion) {
        // A copy has the recorded version of its id, which a patch or an unversioned upsert has left unchanged.
        return (operation.getIsDelete() || CopiedRows.hasPrefix(operation.getAttributes()))
                ? operation.getVersion() >= recordedVersion
                : operation.getVersion() > recordedVersion;
    }

    /** The newest source with an operation on the key decides, so a row need not have its end from a newer source. */
    private static @Nullable SourceRow findLiveRow(DocumentKey key, List<? extends RowSource> newestFirst) {
        for (RowSource source : newestFirst) {
            int row = source.getRowTable().findLiveRow(key);
            if (row >= 0) {
                return new SourceRow(source, row);
            }
            if (source.getRowTable().hasOperationAfter(key, source.getHiddenThroughTs())) {
                break;
            }
        }
        return null;
    }

    /**
     * Estimates the work of applying {@code mutation}, in bytes to index. A patch indexes its document again. Removing a
     * replaced or deleted row from the statistics costs far less for each byte, so only a sample of those rows counts.
     *
     * @param index the mutation's position in any list, which selects the sample
     */
    public static long estimateWorkBytes(Mutation mutation, int index, List<? extends RowSource> newestFirst) {
        boolean countsLiveRow =
                mutation.operation().getIsPatch() || (mutation.commitTs() + index) % ENDED_ROW_SAMPLE_INTERVAL == 0;
        ByteString text = mutation.operation().getText();
        return measureBytes(mutation, countsLiveRow ? findLiveRow(createKey(mutation), newestFirst) : null)
                + Analyzer.estimateExpansionBytes(text)
                // Each token of a text field is indexed twice.
                + (TextFields.hasFields(text) ? text.size() : 0)
                + AttributeTerms.estimateExpansionBytes(mutation.operation().getAttributes());
    }

    /** Returns the size of the mutation and of the row that it patches. */
    long getSizeBytes() {
        return measureBytes(mutation, patchedRow);
    }

    private static long measureBytes(Mutation mutation, @Nullable SourceRow liveRow) {
        Operation operation = mutation.operation();
        long vectorBytes = (long) Float.BYTES * operation.getVectorDimensionCount();
        if (liveRow == null) {
            // The vector lane encodes and stores a zero vector for an upsert that has none.
            boolean addsZeroVector = !operation.getIsDelete()
                    && !operation.getIsPatch()
                    && operation.getVector().isEmpty();
            return mutation.getSizeBytes() + (addsZeroVector ? vectorBytes : 0);
        }
        StoredText stored = liveRow.source().findStoredText();
        return (long) mutation.getSizeBytes()
                + liveRow.source().getRowTable().getAttributeSizeBytes(liveRow.row())
                + (stored == null ? vectorBytes : stored.getSizeBytes(liveRow.row()));
    }

    /** Returns the patched row if components may copy its index entries, which a new vector rules out. */
    @Nullable
    SourceRow findCopiedRow() {
        return mutation.operation().getVector().isEmpty() ? patchedRow : null;
    }

    long getClientVersion() {
        return patchedRow == null && mutation.operation().hasVersion()
                ? mutation.operation().getVersion()
                : RowSource.NO_VERSION;
    }

    /** Returns the operation, or the upsert that a patch amounts to. Without stored text, that has only what the patch sets and the attributes. */
    Operation expandOperation() {
        Operation operation = mutation.operation();
        if (patchedRow == null) {
            return operation;
        }
        Operation.Builder upsert = operation.toBuilder()
                .clearIsPatch()
                .setAttributes(AttributePatches.applyPatch(
                                patchedRow.source().getAttributes(patchedRow.row()), operation.getAttributes())
                        .toByteString());
        return patchedRow.completeUpsert(upsert);
    }
}
