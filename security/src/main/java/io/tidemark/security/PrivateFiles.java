package io.tidemark.security;

import io.tidemark.platform.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Files that no other user can read at any moment. */
final class PrivateFiles {
    private PrivateFiles() {}

    static void createDirectory(Path directory) throws IOException {
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    /** Replaces the file atomically and durably. It keeps its owner, so that root can change a node's file. */
    static void writeFile(Path path, String content) throws IOException {
        Path directory = Objects.requireNonNull(path.toAbsolutePath().getParent());
        Path temporary = Files.createTempFile(
                directory,
                ".",
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            Files.writeString(temporary, content);
            if (Files.exists(path)) {
                Files.setOwner(temporary, Files.getOwner(path));
            }
            DurableFiles.replaceFile(path, temporary);
        } finally {
            Files.deleteIfExists(temporary);
        }
    }

    static void checkPrivate(Path path) throws IOException {
        if (Files.getPosixFilePermissions(path).contains(PosixFilePermission.OTHERS_READ)) {
            throw new IOException("Every user can read the private key " + path + "; run chmod 600 on it");
        }
    }
}
