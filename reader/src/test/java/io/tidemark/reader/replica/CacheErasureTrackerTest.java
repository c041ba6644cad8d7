package io.tidemark.reader.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.Lane;
import io.tidemark.testsupport.FakeController;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheErasureTrackerTest {
    @Test
    void waitsForTheFilesBehindASymbolicLinkAndNotForTheLink(@TempDir Path directory) throws IOException {
        FakeController controller = new FakeController(1, 100) {
            @Override
            public ErasurePlan getErasurePlan() {
                return ErasurePlan.newBuilder().addCleanupTimestamps(1).build();
            }
        };
        Path disk = Files.createDirectory(directory.resolve("disk"));
        Path replacedFile = Files.createFile(disk.resolve("a1-p0-1.text"));
        CacheErasureTracker tracker = new CacheErasureTracker(
                Files.createSymbolicLink(directory.resolve("keyword-reader"), disk),
                controller,
                new ReplicaSet(Lane.KEYWORD, 1),
                BitSet::new);

        tracker.run();
        assertThat(tracker.getCleanedTs()).isZero();

        Files.delete(replacedFile);
        tracker.run();
        assertThat(tracker.getCleanedTs()).isPositive();
    }
}
