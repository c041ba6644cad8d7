package io.tidemark.raft;

import static io.tidemark.platform.DurableFiles.syncPath;

import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.statemachine.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * Adds the fsyncs that Ratis omits. It syncs the content of its files but never their directory, so a power loss could
 * undo the creation of a log segment. {@link TermFile} syncs the term and the vote.
 */
final class StorageSync implements StateMachine.DataApi {
    private static final String OPEN_SEGMENT_GLOB = "log_inprogress_*";

    private final Path logDirectory;
    /** Confined to the log worker of Ratis. */
    private @Nullable Path syncedSegment;
    /** Confined to the member's inbound executor. */
    private OptionalLong truncationIndex = OptionalLong.empty();

    /** @param logDirectory holds the log segments, the term and the configuration */
    StorageSync(Path logDirectory) {
        this.logDirectory = logDirectory;
    }

    /**
     * Makes the readable content of a stopped member's open segment durable. An fsync would not: the previous one may have
     * failed. Ratis closes a segment only after a successful fsync, and closes none after a failed one.
     */
    static void persistOpenSegment(Path segment) throws IOException {
        Path temporaryPath = segment.resolveSibling("segment.tmp");
        Files.deleteIfExists(temporaryPath);
        long sizeBytes = Files.size(segment);
        // A member on a full disk must still open, because only then can it delete its log.
        if (sizeBytes <= DiskLimits.getDisk(segment).readUnreservedBytes() || !DurableFiles.isStoredOnDisk(segment)) {
            DiskLimits.claimRecoverySpace(segment, sizeBytes);
            DurableFiles.rewriteFile(segment, temporaryPath);
        }
    }

    /** Syncs the directories that a first start created. */
    void syncAfterStart(Path dataDirectory) throws IOException {
        Path directory = logDirectory;
        for (; directory != null && directory.startsWith(dataDirectory); directory = directory.getParent()) {
            syncPath(directory);
        }
        if (directory != null && Files.isWritable(directory) && Files.isReadable(directory)) {
            syncPath(directory);
        }
    }

    void syncDirectory() throws IOException {
        syncPath(logDirectory);
    }

    /** The log worker calls this before each fsync of the open segment, and counts no entry as flushed until it returns. */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        try {
            if (syncedSegment == null || !Files.exists(syncedSegment)) {
                syncDirectory();
                syncedSegment = findSegment(OPEN_SEGMENT_GLOB);
            }
            return CompletableFuture.completedFuture(null);
        } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    /** Ratis calls this on the appending thread, before it changes any file. */
    @Override
    public CompletableFuture<Void> truncate(long logIndex) {
        truncationIndex = OptionalLong.of(logIndex);
        return CompletableFuture.completedFuture(null);
    }

    /** Returns the first index that the latest append removes, if it removes any. */
    OptionalLong takeTruncationIndex() {
        OptionalLong index = truncationIndex;
        truncationIndex = OptionalLong.empty();
        return index;
    }

    /** A truncation shortens one segment, and can replace the open one with a file of the same name. */
    void syncTruncation(long firstRemovedIndex) throws IOException {
        syncSegment("log_*-" + (firstRemovedIndex - 1));
        syncDirectory();
    }

    private void syncSegment(String glob) throws IOException {
        Path segment = findSegment(glob);
        try {
            if (segment != null) {
                syncPath(segment);
            }
        } catch (NoSuchFileException _) {
            // A concurrent compaction deleted the segment, so its content no longer matters.
        }
    }

    private @Nullable Path findSegment(String glob) throws IOException {
        try (DirectoryStream<Path> segments = Files.newDirectoryStream(logDirectory, glob)) {
            var iterator = segments.iterator();
            return iterator.hasNext() ? iterator.next() : null;
        }
    }
}
