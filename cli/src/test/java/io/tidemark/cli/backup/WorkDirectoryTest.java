package io.tidemark.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkDirectoryTest {
    @Test
    void deletesOnlyTheDirectoriesOfEndedCommands(@TempDir Path parent) throws IOException {
        Path unrelated = Files.createDirectory(parent.resolve("unrelated"));
        try (WorkDirectory running = new WorkDirectory(parent)) {
            Path runningFiles = running.createSubdirectory();
            Path abandoned = Files.createDirectory(parent.resolve("tidemark-work-1"));
            Files.createFile(abandoned.resolve("lock"));

            new WorkDirectory(parent).close();

            assertThat(abandoned).doesNotExist();
            assertThat(runningFiles).exists();
        }
        assertThat(parent.toFile().listFiles()).containsExactly(unrelated.toFile());
    }
}
