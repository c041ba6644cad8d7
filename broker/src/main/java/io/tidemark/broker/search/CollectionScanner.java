package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.query.Deadline;
import io.tidemark.query.merge.RankDepth;
import io.tidemark.query.merge.Ranking;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Pages through a snapshot. It merges a group of partitions by id, so that a page that is written to another collection
 * spreads over that many partitions too. A cursor's offset counts the finished partitions, and its last hit is the last id.
 */
record CollectionScanner(ReadOpener opener, CursorCodec codec) {
    private static final List<Lane> LANES = List.of(Lane.KEYWORD);
    /** Bounds a page's calls, each of which may exceed its byte limit by one document. */
    private static final int GROUP_PARTITION_COUNT = 8;
    /** A page ends soon after this size. */
    private static final int MAX_PAGE_BYTES = 4 << 20;

    /** Reserved before the first call. A page of large documents reserves the rest once their size is known. */
    private static final long INITIAL_HEAP_BYTES = 2L * MAX_PAGE_BYTES;

    private static final Comparator<StoredDocument> ID_ORDER =
            Comparator.comparing(StoredDocument::getId, ByteString.unsignedLexicographicalComparator());

    ScanPage scanCollection(String name, ScanRequest request, Deadline deadline, Reservation memory) {
        memory.reserveBytes(INITIAL_HEAP_BYTES, deadline);
        long digest = CursorCodec.computeScanDigest(name);
        if (request.cursor() != null) {
            Cursor cursor = codec.decodeCursor(request.cursor());
            cursor.checkRequest(digest, request.snapshot());
            return opener.readAtCursor(
                    name,
                    cursor,
                    LANES,
                    /* isExpensive= */ true,
                    deadline,
                    read -> readPage(read, request, cursor, deadline, memory));
        }
        try (SnapshotRead read = opener.openRead(name, request.snapshot(), LANES, /* isExpensive= */ true, deadline)) {
            return readPage(
                    read,
                    request,
                    Cursor.createStart(read, opener.findEpochId(read), 0, Long.MAX_VALUE, digest),
                    deadline,
                    memory);
        }
    }

    private ScanPage readPage(
            SnapshotRead read, ScanRequest request, Cursor position, Deadline deadline, Reservation memory) {
        List<Integer> partitions = read.getPartitions().stream().boxed().toList();
        List<StoredDocument> entries = new ArrayList<>();
        int groupStart = Math.toIntExact(position.offset());
        ByteString afterId = position.lastHit().getId();
        int remainingBytes = MAX_PAGE_BYTES;
        long reservedBytes = INITIAL_HEAP_BYTES;
        do {
            int groupEnd = Math.min(partitions.size(), groupStart + GROUP_PARTITION_COUNT);
            Ranking<StoredDocument> batch = scanGroup(
                    read,
                    partitions.subList(groupStart, groupEnd),
                    afterId,
                    request.limit() - entries.size(),
                    remainingBytes);
            entries.addAll(batch.elements());
            remainingBytes -= sumBytes(batch.elements());
            // Writing a field copies it.
            long heapBytes =
                    2L * (MAX_PAGE_BYTES - remainingBytes) + DocumentFetcher.DOCUMENT_OVERHEAD_BYTES * entries.size();
            if (heapBytes > reservedBytes) {
                read.reserveResponseBytes(
                        memory, heapBytes - reservedBytes, Math.max(0, heapBytes / 2 - reservedBytes));
                reservedBytes = heapBytes;
            }
            read.releaseResults();
            groupStart = batch.isTruncated() ? groupStart : groupEnd;
            afterId = batch.isTruncated() ? entries.getLast().getId() : ByteString.EMPTY;
            if (groupStart == partitions.size()) {
                return new ScanPage(position.snapshotTs(), entries, null);
            }
            // A short page keeps its progress, which a timeout would discard.
        } while (entries.size() < request.limit()
                && remainingBytes > MAX_PAGE_BYTES / 2
                && deadline.getRemainingNanos() > deadline.getTimeoutNanos() / 2);
        Cursor next = position.advancePosition(
                Math.toIntExact(groupStart - position.offset()),
                0,
                Statistics.getDefaultInstance(),
                SearchAfter.newBuilder().setId(afterId).build());
        return new ScanPage(position.snapshotTs(), entries, codec.encodeCursor(next));
    }

    private static Ranking<StoredDocument> scanGroup(
            SnapshotRead read, List<Integer> group, ByteString afterId, int maxCount, int maxBytes) {
        int depth = RankDepth.computeDepth(maxCount, 1.0 / group.size());
        int partitionBytes = maxBytes / group.size();
        ReaderRequest.Builder request = ReaderRequest.newBuilder();
        request.getScanBuilder().setAfterId(afterId).setMaxDocumentCount(depth).setMaxBytes(partitionBytes);
        List<PendingQuery> queries = new ArrayList<>();
        for (int partition : group) {
            BitSet partitions = new BitSet();
            partitions.set(partition);
            queries.add(read.startQuery(Lane.KEYWORD, partitions, request));
        }
        List<Ranking<StoredDocument>> parts = new ArrayList<>();
        for (PendingQuery query : queries) {
            List<StoredDocument> entries = query.awaitResult().getDocuments().getDocumentsList();
            parts.add(new Ranking<>(entries, entries.size() >= depth || sumBytes(entries) >= partitionBytes));
        }
        return Ranking.mergeRankings(parts, maxCount, ID_ORDER);
    }

    private static int sumBytes(List<StoredDocument> entries) {
        return entries.stream().mapToInt(StoredDocument::getSerializedSize).sum();
    }
}
