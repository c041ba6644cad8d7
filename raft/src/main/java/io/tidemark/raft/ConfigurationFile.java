package io.tidemark.raft;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/** A checksummed copy of the Raft configuration, which Ratis stores without a checksum. */
final class ConfigurationFile {
    private static final String RATIS_FILE_NAME = "raft-meta.conf";

    private final Path path;

    @GuardedBy("this")
    private @Nullable LogEntryProto storedEntry;

    ConfigurationFile(Path logDirectory) {
        this.path = logDirectory.resolve("configuration");
    }

    /** Call this before a snapshot can replace {@code entry}. */
    synchronized void writeEntry(LogEntryProto entry) throws IOException {
        ChecksummedFiles.writeFile(
                path, path.resolveSibling(path.getFileName() + ".tmp"), GuardedTransport.serializeMessage(entry));
        storedEntry = entry;
    }

    /** Each term starts with an entry that repeats the configuration, and its first write would wait for two fsyncs. */
    synchronized void writeEntryIfChanged(LogEntryProto entry) throws IOException {
        if (storedEntry == null
                || storedEntry.getIndex() > entry.getIndex()
                || !storedEntry.getConfigurationEntry().equals(entry.getConfigurationEntry())) {
            writeEntry(entry);
        }
    }

    /** Replaces the file of Ratis with the copy, if there is one. The log has every later configuration. */
    void restoreRatisFile() throws IOException {
        Path ratisPath = path.resolveSibling(RATIS_FILE_NAME);
        if (Files.exists(path)) {
            Files.write(ratisPath, ChecksummedFiles.readFile(path).toByteArray());
        } else if (Files.exists(ratisPath) && Files.size(ratisPath) == 0 && hasConfigurationEntry()) {
            // Ratis empties the file if its write fails, and writes it again when it applies the entry.
            Files.delete(ratisPath);
        }
    }

    private boolean hasConfigurationEntry() throws IOException {
        AtomicBoolean isFound = new AtomicBoolean();
        for (StoredSegment segment :
                StoredRaftLog.listSegments(path.resolveSibling("")).reversed()) {
            segment.readEntries(entry -> isFound.compareAndSet(false, entry.hasConfigurationEntry()));
            if (isFound.get()) {
                return true;
            }
        }
        return false;
    }
}
