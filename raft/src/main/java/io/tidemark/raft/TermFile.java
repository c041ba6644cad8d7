package io.tidemark.raft;

import com.google.common.base.Strings;
import io.tidemark.platform.DurableFiles;
import io.tidemark.platform.LockedDirectories;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Properties;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member's term and vote, in the format of Ratis. A failed write leaves the previous content. Thread-safe. */
final class TermFile implements RaftStorageMetadataFile {
    /** Less than a sector, which a disk writes atomically. The padding is empty lines. */
    static final int SIZE_BYTES = 64;

    private static final Logger LOG = LoggerFactory.getLogger(TermFile.class);

    private final Path path;
    private final Path temporaryPath;
    private volatile long storedTerm;

    TermFile(Path logDirectory) {
        path = logDirectory.resolve("raft-meta");
        temporaryPath = logDirectory.resolve("raft-meta.tmp");
    }

    @Override
    public synchronized RaftStorageMetadata getMetadata() throws IOException {
        RaftStorageMetadata metadata = readMetadata();
        if (metadata == null) {
            throw new IOException(path + " is missing or corrupt");
        }
        return metadata;
    }

    @Override
    public synchronized void persist(RaftStorageMetadata metadata) throws IOException {
        String text = "term=" + metadata.getTerm() + "\nvotedFor=" + metadata.getVotedFor() + "\n";
        byte[] content = Strings.padEnd(text, SIZE_BYTES, '\n').getBytes(StandardCharsets.UTF_8);
        if (Files.exists(path) && Files.size(path) == content.length) {
            // An election waits for two of these writes, and a replacement of the file takes two fsyncs.
            LockedDirectories.checkLock(path);
            DurableFiles.syncPath(Files.write(path, content, StandardOpenOption.WRITE));
        } else {
            // The AtomicFileOutputStream of Ratis renames even after a failed write.
            DurableFiles.replaceFile(path, Files.write(temporaryPath, content));
        }
        storedTerm = metadata.getTerm();
    }

    synchronized void loadTerm() throws IOException {
        storedTerm = getMetadata().getTerm();
    }

    /** Ratis raises its term before the write, and keeps it after a failed one. A restart would undo that term. */
    long getStoredTerm() {
        return storedTerm;
    }

    void deleteTemporaryFile() throws IOException {
        Files.deleteIfExists(temporaryPath);
    }

    /**
     * Stores {@code lastEntryTerm} if the file is missing, is corrupt or has a lower term. The member then has an old term
     * file, and the {@link RecoveryGuard} bounds the later terms and votes as it does for an old disk.
     */
    void repairFile(long lastEntryTerm) throws IOException {
        RaftStorageMetadata metadata = readMetadata();
        if (metadata == null || metadata.getTerm() < lastEntryTerm) {
            LOG.warn("{} is missing, corrupt or outdated; restoring term {} from the log", path, lastEntryTerm);
            persist(RaftStorageMetadata.valueOf(
                    lastEntryTerm, RaftStorageMetadata.getDefault().getVotedFor()));
        }
    }

    /** Returns null if the file is missing or corrupt. */
    private @Nullable RaftStorageMetadata readMetadata() throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            Properties properties = new Properties();
            properties.load(input);
            long term = Long.parseLong(properties.getProperty("term", ""));
            String votedFor = properties.getProperty("votedFor");
            return votedFor == null ? null : RaftStorageMetadata.valueOf(term, RaftPeerId.valueOf(votedFor));
        } catch (NoSuchFileException | IllegalArgumentException _) {
            return null;
        }
    }
}
