package io.tidemark.log;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.LogShard;
import io.tidemark.log.proto.Batch;
import io.tidemark.raft.StoredRaftLog;
import java.io.IOException;
import java.nio.file.Path;

/** Replays a member's directory without starting the member. */
public final class StoredShard {
    /** How the stored records compare with those that the controllers have sequenced. */
    public enum Numbering {
        EQUAL,
        DIFFERENT,
        /** Nothing is sequenced, or the directory lacks some of it. */
        UNKNOWN
    }

    private StoredShard() {}

    public static Numbering compareNumbering(Path directory, LogShard shard) throws IOException {
        ShardState state = new ShardState();
        ByteString snapshot = StoredRaftLog.readSnapshot(directory);
        if (snapshot != null) {
            state.restoreSnapshot(0, StoredRaftLog.readSnapshotIndex(directory), snapshot);
        }
        StoredRaftLog.readEntries(directory, entry -> {
            if (entry.index() > state.getAppliedIndex() && entry.index() <= shard.getSequencedIndex()) {
                var _ = state.applyBatch(
                        entry.term(), entry.index(), LogFormat.parseAliased(Batch.parser(), entry.command()));
            }
        });
        if (shard.getNextSequence() == 0 || state.getAppliedIndex() < shard.getSequencedIndex()) {
            return Numbering.UNKNOWN;
        }
        return state.getAppliedIndex() == shard.getSequencedIndex() && state.adoptNumbering(shard) == 0
                ? Numbering.EQUAL
                : Numbering.DIFFERENT;
    }
}
