package io.tidemark.index.vector.search;

import io.tidemark.index.vector.store.SlotOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Scores every match of one source. It reads the records in their own order, so its slots are record indexes. */
final class ExactScan {
    private final QuerySearch query;
    private final SourceMatches source;
    private final SlotMask.@Nullable ShiftedBits mask;
    /** With a selective filter this runs ahead of the window, because only a full buffer overlaps the cache misses. */
    private int nextRecord;

    ExactScan(QuerySearch query, SourceMatches source) {
        this.query = query;
        this.source = source;
        mask = SlotMask.createInRowOrder(source);
        nextRecord = source.view().startSlot();
    }

    /** Scores a filter's live matches and returns true, unless there are more than {@code limit}. The time follows the smaller number. */
    static boolean scoreFewMatches(QuerySearch query, List<SourceMatches> sources, int limit) {
        long minMatchCount = 0;
        for (SourceMatches source : sources) {
            minMatchCount += source.getMinLiveCount();
        }
        if (query.filter == null || minMatchCount > limit) {
            return false;
        }
        List<int[]> matches = new ArrayList<>();
        int remainingCount = limit;
        for (SourceMatches source : sources) {
            int[] rows = Objects.requireNonNull(source.filter())
                    .listVisibleRows(source.view().rows(), source.view().snapshotTs(), remainingCount);
            if (rows == null) {
                return false;
            }
            matches.add(rows);
            remainingCount -= rows.length;
        }
        RowBuffer buffer = Workspace.getForThread().buffer;
        for (int i = 0; i < sources.size(); i++) {
            int[] rows = matches.get(i);
            for (int start = 0; start < rows.length; start += RowBuffer.CAPACITY) {
                buffer.count = Math.min(RowBuffer.CAPACITY, rows.length - start);
                System.arraycopy(rows, start, buffer.rows, 0, buffer.count);
                offerRows(query, sources.get(i).view(), buffer);
            }
        }
        return true;
    }

    /** Scores the matches that have one of the query's candidate ids. */
    static void scoreCandidates(QuerySearch query, SourceMatches source) {
        int[] rows = source.view().findRows(query.candidateIds);
        RowBuffer buffer = Workspace.getForThread().buffer;
        for (int start = 0; start < rows.length; start += RowBuffer.CAPACITY) {
            buffer.count = Math.min(RowBuffer.CAPACITY, rows.length - start);
            System.arraycopy(rows, start, buffer.rows, 0, buffer.count);
            source.retainMatches(buffer);
            offerRows(query, source.view(), buffer);
        }
    }

    /** Scans of equal ranges take turns on each buffer of records, so only the first misses the cache. */
    static void runScans(List<ExactScan> scans) {
        Map<SlotRange, List<ExactScan>> scansByRange = new LinkedHashMap<>();
        for (ExactScan scan : scans) {
            scansByRange
                    .computeIfAbsent(scan.source.view().getRange(), _ -> new ArrayList<>())
                    .add(scan);
        }
        RowBuffer buffer = Workspace.getForThread().buffer;
        scansByRange.forEach((range, rangeScans) -> {
            for (int slot = range.startSlot(); slot < range.endSlot(); slot += RowBuffer.CAPACITY) {
                for (ExactScan scan : rangeScans) {
                    scan.scanRecords(Math.min(range.endSlot(), slot + RowBuffer.CAPACITY), buffer);
                }
            }
        });
    }

    private void scanRecords(int endSlot, RowBuffer buffer) {
        while (nextRecord < endSlot) {
            if (mask == null) {
                listAllRows(buffer);
                source.retainMatches(buffer);
            } else {
                listMaskedRows(mask, buffer);
            }
            offerRows(query, source.view(), buffer);
        }
    }

    private static void offerRows(QuerySearch query, SourceView source, RowBuffer buffer) {
        query.scoreRows(source, query.hits.getMinimumScore(), buffer);
        for (int i = 0; i < buffer.count; i++) {
            query.hits.offerHit(buffer.scores[i], source, buffer.rows[i]);
        }
    }

    private void listAllRows(RowBuffer buffer) {
        SlotOrder order = source.view().table().getOrder();
        int firstRecord = nextRecord;
        int count = Math.min(RowBuffer.CAPACITY, source.view().endSlot() - firstRecord);
        for (int i = 0; i < count; i++) {
            buffer.rows[i] = order.getRecordRow(firstRecord + i);
        }
        buffer.count = count;
        nextRecord += count;
    }

    private void listMaskedRows(SlotMask.ShiftedBits matches, RowBuffer buffer) {
        int firstRow = source.view().table().getOrder().getRecordRow(0);
        int endRecord = source.view().endSlot();
        int count = 0;
        int record = nextRecord & -Long.SIZE;
        for (; record < endRecord && count <= RowBuffer.CAPACITY - Long.SIZE; record += Long.SIZE) {
            // A head's filter can include rows that were appended after the view was created.
            long word = matches.getWord(record / Long.SIZE) & (-1L >>> -Math.min(Long.SIZE, endRecord - record));
            for (; word != 0; word &= word - 1) {
                buffer.rows[count++] = firstRow + record + Long.numberOfTrailingZeros(word);
            }
        }
        buffer.count = count;
        nextRecord = record;
    }
}
