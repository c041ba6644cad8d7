package io.tidemark.raft;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.GroupMembership;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This process's member of one Raft group. */
public interface RaftMember extends AutoCloseable {
    /** The entry after the one that fills a log segment file to this size starts a new file. */
    int LOG_SEGMENT_BYTES = 8 << 20;

    /**
     * Returns the result of {@link ReplicatedStateMachine#applyEntry}. After any failure the entry may still commit.
     * The result has no timeout; it fails when this member stops leading.
     * Entries proposed by one thread are appended in call order. The call may block briefly, so do not make it on an
     * event loop. {@code command} is non-empty and at most 32 MiB.
     */
    CompletableFuture<ByteString> proposeEntry(ByteString command);

    /** Returns true if this member believes that it leads and has applied all entries of earlier terms. */
    boolean isLeader();

    /** Returns the RPC address of the presumed leader. */
    @Nullable
    String findLeader();

    /** Makes a leader send its commit index to the followers now, not with the next entry or heartbeat. */
    void announceCommitIndex();

    /** Reads the command of an applied entry; throws if it was compacted. May block on the disk. */
    ByteString readCommand(long index) throws IOException;

    /**
     * Durably stores the state as of the applied entry {@code (term, index)}, which need not be the latest, and deletes
     * the log through it. A restart, or a member that lacks the deleted entries, starts from {@code state}. Blocks.
     */
    void compactLog(long term, long index, ByteString state) throws IOException;

    /**
     * Deletes the full log segment files that hold only compacted entries, as {@link #compactLog} does unless it is
     * interrupted. Returns the lowest index that a file may still hold, which {@link #readCommand} can read. Blocks.
     */
    long purgeLog() throws IOException;

    /** Deletes the files that this member moved aside because they were corrupt. */
    void deleteQuarantinedFiles() throws IOException;

    GroupMembership getMembership();

    /** Adopts a committed membership unless a later one is known. The leader then changes the Raft configuration. Does not block. */
    void updateMembership(GroupMembership membership);

    /** Deletes the member's files if it has been removed from the group. */
    @Override
    void close() throws IOException;
}
