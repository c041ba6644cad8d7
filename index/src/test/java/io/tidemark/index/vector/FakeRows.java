package io.tidemark.index.vector;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Filter;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.spi.IndexComponent.Input;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.Rows;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.apache.lucene.util.FixedBitSet;

/** Rows over a list of documents. It supports only range filters, and is not thread-safe. */
final class FakeRows implements Rows {
    /** One segment has lists for several collections, and others have none. */
    private static final VectorComponent COMPONENT = new VectorComponent(/* minListRowCount= */ 1000);

    private final List<TestDocument> documents;
    private final boolean head;
    private final int[] numbers;
    private final long[] commitTimestamps;
    private final long[] endTimestamps;
    private final Map<Long, RowRange> ranges = new HashMap<>();
    private final Map<List<Long>, Integer> visibleCounts = new HashMap<>();
    private final Map<List<Object>, RowFilter> filters = new HashMap<>();

    FakeRows(List<TestDocument> documents, boolean head) {
        this.documents = documents;
        this.head = head;
        numbers = documents.stream().mapToInt(TestDocument::number).toArray();
        commitTimestamps = documents.stream().mapToLong(TestDocument::commitTs).toArray();
        endTimestamps = documents.stream().mapToLong(TestDocument::endTs).toArray();
    }

    static Source<VectorIndex> createSource(List<TestDocument> documents, boolean head) {
        List<TestDocument> ordered = head
                ? documents
                : documents.stream()
                        .sorted(Comparator.comparingLong(TestDocument::collectionId)
                                .thenComparingInt(TestDocument::number))
                        .toList();
        VectorStorage storage = VectorStorage.allocateRows(ordered.size());
        for (int row = 0; row < ordered.size(); row++) {
            storage.writeRow(row, ordered.get(row).vector());
        }
        Rows rows = new FakeRows(ordered, head);
        VectorIndex index = new VectorIndex(storage, false, Map.of(), Map.of());
        int[] rowMap = IntStream.range(0, ordered.size()).toArray();
        return new Source<>(rows, head ? index : writeSegment(rows, List.of(new Input<>(index, rowMap))));
    }

    static VectorIndex writeSegment(Rows rows, List<Input<VectorIndex>> inputs) {
        return openBody(rows, writeBody(rows, inputs));
    }

    static byte[] writeBody(Rows rows, List<Input<VectorIndex>> inputs) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (IndexOutput output = new OutputStreamIndexOutput("test", "test", bytes, 4096)) {
            COMPONENT.writeSegment(rows, inputs, output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    static VectorIndex openBody(Rows rows, byte[] bytes) {
        MemorySegment body = Arena.ofAuto().allocate(bytes.length, 64).copyFrom(MemorySegment.ofArray(bytes));
        return COMPONENT.openSegment(rows, body);
    }

    static Filter createRangeFilter(int minimum, int maximum) {
        return Filter.newBuilder()
                .setRange(Filter.Range.newBuilder()
                        .setField("attribute")
                        .setMinimum(minimum)
                        .setMaximum(maximum))
                .build();
    }

    static boolean matchesFilter(TestDocument document, Filter filter) {
        return document.attribute() >= filter.getRange().getMinimum()
                && document.attribute() <= filter.getRange().getMaximum();
    }

    @Override
    public int getRowCount() {
        return documents.size();
    }

    @Override
    public long getCollectionId(int row) {
        return documents.get(row).collectionId();
    }

    @Override
    public RowRange getRange(long collectionId) {
        return head
                ? new RowRange(0, getRowCount())
                : ranges.computeIfAbsent(collectionId, id -> new RowRange(countRowsBelow(id), countRowsBelow(id + 1)));
    }

    private int countRowsBelow(long collectionId) {
        return (int) documents.stream()
                .filter(document -> document.collectionId() < collectionId)
                .count();
    }

    @Override
    public ByteString getId(int row) {
        return TestDocument.formatId(numbers[row]);
    }

    @Override
    public int compareId(int row, ByteString id) {
        return ByteString.unsignedLexicographicalComparator().compare(getId(row), id);
    }

    @Override
    public long getCommitTs(int row) {
        return commitTimestamps[row];
    }

    @Override
    public boolean isVisible(int row, long snapshotTs) {
        return commitTimestamps[row] <= snapshotTs && snapshotTs < endTimestamps[row];
    }

    @Override
    public int countVisibleRows(long collectionId, long snapshotTs) {
        return visibleCounts.computeIfAbsent(List.of(collectionId, snapshotTs), _ -> (int) documents.stream()
                .filter(document -> document.collectionId() == collectionId && document.isVisible(snapshotTs))
                .count());
    }

    @Override
    public RowFilter evaluateFilter(long collectionId, CompiledFilter compiled) {
        Filter filter = compiled.filter();
        return filters.computeIfAbsent(
                List.of(collectionId, filter), _ -> evaluateFilter(getRange(collectionId), filter));
    }

    private RowFilter evaluateFilter(RowRange range, Filter filter) {
        FixedBitSet bits = new FixedBitSet(range.getRowCount());
        IntStream.range(0, range.getRowCount())
                .filter(i -> matchesFilter(documents.get(range.startRow() + i), filter))
                .forEach(bits::set);
        int matchCount = bits.cardinality();
        return new RowFilter() {
            @Override
            public boolean test(int row) {
                return bits.get(row - range.startRow());
            }

            @Override
            public int estimateRowCount() {
                return matchCount;
            }

            @Override
            public FixedBitSet getBits() {
                return head ? null : bits;
            }
        };
    }

    @Override
    public ByteString getAttributes(int row) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getMaxCommitTs() {
        throw new UnsupportedOperationException();
    }

    @Override
    public int countEndedRows(long collectionId, long snapshotTs) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int getEndedRow(RowRange range, int endLogIndex) {
        throw new UnsupportedOperationException();
    }
}
