package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DiskSpace;
import io.tidemark.testsupport.ThinFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedSourceSyncTest {
    @Test
    void repeatedUploadOnALowDiskIsDurable(@TempDir Path root) throws IOException {
        try (ThinFileSystem disk = new ThinFileSystem(root);
                ObjectStore store =
                        ObjectStore.open(disk.getMountPoint().resolve("store").toString())) {
            DiskLimits.registerDirectory(root.toRealPath(), new DiskSpace(() -> 200 << 20, 1L << 30, 512 << 20), null);
            String content = "x".repeat(600_000);
            disk.fillHost();
            Path source = Files.writeString(disk.getMountPoint().resolve("source"), content);
            assertThatIOException().isThrownBy(() -> store.putObjects(Map.of("1.keyword", source)));
            disk.freeHost();
            store.putObjects(Map.of("1.keyword", source));

            disk.evictPageCache();
            assertThat(Files.readString(disk.getMountPoint().resolve("store/1.keyword"))
                            .equals(content))
                    .as("the object has the source's content")
                    .isTrue();
        }
    }
}
