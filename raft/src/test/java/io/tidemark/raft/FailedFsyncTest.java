package io.tidemark.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DiskSpace;
import io.tidemark.platform.DurableFiles;
import io.tidemark.platform.ReserveFile;
import io.tidemark.testsupport.ThinFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a failed fsync, the page cache has content that the disk lacks and that no later fsync writes. */
class FailedFsyncTest {
    @TempDir
    Path root;

    @Test
    void entriesAfterAFailedFsyncSurviveAReboot() throws IOException {
        try (ThinFileSystem disk = new ThinFileSystem(root);
                RaftGroupFixture group = new RaftGroupFixture(disk.getMountPoint(), 1)) {
            group.appendValue("before");
            disk.fillHost();
            assertThat(group.nodes[0].member().proposeEntry(ByteString.copyFromUtf8("before" + " ".repeat(600_000))))
                    .failsWithin(Duration.ofMinutes(1));
            disk.freeHost();
            group.stopNode(0);
            group.startNode(0);
            group.appendValue("after");
            group.stopNode(0);

            disk.evictPageCache();
            group.startNode(0);
            group.waitForValues(0, "before", "after");
        }
    }

    @Test
    void segmentThatOnlyTheCacheHasNeedsSpaceForItsCopy() throws IOException {
        try (ThinFileSystem disk = new ThinFileSystem(root)) {
            byte[] content = "x".repeat(600_000).getBytes(UTF_8);
            Path stored = Files.write(disk.getMountPoint().resolve("stored"), content);
            disk.fillHost();
            Path cached = Files.write(disk.getMountPoint().resolve("cached"), content);
            assertThatIOException().isThrownBy(() -> DurableFiles.syncPath(cached));
            disk.freeHost();
            DiskSpace full = new DiskSpace(() -> 600_000, 1L << 30, 64 << 20);
            DiskLimits.registerDirectory(root, full, new ReserveFile(root.resolve("reserve"), full));

            StorageSync.persistOpenSegment(stored);
            assertThatIOException().isThrownBy(() -> StorageSync.persistOpenSegment(cached));
        }
    }

    /** Needs no root. */
    @Test
    void startWritesTheOpenSegmentToANewFile() throws IOException {
        try (RaftGroupFixture group = new RaftGroupFixture(root, 1)) {
            group.appendValue("first");
            group.stopNode(0);
            Path original = Files.createLink(
                    root.resolve("original"),
                    group.listFiles(0, "log_inprogress_0").getFirst());
            group.startNode(0);
            group.waitForValues(0, "first");
            assertThat(Files.getAttribute(original, "unix:nlink")).isEqualTo(1);
        }
    }
}
