package io.tidemark.raft;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.platform.LockedDirectories;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a stopped member's directory into a state that Ratis can open, and discards what is unreadable. The
 * {@link RecoveryGuard} makes the loss safe.
 */
final class StorageRepair {
    private static final Logger LOG = LoggerFactory.getLogger(StorageRepair.class);
    private static final String BOOTSTRAP_CONFIGURATION_FILE_NAME = "raft-meta.bootstrap";
    private static final List<String> FILE_PARSERS = List.of(
            "LogSegment.readSegmentFile(",
            "SegmentedRaftLogCache.loadSegment(",
            "RaftStorageMetadataFileImpl.load(",
            "RaftStorageImpl.readRaftConfiguration(");

    private StorageRepair() {}

    /**
     * @param logDirectory holds the log segments, the term and the configuration
     * @throws IOException that {@link #isCorruption} accepts if the member must start with an empty directory
     */
    static void repairFiles(Path logDirectory) throws IOException {
        // Ratis stores the initial peers, and would refuse to start with others.
        Files.deleteIfExists(logDirectory.resolve(BOOTSTRAP_CONFIGURATION_FILE_NAME));
        TermFile termFile = new TermFile(logDirectory);
        termFile.deleteTemporaryFile();
        if (Files.notExists(logDirectory) || MoreFiles.listFiles(logDirectory).isEmpty()) {
            return;
        }
        Path snapshotDirectory = logDirectory.resolveSibling(RaftStorageDirectory.STATE_MACHINE_DIR_NAME);
        undoInterruptedInstallation(snapshotDirectory);
        List<Path> snapshots = StoredRaftLog.listSnapshots(snapshotDirectory);
        long lastEntryTerm = LogRepair.repairLog(
                logDirectory,
                snapshots.isEmpty()
                        ? TermIndex.valueOf(0, -1)
                        : SimpleStateMachineStorage.getTermIndexFromSnapshotFile(
                                snapshots.getLast().toFile()));
        termFile.repairFile(lastEntryTerm);
        new ConfigurationFile(logDirectory).restoreRatisFile();
    }

    /** Ratis publishes a received snapshot with two renames, between which there is no snapshot directory. */
    private static void undoInterruptedInstallation(Path snapshotDirectory) throws IOException {
        deleteIfExists(snapshotDirectory.resolveSibling(RaftStorageDirectory.TMP_DIR_NAME));
        // Their names end with the time of the first rename.
        List<Path> formerDirectories = MoreFiles.listFiles(snapshotDirectory.resolveSibling("")).stream()
                .filter(path -> path.toString().startsWith(snapshotDirectory + ".tmp"))
                .sorted(Comparator.reverseOrder())
                .toList();
        for (Path path : formerDirectories) {
            if (Files.notExists(snapshotDirectory)) {
                Files.move(path, snapshotDirectory);
            }
            deleteIfExists(path);
        }
        Files.createDirectories(snapshotDirectory);
    }

    /**
     * Ratis has no common exception type for bad file content, so this accepts whatever its parsers throw, except
     * failures of the operating system or the JVM: those can strike all members at once, and can pass.
     */
    static boolean isCorruption(Throwable failure) {
        Throwable cause = Throwables.getRootCause(failure);
        if (cause instanceof CorruptedFileException || cause instanceof EOFException) {
            return true;
        }
        boolean isSystemFailure = cause instanceof Error || isFileSystemFailure(cause);
        return !isSystemFailure && FILE_PARSERS.stream().anyMatch(Throwables.getStackTraceAsString(failure)::contains);
    }

    /** Returns true if the root cause is an I/O error of the operating system. */
    static boolean isFileSystemFailure(Throwable failure) {
        Throwable cause = Throwables.getRootCause(failure);
        StackTraceElement[] frames = cause.getStackTrace();
        return cause instanceof IOException && frames.length > 0 && "java.base".equals(frames[0].getModuleName());
    }

    static Path getQuarantine(Path directory) {
        return directory.resolveSibling(directory.getFileName() + ".corrupt");
    }

    /** The quarantine of a symbolic link is that link, and the records are in its target. */
    static void deleteQuarantine(Path directory) throws IOException {
        LockedDirectories.checkLock(directory);
        Path quarantine = getQuarantine(directory);
        // An operator may have linked the directory to the same target again.
        if (Files.isDirectory(quarantine) && !(Files.exists(directory) && Files.isSameFile(directory, quarantine))) {
            for (Path path : MoreFiles.listFiles(quarantine)) {
                // The target may be the root of a file system.
                if (!path.endsWith("lost+found")) {
                    deleteIfExists(path);
                }
            }
        }
        deleteIfExists(quarantine);
    }

    static void deleteIfExists(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Renames the directory first, so that a crash leaves no partial log. */
    static void deleteDirectory(Path directory) throws IOException {
        deleteQuarantine(directory);
        if (Files.exists(directory)) {
            Files.move(directory, getQuarantine(directory));
            deleteQuarantine(directory);
        }
    }

    static void quarantineDirectory(Path directory, Throwable cause) throws IOException {
        deleteQuarantine(directory);
        Path quarantine = getQuarantine(directory);
        LOG.error("{} is corrupt; moving it to {} and copying the leader's log", directory, quarantine, cause);
        Files.move(directory, quarantine);
    }
}
