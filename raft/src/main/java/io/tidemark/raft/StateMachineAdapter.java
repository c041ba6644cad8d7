package io.tidemark.raft;

import static io.tidemark.platform.DurableFiles.syncPath;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Presents a {@link ReplicatedStateMachine} to Ratis and stores its snapshots. */
final class StateMachineAdapter extends BaseStateMachine {
    /** A larger entry leaves the heap once it is applied, so no cached segment is much larger than its nominal size. */
    private static final int MAX_CACHED_ENTRY_BYTES = RaftMember.LOG_SEGMENT_BYTES / 2;

    private static final SnapshotRetentionPolicy KEEP_LATEST = new SnapshotRetentionPolicy() {
        @Override
        public int getNumSnapshotsRetained() {
            return 1;
        }
    };

    private final ReplicatedStateMachine delegate;
    private final Consumer<Throwable> failureHandler;
    private final Consumer<TermIndex> entryEvictor;
    private final BiConsumer<TermIndex, RaftConfigurationProto> configurationListener;
    private final Runnable stopListener;
    private final Runnable leadershipListener;
    private final StorageSync storageSync;
    private final ConfigurationFile configurationFile;
    private final LogCompleteness completeness;
    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final CompletableFuture<Void> closure = new CompletableFuture<>();
    private volatile @Nullable SingleFileSnapshotInfo latestSnapshot;
    private volatile long replayedIndex = -1;
    private volatile boolean isPaused;
    private volatile Runnable installationPreparer = () -> {};
    private volatile CompletableFuture<Void> reload = CompletableFuture.completedFuture(null);
    private @Nullable Runnable pendingRestore;

    StateMachineAdapter(
            ReplicatedStateMachine delegate,
            StorageSync storageSync,
            ConfigurationFile configurationFile,
            LogCompleteness completeness,
            Consumer<Throwable> failureHandler,
            Consumer<TermIndex> entryEvictor,
            BiConsumer<TermIndex, RaftConfigurationProto> configurationListener,
            Runnable stopListener,
            Runnable leadershipListener) {
        this.entryEvictor = entryEvictor;
        this.configurationListener = configurationListener;
        this.stopListener = stopListener;
        this.storageSync = storageSync;
        this.configurationFile = configurationFile;
        this.completeness = completeness;
        this.leadershipListener = leadershipListener;
        this.delegate = delegate;
        this.failureHandler = failureHandler;
    }

