package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testsupport.ThinFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryIdTest {
    /** Two new file systems with the same file have the same inode numbers, as a disk and its block-level clone do. */
    @Test
    void aCloneOnAnotherDeviceHasAnotherId(@TempDir Path originalRoot, @TempDir Path cloneRoot) throws IOException {
        try (ThinFileSystem original = new ThinFileSystem(originalRoot);
                ThinFileSystem clone = new ThinFileSystem(cloneRoot)) {
            long originalId = DirectoryId.readOrCreateId(original.getMountPoint());
            Path originalFile = original.getMountPoint().resolve("directory-id");
            Path cloneFile = Files.copy(originalFile, clone.getMountPoint().resolve("directory-id"));
            assertThat(Files.getAttribute(cloneFile, "unix:ino"))
                    .isEqualTo(Files.getAttribute(originalFile, "unix:ino"));

            assertThat(DirectoryId.readOrCreateId(clone.getMountPoint())).isNotEqualTo(originalId);
            assertThat(DirectoryId.readOrCreateId(original.getMountPoint())).isEqualTo(originalId);
        }
    }
}
