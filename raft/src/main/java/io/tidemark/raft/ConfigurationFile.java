package io.tidemark.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** A checksummed copy of the Raft configuration, which Ratis stores without a checksum. */
final class ConfigurationFile {
    private static final String RATIS_FILE_NAME = "raft-meta.conf";

    private final Path path;

    ConfigurationFile(Path logDirectory) {
        this.path = logDirectory.resolve("configuration");
    }

    /** Call this before a snapshot can replace {@code entry}. */
    synchronized void writeEntry(LogEntryProto entry) throws IOException {
        ChecksummedFiles.writeFile(
                path, path.resolveSibling(path.getFileName() + ".tmp"), GuardedTransport.serializeMessage(entry));
    }

    /** Replaces the file of Ratis with the copy, if there is one. The log has every later configuration. */
    void restoreRatisFile() throws IOException {
        if (Files.exists(path)) {
            Files.write(
                    path.resolveSibling(RATIS_FILE_NAME),
                    ChecksummedFiles.readFile(path).toByteArray());
        }
    }
}
