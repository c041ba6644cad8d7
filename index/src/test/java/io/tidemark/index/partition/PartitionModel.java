package io.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.Value;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.stored.StoredText;
import io.tidemark.index.stored.StoredTextComponent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.FixedBitSet;

/** Replays a log naively and compares a snapshot with the result. */
final class PartitionModel {
    private PartitionModel() {}

    static void verifySnapshot(
            PartitionSnapshot snapshot, List<Mutation> log, long collectionId, long snapshotTs, Filter filter) {
        Map<ByteString, StoredDocument> expected = new HashMap<>();
        Set<ByteString> ids = new HashSet<>();
        for (Mutation mutation : log) {
            Operation operation = mutation.operation();
            ids.add(operation.getId());
            if (mutation.collectionId() == collectionId && mutation.commitTs() <= snapshotTs) {
                expected.compute(
                        operation.getId(),
                        (id, _) -> operation.getIsDelete()
                                ? null
                                : StoredDocument.newBuilder()
                                        .setId(id)
                                        .setCommitTs(mutation.commitTs())
                                        .setText(operation.getText())
                                        .setAttributes(operation.getAttributes())
                                        .build());
            }
        }
        Set<ByteString> visibleIds = new HashSet<>();
        for (PartitionSources.Source<StoredText> source :
                snapshot.getSources(StoredTextComponent.INSTANCE).sources()) {
            verifyEndLog(source.rows(), snapshotTs);
            verifyRows(source, collectionId, snapshotTs, filter, expected, visibleIds);
        }
        assertThat(visibleIds).isEqualTo(expected.keySet());
        for (ByteString id : ids) {
            assertThat(snapshot.fetchDocument(collectionId, id)).isEqualTo(expected.get(id));
        }
    }

    private static void verifyRows(
            PartitionSources.Source<StoredText> source,
            long collectionId,
            long snapshotTs,
            Filter filter,
            Map<ByteString, StoredDocument> expected,
            Set<ByteString> visibleIds) {
        Rows rows = source.rows();
        Rows.RowRange range = rows.getRange(collectionId);
        Rows.RowFilter rowFilter = rows.compileFilter(collectionId, filter);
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

    private static void verifyEndLog(Rows rows, long snapshotTs) {
        Set<Integer> endedRows = new HashSet<>();
        for (int index = rows.countEndedRows(snapshotTs) - 1; index >= 0; index--) {
            assertThat(endedRows.add(rows.getEndedRow(index))).isTrue();
        }
        Set<Integer> expected = new HashSet<>();
        for (int row = rows.getRowCount() - 1; row >= 0; row--) {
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
