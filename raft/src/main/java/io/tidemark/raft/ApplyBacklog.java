package io.tidemark.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;

/**
 * Bounds the entries that a follower has received and not yet applied, which Ratis keeps on the heap. Without a bound,
 * those that arrive during a long replay would fill it. Confined to the member's inbound executor.
 */
final class ApplyBacklog {
    private static final long MAX_BYTES = 2L * RaftMember.LOG_SEGMENT_BYTES;

    private record Append(long lastIndex, int sizeBytes) {}

    private final RaftServer.Division division;
    private final Deque<Append> appends = new ArrayDeque<>();
    private long sizeBytes;

    ApplyBacklog(RaftServer.Division division) {
        this.division = division;
    }

    /** Returns false if the entries of {@code request} must wait until more entries are applied. */
    boolean tryAddEntries(AppendEntriesRequestProto request) {
        if (request.getEntriesCount() == 0) {
            return true;
        }
        long appliedIndex = division.getInfo().getLastAppliedIndex();
        while (!appends.isEmpty() && appends.getFirst().lastIndex() <= appliedIndex) {
            sizeBytes -= appends.removeFirst().sizeBytes();
        }
        // Ratis refused these appends, or this request replaces them.
        while (!appends.isEmpty()
                && appends.getLast().lastIndex() >= request.getEntries(0).getIndex()) {
            sizeBytes -= appends.removeLast().sizeBytes();
        }
        // Uncommitted entries may need a later entry to commit, so they alone refuse nothing.
        if (sizeBytes >= MAX_BYTES && appliedIndex < division.getRaftLog().getLastCommittedIndex()) {
            return false;
        }
        appends.add(new Append(request.getEntriesList().getLast().getIndex(), request.getSerializedSize()));
        sizeBytes += request.getSerializedSize();
        return true;
    }
}
