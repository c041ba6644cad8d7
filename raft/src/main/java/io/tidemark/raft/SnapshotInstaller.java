package io.tidemark.raft;

import io.tidemark.platform.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;

/**
 * Lets Ratis install a leader's snapshot only in the state that it handles correctly: the file is valid and durable, and
 * the log is flushed and ends below the snapshot. Ratis then deletes the whole log. Confined to the member's inbound
 * executor.
 */
final class SnapshotInstaller {
    private final RaftServer.Division division;
    private final StateMachineAdapter stateMachine;
    private final ConfigurationFile configurationFile;
    private final Path temporaryDirectory;
    private volatile long minConfigurationIndex;

    SnapshotInstaller(
            RaftServer.Division division, StateMachineAdapter stateMachine, ConfigurationFile configurationFile) {
        this.division = division;
        this.stateMachine = stateMachine;
        this.configurationFile = configurationFile;
        this.temporaryDirectory =
                division.getRaftStorage().getStorageDir().getTmpDir().toPath();
    }

    /**
     * A configuration below this index is outdated. Ratis returns to one at the first append after a snapshot if the
     * entry with the snapshot's configuration is still to come. Thread-safe.
     */
    long getMinConfigurationIndex() {
        return minConfigurationIndex;
    }

    InstallSnapshotReplyProto installChunk(InstallSnapshotRequestProto request) throws IOException {
        SnapshotChunkProto chunk = request.getSnapshotChunk();
        TermIndex lastEntry = TermIndex.valueOf(chunk.getTermIndex());
        RaftLog log = division.getRaftLog();
        // Ratis adopts a request's configuration whatever it replies, so it sees only those of an installation.
        if (request.getLeaderTerm() < division.getInfo().getCurrentTerm()) {
            return buildReply(InstallSnapshotResult.NOT_LEADER);
        }
        if (log.getLastCommittedIndex() >= lastEntry.getIndex() || log.contains(lastEntry)) {
            return buildReply(InstallSnapshotResult.ALREADY_INSTALLED);
        }
        if (chunk.getRequestIndex() == 0) {
            // Ratis never deletes the chunks of an interrupted transfer.
            StorageRepair.deleteIfExists(temporaryDirectory);
        }
        if (!chunk.getDone()) {
            return division.getRaftServer()
                    .installSnapshot(request.toBuilder()
                            .clearLastRaftConfigurationLogEntryProto()
                            .build());
        }
        CompletableFuture<Void> reload = stateMachine.expectInstallation(() -> preparePublication(request));
        try {
            InstallSnapshotReplyProto reply = division.getRaftServer().installSnapshot(request);
            if (reply.getResult() == InstallSnapshotResult.SUCCESS) {
                stateMachine.syncInstalledSnapshot(lastEntry);
                // Until then, Ratis would vote as if the member had neither the deleted log nor the snapshot.
                reload.join();
            }
            return reply;
        } catch (IOException | RuntimeException failure) {
            if (stateMachine.isPaused()) {
                stateMachine.notifyLogFailed(
                        new IOException("Cannot install the snapshot " + lastEntry, failure), null);
            }
            throw failure;
        }
    }

    /** Runs after Ratis has made this member a follower, so nothing appends to the log. */
    private void preparePublication(InstallSnapshotRequestProto request) {
        SnapshotChunkProto chunk = request.getSnapshotChunk();
        long index = chunk.getTermIndex().getIndex();
        RaftLog log = division.getRaftLog();
        Path path = temporaryDirectory.resolve(
                "snapshot-" + chunk.getRequestId(),
                SimpleStateMachineStorage.getSnapshotFileName(
                        chunk.getTermIndex().getTerm(), index));
        try {
            // Ratis would discard the queued writes, and then close a segment file that may not exist.
            if (log.getFlushIndex() < log.getNextIndex() - 1) {
                throw new IOException("Entry " + (log.getNextIndex() - 1) + " is not yet on disk");
            }
            // It would also delete the segments that a replay is reading.
            if (division.getInfo().getLastAppliedIndex() < log.getLastCommittedIndex()) {
                throw new IOException("Entry " + log.getLastCommittedIndex() + " is not yet applied");
            }
            ChecksummedFiles.readFile(path);
            DurableFiles.syncPath(path);
            configurationFile.writeEntry(request.getLastRaftConfigurationLogEntryProto());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        minConfigurationIndex = Math.min(
                index + 1, request.getLastRaftConfigurationLogEntryProto().getIndex());
        // An entry at this index differs from the committed one, so neither it nor a later one can ever commit.
        log.truncate(index)
                .copy()
                .orTimeout(RatisMember.STORAGE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private InstallSnapshotReplyProto buildReply(InstallSnapshotResult result) {
        return InstallSnapshotReplyProto.newBuilder()
                .setTerm(division.getInfo().getCurrentTerm())
                .setResult(result)
                .build();
    }
}
