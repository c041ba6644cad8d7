package io.tidemark.reader.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.MoreExecutors;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.integrity.VerifiedStore;
import io.tidemark.testsupport.FakeController;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnassignedCacheCleanerTest {
    @Test
    void failureKeepsTheDirectoryAndDelaysTheNextAttempt(@TempDir Path directory) throws IOException {
        FakeController controller = new FakeController(1, 1) {
            @Override
            public CompletableFuture<List<PartitionManifest>> fetchManifests() {
                return CompletableFuture.failedFuture(new TidemarkException(ErrorCode.UNAVAILABLE, "no leader"));
            }
        };
        Path cache = Files.createDirectories(directory.resolve("segments/0"));
        UnassignedCacheCleaner cleaner = new UnassignedCacheCleaner(
                directory.resolve("segments"),
                new ReplicaSet(Lane.KEYWORD, 1),
                controller,
                new VerifiedStore(new FakeCluster(directory, 1).store, controller),
                MoreExecutors.newDirectExecutorService());
        Stopwatch stopwatch = Stopwatch.createStarted();

        assertThat(cleaner.deleteDirectories()).isFalse();

        // The direct executor runs the task, with its delay before the next attempt, within the call.
        assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofSeconds(1));
        assertThat(cache).exists();
    }
}