    /** Copies once, because each parser of a read-only buffer would copy all of it. */
    static ByteString getCommand(LogEntryProto entry) {
        return ByteString.copyFrom(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
    }

    static Message toMessage(ByteString bytes) {
        return Message.valueOf(
                org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations.unsafeWrap(bytes.toByteArray()));
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        storage.init(raftStorage);
        loadSnapshot();
    }

    /**
     * Passes a loaded snapshot to the delegate. At start-up this waits until the log has opened too, so that a corrupt
     * log leaves the delegate empty.
     */
    synchronized void restoreLoadedState() {
        if (pendingRestore != null) {
            pendingRestore.run();
            pendingRestore = null;
        }
    }

    @Override
    public DataApi data() {
        return storageSync;
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    /** Ratis asks on every append, and its storage lists a directory each time until a snapshot exists. */
    @Override
    public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
        return latestSnapshot;
    }

    /**
     * Returns a future that completes when the next installed snapshot is loaded, and fails if the member stops first.
     *
     * @param preparer runs directly before the snapshot is published, which an exception from it prevents
     */
    CompletableFuture<Void> expectInstallation(Runnable preparer) {
        installationPreparer = preparer;
        reload = new CompletableFuture<>();
        return reload.acceptEither(closure, _ -> {});
    }

    /** Ratis pauses the state machine before it replaces the snapshot directory with the leader's. */
    @Override
    public synchronized void pause() {
        installationPreparer.run();
        isPaused = true;
    }

    /** Returns the index of the last command or snapshot that this server has read for the delegate. It rises before the delegate's. */
    long getReplayedIndex() {
        return replayedIndex;
    }

    boolean isPaused() {
        return isPaused;
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return isPaused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
    }

    @Override
    public void reinitialize() throws IOException {
        loadSnapshot();
        restoreLoadedState();
        isPaused = false;
        reload.complete(null);
    }

    /** Ratis does not fsync a snapshot that it installs, although it deletes the log that the snapshot replaces. */
    synchronized void syncInstalledSnapshot(TermIndex entry) throws IOException {
        Path path = storage.getSnapshotFile(entry.getTerm(), entry.getIndex()).toPath();
        syncPath(path);
        syncPath(path.resolveSibling(""));
        // The installation replaces the whole directory.
        syncPath(path.resolveSibling(".."));
        // The snapshot brings a configuration.
        storageSync.syncDirectory();
    }

    /**
     * Ratis adds an MD5 file to a snapshot that it installs. It then prefers that snapshot to any later one without such a
     * file, even after the log between them is deleted.
     */
    private void deleteDigestFiles() throws IOException {
        Path directory = storage.getSnapshotFile(0, 0).toPath().resolveSibling("");
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + MD5FileUtil.MD5_SUFFIX)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    private synchronized void loadSnapshot() throws IOException {
        deleteDigestFiles();
        SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
        if (snapshot != null) {
            ByteString state = ChecksummedFiles.readFile(snapshot.getFile().getPath());
            pendingRestore = () -> delegate.restoreState(snapshot.getTerm(), snapshot.getIndex(), state);
            setLastAppliedTermIndex(snapshot.getTermIndex());
            replayedIndex = Math.max(replayedIndex, snapshot.getIndex());
            latestSnapshot = snapshot;
        }
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        replayedIndex = entry.getIndex();
        ByteString result;
        try {
            completeness.recordAppliedEntry(entry.getTerm(), entry.getIndex());
            result = delegate.applyEntry(entry.getTerm(), entry.getIndex(), getCommand(entry));
        } catch (IOException failure) {
            failureHandler.accept(failure);
            throw new UncheckedIOException(failure);
        } catch (RuntimeException | Error failure) {
            failureHandler.accept(failure);
            throw failure;
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        if (entry.getSerializedSize() > MAX_CACHED_ENTRY_BYTES) {
            entryEvictor.accept(TermIndex.valueOf(entry));
        }
        return CompletableFuture.completedFuture(toMessage(result));
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        try {
            configurationFile.writeEntryIfChanged(LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(index)
                    .setConfigurationEntry(configuration)
                    .build());
        } catch (IOException failure) {
            failureHandler.accept(failure);
            throw new UncheckedIOException(failure);
        }
        configurationListener.accept(TermIndex.valueOf(term, index), configuration);
    }

    @Override
    public void notifyLeaderReady() {
        leadershipListener.run();
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        failureHandler.accept(cause);
    }

    @Override
    public void close() {
        closure.completeExceptionally(new IOException("The member has stopped"));
        stopListener.run();
    }

    /** Returns false if a snapshot at or above {@code entry} exists or is being installed. */
    synchronized boolean writeSnapshot(TermIndex entry, ByteString state) throws IOException {
        SingleFileSnapshotInfo latest = latestSnapshot;
        if (isPaused || (latest != null && latest.getIndex() >= entry.getIndex())) {
            return false;
        }
        Path path = storage.getSnapshotFile(entry.getTerm(), entry.getIndex()).toPath();
        ChecksummedFiles.writeFile(path, path.resolveSibling("pending"), state);
        // The stored configuration must be durable before the entry that holds it is deleted.
        storageSync.syncDirectory();
        latestSnapshot = storage.updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(path, null), entry));
        storage.cleanupOldSnapshots(KEEP_LATEST);
        return true;
    }
}
