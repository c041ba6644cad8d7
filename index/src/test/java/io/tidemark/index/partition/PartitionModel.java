package io.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.Value;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.filter.RowFilter;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.stored.StoredText;
import io.tidemark.index.stored.StoredTextComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.lucene.util.FixedBitSet;

/** Replays a log naively and compares a snapshot with the result. */
final class PartitionModel {
    private PartitionModel() {}

    static void verifySnapshot(
            PartitionSnapshot snapshot, List<Mutation> log, long collectionId, long snapshotTs, Filter filter) {
        Map<ByteString, StoredDocument> scanned = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        Set<ByteString> ids = new HashSet<>();
        for (Mutation mutation : log) {
            ids.add(mutation.operation().getId());
            if (mutation.collectionId() == collectionId && mutation.commitTs() <= snapshotTs) {
                applyMutation(scanned, mutation);
            }
        }
        verifyScan(snapshot, collectionId, snapshotTs, List.copyOf(scanned.values()));
        Map<ByteString, StoredDocument> expected = Maps.filterValues(scanned, document -> !document.getIsDeleted());
        CollectionSize size = snapshot.estimateSize(collectionId);
        assertThat(size.documentCount()).isEqualTo(expected.size());
        // A larger source is sampled.
        if (log.size() <= 512) {
            assertThat(size.sizeBytes())
                    .isEqualTo(expected.values().stream()
                            .mapToLong(document -> document.getId().size()
                                    + document.getText().size()
                                    + document.getAttributes().size()
                                    + document.getVector().size())
                            .sum());
        }
        Set<ByteString> visibleIds = new HashSet<>();
        for (PartitionSources.Source<StoredText> source :
                snapshot.getSources(StoredTextComponent.INSTANCE).sources()) {
            verifyEndLog(source.rows(), collectionId, snapshotTs);
            verifyRows(source, collectionId, snapshotTs, filter, expected, visibleIds);
        }
        assertThat(visibleIds).isEqualTo(expected.keySet());
        for (ByteString id : ids) {
            assertThat(snapshot.fetchDocument(collectionId, id)).isEqualTo(expected.get(id));
        }
    }

    /** Returns the number of mutations in (afterTs, throughTs] that take effect. */
    static int countEffectiveMutations(List<Mutation> log, long afterTs, long throughTs) {
        Map<Long, Map<ByteString, StoredDocument>> collections = new HashMap<>();
        int count = 0;
        for (Mutation mutation : log) {
            boolean isEffective =
                    applyMutation(collections.computeIfAbsent(mutation.collectionId(), _ -> new HashMap<>()), mutation);
            count += isEffective && mutation.commitTs() > afterTs && mutation.commitTs() <= throughTs ? 1 : 0;
        }
        return count;
    }

    /** {@code documents} also has the deleted ids with a version. Returns true if the mutation takes effect. */
    private static boolean applyMutation(Map<ByteString, StoredDocument> documents, Mutation mutation) {
        Operation operation = mutation.operation();
        StoredDocument previous = documents.get(operation.getId());
        if (operation.hasIfCommitTs()
                && (previous == null
                        || previous.getIsDeleted()
                        || previous.getCommitTs() != operation.getIfCommitTs())) {
            return false;
        }
        if (operation.getIsPatch()) {
            if (previous == null || previous.getIsDeleted()) {
                return false;
            }
            documents.put(
                    operation.getId(),
                    previous.toBuilder()
                            .setCommitTs(mutation.commitTs())
                            .setVector(operation.getVector().isEmpty() ? previous.getVector() : operation.getVector())
                            .setAttributes(patchAttributes(previous.getAttributes(), operation.getAttributes()))
                            .build());
            return true;
        }
        StoredDocument.Builder document = StoredDocument.newBuilder().setId(operation.getId());
        if (previous != null && previous.hasVersion()) {
            long order = Long.compare(operation.getVersion(), previous.getVersion());
            if (operation.hasVersion() && (order < 0 || (order == 0 && !operation.getIsDelete()))) {
                return false;
            }
            document.setVersion(previous.getVersion());
        }
        if (operation.hasVersion()) {
            document.setVersion(operation.getVersion());
        }
        if (operation.getIsDelete()) {
            document.setIsDeleted(true);
        } else {
            document.setCommitTs(mutation.commitTs())
                    .setText(operation.getText())
                    .setVector(operation.getVector())
                    .setAttributes(operation.getAttributes());
        }
        documents.compute(
                operation.getId(),
                (_, _) -> document.getIsDeleted() && !document.hasVersion() ? null : document.build());
        return true;
    }

    private static ByteString patchAttributes(ByteString attributes, ByteString patch) {
        List<Attribute> entries = new ArrayList<>(parseAttributes(attributes).getEntriesList());
        for (Attribute change : parseAttributes(patch).getEntriesList()) {
            entries.replaceAll(entry -> entry.getName().equals(change.getName()) ? change : entry);
            if (!entries.contains(change)) {
                entries.add(change);
            }
        }
        entries.removeIf(entry -> !entry.hasValue());
        return Attributes.newBuilder().addAllEntries(entries).build().toByteString();
    }

