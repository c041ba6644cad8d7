package io.tidemark.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The member's directory is a symbolic link to another volume. */
class StorageRepairTest {
    @TempDir
    Path volume;

    private Path link;
    private Path segment;

    @BeforeEach
    void createLink(@TempDir Path raftDirectory) throws IOException {
        link = Files.createSymbolicLink(raftDirectory.resolve("log-0"), volume);
        segment = Files.createFile(
                Files.createDirectory(volume.resolve("current")).resolve("log_inprogress_0"));
    }

    @Test
    void aRemovalErasesTheTarget() throws IOException {
        StorageRepair.deleteDirectory(link);

        assertThat(volume).isEmptyDirectory();
    }

    @Test
    void deletingTheQuarantineErasesTheTarget() throws IOException {
        StorageRepair.quarantineDirectory(link, new IOException("corrupt"));
        assertThat(segment).exists();

        StorageRepair.deleteQuarantine(link);
        assertThat(volume).isEmptyDirectory();
    }

    @Test
    void aTargetThatIsInUseAgainIsKept() throws IOException {
        StorageRepair.quarantineDirectory(link, new IOException("corrupt"));
        Files.createSymbolicLink(link, volume);

        StorageRepair.deleteQuarantine(link);
        assertThat(segment).exists();
    }
}
