package io.tidemark.platform;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LockedDirectoriesTest {
    @Test
    void noticesALostLockBehindALinkAndItsParent(@TempDir Path root) throws IOException {
        Files.createSymbolicLink(root.resolve("link"), Files.createDirectories(root.resolve("volume/child")));
        Files.createDirectory(root.resolve("volume/data"));
        Path directory = root.resolve("link/../data");
        try (var _ = LockedDirectories.registerLock(Files.createFile(directory.resolve("lock")))) {
            LockedDirectories.checkLock(directory.resolve("raft"));

            Files.move(root.resolve("volume/data"), root.resolve("volume/original"));
            Files.createFile(Files.createDirectory(root.resolve("volume/data")).resolve("lock"));

            assertThatThrownBy(() -> LockedDirectories.checkLock(directory.resolve("raft")))
                    .isInstanceOf(LockedDirectories.LostLockException.class);
        }
    }
}
