package io.tidemark.raft;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Discards the unreadable part of a stopped member's directory. The {@link RecoveryGuard} makes the loss safe. */
final class StorageRepair {
    private static final Logger LOG = LoggerFactory.getLogger(StorageRepair.class);
    private static final List<String> FILE_PARSERS = List.of(
            "LogSegment.readSegmentFile(",
            "SegmentedRaftLogCache.loadSegment(",
            "RaftStorageMetadataFileImpl.load(",
            "RaftStorageImpl.readRaftConfiguration(");

    private StorageRepair() {}

    /**
     * Truncates the open log segment after its last valid entry. Ratis reports a partly written entry as corruption,
     * and one power loss can leave such an entry on every member, so it must not cost the whole directory.
     */
    static void truncateTornTail(Path directory) throws IOException {
        if (!Files.exists(directory)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList()) {
                if (path.getFileName().toString().matches("log_inprogress_\\d+")) {
                    truncateSegment(LogSegmentPath.matchLogSegment(path));
                }
            }
        }
    }

    private static void truncateSegment(LogSegmentPath segment) throws IOException {
        AtomicLong entryBytes = new AtomicLong();
        try {
            LogSegment.readSegmentFile(
                    segment.getPath().toFile(),
                    segment.getStartEnd(),
                    RatisProperties.MAX_ENTRY_SIZE,
                    CorruptionPolicy.EXCEPTION,
                    null,
                    // A length prefix, the entry and a checksum.
                    entry -> entryBytes.addAndGet(CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES));
        } catch (IOException | RuntimeException failure) {
            if (!isCorruption(failure)) {
                throw failure;
            }
            long validBytes = entryBytes.get() == 0 ? 0 : SegmentedRaftLogFormat.getHeaderLength() + entryBytes.get();
            LOG.warn("Truncating {} to {} bytes: {}", segment.getPath(), validBytes, failure.toString());
            try (FileChannel file = FileChannel.open(segment.getPath(), StandardOpenOption.WRITE)) {
                file.truncate(validBytes).force(true);
            }
        }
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
        StackTraceElement[] frames = cause.getStackTrace();
        boolean isSystemFailure = cause instanceof Error
                || (cause instanceof IOException && frames.length > 0 && "java.base".equals(frames[0].getModuleName()));
        return !isSystemFailure && FILE_PARSERS.stream().anyMatch(Throwables.getStackTraceAsString(failure)::contains);
    }

    private static Path getQuarantine(Path directory) {
        return directory.resolveSibling(directory.getFileName() + ".corrupt");
    }

    static void deleteQuarantine(Path directory) throws IOException {
        Path quarantine = getQuarantine(directory);
        if (Files.exists(quarantine)) {
            MoreFiles.deleteRecursively(quarantine, RecursiveDeleteOption.ALLOW_INSECURE);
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
