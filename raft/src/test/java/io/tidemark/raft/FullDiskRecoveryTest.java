package io.tidemark.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DiskSpace;
import io.tidemark.platform.ReserveFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskRecoveryTest {
    @Test
    void memberRestartsAfterAFailedLogWriteOnAFullDisk(@TempDir Path directory) throws Exception {
        try (RaftGroupFixture group = new RaftGroupFixture(directory)) {
            group.appendValue("first");
            int follower = (group.waitForLeader() + 1) % 3;
            group.waitForValues(follower, "first");

            Path followerDirectory = group.getDirectory(follower);
            // Only reserved space is left, and the creation of the next log segment fails.
            DiskSpace disk = new DiskSpace(() -> 1L << 30, 1L << 40, 1L << 33);
            DiskLimits.registerDirectory(
                    followerDirectory, disk, new ReserveFile(followerDirectory.resolve("reserve"), disk));
            group.deleteDisk(follower);
            String largeValue = "x".repeat(8 << 20);
            group.appendValue(largeValue);
            group.appendValue("last");

            group.waitForValues(follower, "first", largeValue, "last");
            assertThat(followerDirectory).isNotEmptyDirectory();
            assertThat(group.failures).isEmpty();
        }
    }
}
