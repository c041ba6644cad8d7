package io.tidemark.server;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.tidemark.platform.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Identifies a data directory across restarts and addresses, so that a purge can tell which caches no running node has. */
final class DirectoryId {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryId.class);
    private static final String FILE_NAME = "directory-id";

    private DirectoryId() {}

    /** Returns an id that is not 0. On one host, that of a copy or a clone differs, because it has caches of its own. */
    static long readOrCreateId(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        long id = new SecureRandom().nextLong();
        try {
            if (Files.notExists(file)) {
                DurableFiles.replaceContent(file, Longs.toByteArray(id));
            }
            id = Hashing.sha256()
                    .newHasher()
                    .putBytes(Files.readAllBytes(file))
                    .putLong((long) Files.getAttribute(file, "unix:ino"))
                    .putLong((long) Files.getAttribute(file, "unix:dev"))
                    .hash()
                    .asLong();
        } catch (IOException e) {
            LOG.warn("Cannot use {}, so the directory counts as a new one: {}", file, e.toString());
        }
        return id | 1;
    }
}
