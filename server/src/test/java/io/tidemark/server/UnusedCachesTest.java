package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.tidemark.api.cluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnusedCachesTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "indexer/0/a1-p0-1.text, false",
        "keyword-reader/segments/12/a1-p12-1.text, false",
        "keyword-reader/runs/0-3/run.text, false",
        "keyword-reader/previous-runs/0-1/run.text, false",
        "vector-reader/segments/0/a1-p0-1.vec, true",
        "indexer/objects/a1-p0-1.text, true",
        "raft/log-0/log_inprogress_0, true"
    })
    void deletesOnlyTheCachesOfOtherRoles(String relativePath, boolean isKept) throws IOException {
        Path file = directory.resolve(relativePath);
        MoreFiles.createParentDirectories(file);
        Files.createFile(file);

        UnusedCaches.deleteCaches(directory, Set.of(Role.VECTOR_READER));

        assertThat(Files.exists(file)).isEqualTo(isKept);
    }

    @Test
    void keepsTheNestedDataDirectoryOfAnotherNode() throws IOException {
        Path nested = directory.resolve("indexer/0");
        DataDirectory.lockDirectory(nested).close();

        UnusedCaches.deleteCaches(directory, Set.of(Role.BROKER));

        assertThat(nested).isNotEmptyDirectory();
    }

    @Test
    void deletesACacheBehindASymbolicLink(@TempDir Path otherDisk) throws IOException {
        Path file = Files.createFile(
                Files.createDirectories(otherDisk.resolve("segments/0")).resolve("a1-p0-1.text"));
        Files.createSymbolicLink(directory.resolve("keyword-reader"), otherDisk);

        UnusedCaches.deleteCaches(directory, Set.of(Role.BROKER));

        assertThat(file).doesNotExist();
    }
}
