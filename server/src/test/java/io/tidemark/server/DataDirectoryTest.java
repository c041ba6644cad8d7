package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @TempDir
    Path directory;

    /** Releases up to 0.6.0 refuse any lock file but that of format 1. */
    @Test
    void marksADirectoryOfAnEarlierRelease() throws IOException {
        Files.createFile(directory.resolve("tidemark-format-1.lock"));

        DataDirectory.lockDirectory(directory).close();
        DataDirectory.lockDirectory(directory).close();

        assertThat(directory.toFile().list())
                .containsExactlyInAnyOrder("tidemark-format-1.lock", "tidemark-format-2.lock");
    }

    @Test
    void refusesADirectoryOfALaterReleaseWithoutChangingIt() throws IOException {
        Files.createFile(directory.resolve("tidemark-format-3.lock"));

        assertThatThrownBy(() -> DataDirectory.lockDirectory(directory)).hasMessageContaining("a newer version");
        assertThat(directory.toFile().list()).containsExactly("tidemark-format-3.lock");
    }
}