    private static void verifyScan(
            PartitionSnapshot snapshot, long collectionId, long snapshotTs, List<StoredDocument> expected) {
        ScanRequest.Builder request = ScanRequest.newBuilder()
                .setMaxDocumentCount(1 + (int) (snapshotTs % 20))
                .setMaxBytes((int) (snapshotTs % 3) * 1000);
        List<StoredDocument> scanned = new ArrayList<>();
        while (scanned.addAll(
                snapshot.scanDocuments(collectionId, request.build()).getDocumentsList())) {
            assertThat(scanned).hasSizeLessThanOrEqualTo(expected.size());
            request.setAfterId(scanned.getLast().getId());
        }
        assertThat(scanned).isEqualTo(expected);
    }

    private static void verifyRows(
            PartitionSources.Source<StoredText> source,
            long collectionId,
            long snapshotTs,
            Filter filter,
            Map<ByteString, StoredDocument> expected,
            Set<ByteString> visibleIds) {
        Rows rows = source.rows();
        RowRange range = rows.getRange(collectionId);
        RowFilter rowFilter = rows.compileFilter(collectionId, filter);
        FixedBitSet bits = rowFilter.getBits();
        int visibleCount = 0;
        for (int row = range.startRow(); row < range.endRow(); row++) {
            if (rows.getCollectionId(row) != collectionId || !rows.isVisible(row, snapshotTs)) {
                continue;
            }
            visibleCount++;
            StoredDocument document = expected.get(rows.getId(row));
            assertThat(document).as("visible row %s", rows.getId(row)).isNotNull();
            assertThat(visibleIds.add(document.getId())).as("visible once").isTrue();
            assertThat(rows.compareId(row, document.getId())).isZero();
            assertThat(rows.getCommitTs(row)).isEqualTo(document.getCommitTs());
            assertThat(source.index().getText(row)).isEqualTo(document.getText());
            boolean isMatch = matchesFilter(filter, parseAttributes(document.getAttributes()));
            assertThat(rowFilter.test(row)).isEqualTo(isMatch);
            assertThat(bits == null ? isMatch : bits.get(row - range.startRow()))
                    .isEqualTo(isMatch);
        }
        assertThat(rows.countVisibleRows(collectionId, snapshotTs)).isEqualTo(visibleCount);
    }

    private static void verifyEndLog(Rows rows, long collectionId, long snapshotTs) {
        RowRange range = rows.getRange(collectionId);
        Set<Integer> endedRows = new HashSet<>();
        for (int index = rows.countEndedRows(collectionId, snapshotTs) - 1; index >= 0; index--) {
            assertThat(endedRows.add(rows.getEndedRow(range, index))).isTrue();
        }
        Set<Integer> expected = new HashSet<>();
        for (int row = range.startRow(); row < range.endRow(); row++) {
            if (rows.getCommitTs(row) <= snapshotTs && !rows.isVisible(row, snapshotTs)) {
                expected.add(row);
            }
        }
        assertThat(endedRows).isEqualTo(expected);
    }

    static Attributes parseAttributes(ByteString attributes) {
        try {
            return Attributes.parseFrom(attributes);
        } catch (InvalidProtocolBufferException exception) {
            throw new AssertionError(exception);
        }
    }

    static boolean matchesFilter(Filter filter, Attributes attributes) {
        return switch (filter.getKindCase()) {
            case STRING_RANGE, EXISTS -> throw new IllegalArgumentException("RandomData generates no filter " + filter);
            case AND -> filter.getAnd().getFiltersList().stream().allMatch(child -> matchesFilter(child, attributes));
            case OR -> filter.getOr().getFiltersList().stream().anyMatch(child -> matchesFilter(child, attributes));
            case NOT -> !matchesFilter(filter.getNot(), attributes);
            case IN -> {
                Value value = findValue(attributes, filter.getIn().getField());
                List<String> elements = value.getStringList().getValuesList();
                yield filter.getIn().getValuesList().stream()
                        .anyMatch(operand -> operand.equals(value)
                                || (operand.hasStringValue() && elements.contains(operand.getStringValue())));
            }
            case RANGE -> {
                Value value = findValue(attributes, filter.getRange().getField());
                yield value.hasIntegerValue()
                        && value.getIntegerValue() >= filter.getRange().getMinimum()
                        && value.getIntegerValue() <= filter.getRange().getMaximum();
            }
            case KIND_NOT_SET -> true;
        };
    }

    private static Value findValue(Attributes attributes, String field) {
        for (Attribute attribute : attributes.getEntriesList()) {
            if (attribute.getName().equals(field)) {
                return attribute.getValue();
            }
        }
        return Value.getDefaultInstance();
    }
}
