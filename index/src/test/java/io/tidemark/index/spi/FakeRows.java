package io.tidemark.index.spi;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Filter;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.filter.RowFilter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Rows with arbitrary timestamps, including rows that end before they are committed. Thread-safe. */
public final class FakeRows implements Rows {
    private static final Comparator<ByteString> ID_ORDER = ByteString.unsignedLexicographicalComparator();

    public final List<? extends RowVersion> versions;

    private final boolean isHead;
    private final int[] endLog;
    private final Map<RowRange, int[]> endLogs = new ConcurrentHashMap<>();
    private final Map<Long, RowRange> ranges = new ConcurrentHashMap<>();
    private final Map<List<Long>, Integer> visibleCounts = new ConcurrentHashMap<>();
    private final Map<List<Object>, RowFilter> filters = new ConcurrentHashMap<>();

    public FakeRows(List<? extends RowVersion> versions, boolean isHead) {
        this.versions = versions;
        this.isHead = isHead;
        endLog = IntStream.range(0, versions.size())
                .filter(row -> versions.get(row).endTs() != Long.MAX_VALUE)
                .boxed()
                .sorted(Comparator.comparingLong(row -> versions.get(row).endTs()))
                .mapToInt(row -> row)
                .toArray();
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
                : ranges.computeIfAbsent(
                        collectionId,
                        _ -> new RowRange(
                                countVersions(version -> version.collectionId() < collectionId),
                                countVersions(version -> version.collectionId() <= collectionId)));
    }

    @Override
    public int @Nullable [] findCollectionRows(long collectionId, int endRow) {
        if (!isHead) {
            return null;
        }
        int[] rows = IntStream.range(0, endRow)
                .filter(row -> getCollectionId(row) == collectionId)
                .toArray();
        return rows.length == endRow ? null : rows;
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
        return versions.stream().mapToLong(RowVersion::commitTs).max().orElse(0);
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
        return visibleCounts.computeIfAbsent(
                List.of(collectionId, snapshotTs),
                _ -> countVersions(version -> version.collectionId() == collectionId && version.isVisible(snapshotTs)));
    }

    @Override
    public RowFilter evaluateFilter(long collectionId, CompiledFilter compiled) {
        return filters.computeIfAbsent(
                List.of(collectionId, compiled.filter()), _ -> matchRows(getRange(collectionId), compiled.filter()));
    }

    private RowFilter matchRows(RowRange range, Filter filter) {
        FixedBitSet bits = new FixedBitSet(range.getRowCount());
        IntStream.range(0, range.getRowCount())
                .filter(bit -> versions.get(range.startRow() + bit).matchesFilter(filter))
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
                return isHead ? null : bits;
            }
        };
    }

    private int countVersions(Predicate<RowVersion> predicate) {
        return (int) versions.stream().filter(predicate).count();
    }
}
