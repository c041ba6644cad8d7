package io.tidemark.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.tidemark.platform.LockedDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedDirectoryTest {
    @Test
    void memberChangesNoFileOfAnotherDirectoryAtItsPath(@TempDir Path root) throws IOException {
        try (RaftGroupFixture group = new RaftGroupFixture(root, 1);
                var _ = LockedDirectories.registerLock(
                        Files.createFile(group.getDirectory(0).resolve("lock")))) {
            group.appendValue("first");
            RaftMember member = group.nodes[0].member();
            group.copyDisk(0, root.resolve("copy"));
            Files.move(group.getDirectory(0), root.resolve("original"));
            Files.move(root.resolve("copy"), group.getDirectory(0));
            Map<Path, ByteString> files = readFiles(group);

            assertThat(member.proposeEntry(ByteString.copyFromUtf8("second"))).failsWithin(Duration.ofMinutes(1));
            assertThatIOException().isThrownBy(() -> group.compactLog(0));
            RatisMember ratisMember = group.getRatisMember(0);
            ratisMember.getConfigurationChanger().stepDown();
            RaftGroupFixture.AWAIT.alias("the end of an election").until(ratisMember::hasFailedElection);
            assertThat(readFiles(group)).isEqualTo(files);
            RaftGroupFixture.AWAIT.alias("the failure").until(() -> !group.failures.isEmpty());
            assertThat(group.failures.getFirst()).hasMessageContaining("deleted, moved or replaced");
        }
    }

    private static Map<Path, ByteString> readFiles(RaftGroupFixture group) throws IOException {
        Map<Path, ByteString> files = new HashMap<>();
        for (Path path : group.listFiles(0, "log_.*|raft-meta|configuration|snapshot\\..*")) {
            files.put(path, ByteString.copyFrom(Files.readAllBytes(path)));
        }
        return files;
    }
}
