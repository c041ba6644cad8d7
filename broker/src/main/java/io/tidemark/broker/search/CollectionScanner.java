package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.fanout.Deadline;
import io.tidemark.broker.fanout.Round;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Pages through a snapshot partition by partition. A cursor's offset is the partition, and its last hit the last id. */
record CollectionScanner(ReadOpener opener, CursorCodec codec) {
    private static final List<Lane> LANES = List.of(Lane.KEYWORD);
    /** A page ends with the document that passes this size. */
    private static final int MAX_PAGE_BYTES = 4 << 20;

    ScanPage scanCollection(String name, ScanRequest request, Deadline deadline, Reservation memory) {
        memory.reserveBytes(2L * MAX_PAGE_BYTES);
        long digest = CursorCodec.computeScanDigest(name);
        if (request.cursor() != null) {
            Cursor cursor = codec.decodeCursor(request.cursor());
            cursor.checkRequest(digest, request.snapshot());
            return opener.readAtCursor(
                    name, cursor, LANES, deadline, read -> readPage(read, request, cursor, deadline));
        }
        try (SnapshotRead read = opener.openRead(name, request.snapshot(), LANES, deadline)) {
            return readPage(read, request, Cursor.createStart(read, 0, Long.MAX_VALUE, digest), deadline);
        }
    }

    private ScanPage readPage(SnapshotRead read, ScanRequest request, Cursor position, Deadline deadline) {
        List<StoredDocument> entries = new ArrayList<>();
        int partition = read.getPartitions().nextSetBit(Math.toIntExact(position.offset()));
        ByteString afterId = position.lastHit().getId();
        int remainingBytes = MAX_PAGE_BYTES;
        do {
            List<StoredDocument> batch =
                    scanPartition(read, partition, afterId, request.limit() - entries.size(), remainingBytes);
            for (StoredDocument entry : batch) {
                entries.add(entry);
                remainingBytes -= entry.getSerializedSize();
            }
            afterId = batch.isEmpty() ? ByteString.EMPTY : batch.getLast().getId();
            if (batch.isEmpty()) {
                partition = read.getPartitions().nextSetBit(partition + 1);
            }
            if (partition < 0) {
                return new ScanPage(position.snapshotTs(), entries, null);
            }
            // A short page keeps its progress, which a timeout would discard.
        } while (entries.size() < request.limit()
                && remainingBytes > 0
                && deadline.getRemainingNanos() > deadline.getTimeoutNanos() / 2);
        Cursor next = position.advancePosition(
                Math.toIntExact(partition - position.offset()),
                0,
                Statistics.getDefaultInstance(),
                SearchAfter.newBuilder().setId(afterId).build());
        return new ScanPage(position.snapshotTs(), entries, codec.encodeCursor(next));
    }

    private static List<StoredDocument> scanPartition(
            SnapshotRead read, int partition, ByteString afterId, int maxDocumentCount, int maxBytes) {
        BitSet partitions = new BitSet();
        partitions.set(partition);
        Round round = read.getFanOut().startRound(Lane.KEYWORD, partitions, _ -> {
            ReaderRequest.Builder request = ReaderRequest.newBuilder();
            request.getScanBuilder()
                    .setAfterId(afterId)
                    .setMaxDocumentCount(maxDocumentCount)
                    .setMaxBytes(maxBytes);
            return request;
        });
        read.getFanOut().awaitRound(round);
        return round.getResults().getFirst().response().getDocuments().getDocumentsList();
    }
}
