package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.spi.Rows.RowFilter;
import io.tidemark.index.spi.Rows.RowRange;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexOutput;
import org.apache.lucene.util.FixedBitSet;

/** Rows with arbitrary commit and end timestamps, including rows that end before they are committed. */
final class FakeRows implements Rows {
    private static final Comparator<ByteString> ID_ORDER = ByteString.unsignedLexicographicalComparator();

    private final List<Version> versions;
    private final boolean isHead;
    private final int[] endLog;
    private final Map<RowRange, int[]> endLogs = new ConcurrentHashMap<>();

    FakeRows(List<Version> versions, boolean isHead) {
        this.versions = versions;
        this.isHead = isHead;
        endLog = IntStream.range(0, versions.size())
                .filter(row -> versions.get(row).endTs() != Long.MAX_VALUE)
                .boxed()
                .sorted(Comparator.comparingLong(row -> versions.get(row).endTs()))
                .mapToInt(row -> row)
                .toArray();
    }

    static Source<KeywordIndex> createHead(List<Version> versions) {
        FakeRows rows = new FakeRows(
                versions.stream()
                        .sorted(Comparator.comparingLong(Version::commitTs))
                        .toList(),
                true);
        IndexComponent.Head<KeywordIndex> head = KeywordComponent.INSTANCE.createHead(rows);
        rows.versions.forEach(version -> head.appendRow(
                version.collectionId(),
                Operation.newBuilder()
                        .setText(ByteString.copyFromUtf8(version.text()))
                        .build()));
        return new Source<>(rows, head.getIndex());
    }

    static Source<KeywordIndex> writeSegment(List<Source<KeywordIndex>> sources, Predicate<Version> isRetained)
            throws IOException {
        List<Version> versions = sources.stream()
                .flatMap(source -> ((FakeRows) source.rows()).versions.stream())
                .filter(isRetained)
                .sorted(Comparator.comparingLong(Version::collectionId).thenComparing(Version::id, ID_ORDER))
                .toList();
        Map<ByteString, Integer> newRows = new HashMap<>();
        versions.forEach(version -> newRows.put(version.id(), newRows.size()));
        List<IndexComponent.Input<KeywordIndex>> inputs = new ArrayList<>();
        for (Source<KeywordIndex> source : sources) {
            int[] rowMap = ((FakeRows) source.rows())
                    .versions.stream()
                            .mapToInt(version -> newRows.getOrDefault(version.id(), -1))
                            .toArray();
            inputs.add(new IndexComponent.Input<>(source.index(), rowMap));
        }
        FakeRows rows = new FakeRows(versions, false);
        ByteBuffersDataOutput bytes = new ByteBuffersDataOutput();
        try (ByteBuffersIndexOutput output = new ByteBuffersIndexOutput(bytes, "test", "test")) {
            KeywordComponent.INSTANCE.writeSegment(rows, inputs, output);
        }
        MemorySegment body =
                Arena.global().allocate(bytes.size(), 64).copyFrom(MemorySegment.ofArray(bytes.toArrayCopy()));
        return new Source<>(rows, KeywordComponent.INSTANCE.openSegment(rows, body));
    }

    @Override
    public int getRowCount() {
        return versions.size();
    }

    @Override
    public long getCollectionId(int row) {
        return versions.get(row).collectionId();
    }

    @Override
    public RowRange getRange(long collectionId) {
        return isHead
                ? new RowRange(0, versions.size())
                : new RowRange(
                        countVersions(version -> version.collectionId() < collectionId),
                        countVersions(version -> version.collectionId() <= collectionId));
    }

    @Override
    public ByteString getId(int row) {
        return versions.get(row).id();
    }

    @Override
    public int compareId(int row, ByteString id) {
        return ID_ORDER.compare(getId(row), id);
    }

    @Override
    public long getCommitTs(int row) {
        return versions.get(row).commitTs();
    }

    @Override
    public ByteString getAttributes(int row) {
        return ByteString.EMPTY;
    }

    @Override
    public boolean isVisible(int row, long snapshotTs) {
        return versions.get(row).isVisible(snapshotTs);
    }

    @Override
    public long getMaxCommitTs() {
        return versions.stream().mapToLong(Version::commitTs).max().orElse(0);
    }

    @Override
    public int countEndedRows(long collectionId, long snapshotTs) {
        int[] rangeLog = getEndLog(getRange(collectionId));
        // Opening asks for all of them. The remaining rows end as if after that.
        return snapshotTs == Long.MAX_VALUE
                ? rangeLog.length / 2
                : (int) IntStream.of(rangeLog)
                        .filter(row -> versions.get(row).endTs() <= snapshotTs)
                        .count();
    }

    @Override
    public int getEndedRow(RowRange range, int endLogIndex) {
        return getEndLog(range)[endLogIndex];
    }

    private int[] getEndLog(RowRange range) {
        return endLogs.computeIfAbsent(
                range,
                _ -> IntStream.of(endLog)
                        .filter(row -> row >= range.startRow() && row < range.endRow())
                        .toArray());
    }

    @Override
    public int countVisibleRows(long collectionId, long snapshotTs) {
        return countVersions(version -> version.collectionId() == collectionId && version.isVisible(snapshotTs));
    }

    @Override
    public RowFilter evaluateFilter(long collectionId, CompiledFilter compiled) {
        Filter filter = compiled.filter();
        RowRange range = getRange(collectionId);
        FixedBitSet bits = new FixedBitSet(range.getRowCount());
        IntStream.range(0, range.getRowCount())
                .filter(bit -> versions.get(range.startRow() + bit).matchesFilter(filter))
                .forEach(bits::set);
        return new RowFilter() {
            @Override
            public boolean test(int row) {
                return bits.get(row - range.startRow());
            }

            @Override
            public int estimateRowCount() {
                return bits.cardinality();
            }

            @Override
            public FixedBitSet getBits() {
                return isHead ? null : bits;
            }
        };
    }

    private int countVersions(Predicate<Version> predicate) {
        return (int) versions.stream().filter(predicate).count();
    }
}
