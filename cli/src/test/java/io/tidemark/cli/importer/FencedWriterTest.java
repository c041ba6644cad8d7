package io.tidemark.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ApiError;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FencedWriterTest {
    private static final WriteRequest WRITE = WriteRequest.ofDeletes(List.of("a"));

    private final FencedWriter writer = new FencedWriter(this::commitWrite, () -> this.clusterTs);
    private long clusterTs = 1;
    private long writeDurationMicros = 1;
    private long lastDeadlineTs;

    private long commitWrite(WriteRequest request) {
        lastDeadlineTs = request.commitDeadlineTs();
        clusterTs += writeDurationMicros;
        if (clusterTs > lastDeadlineTs) {
            throw new TidemarkClientException(
                    410, new ApiError(ApiError.COMMIT_DEADLINE_PASSED, "", false, null), null);
        }
        return clusterTs;
    }

    @Test
    void renewsTheDeadlineAfterAnIdleInput() {
        writer.commitWrite(WRITE);
        clusterTs += 3 * FencedWriter.COMMIT_WINDOW_MICROS;

        assertThat(writer.commitWrite(WRITE)).isEqualTo(clusterTs);
    }

    @Test
    void leavesRepeatedExpiryToTheCallersRetries() {
        writeDurationMicros = 2 * FencedWriter.COMMIT_WINDOW_MICROS;

        assertThatThrownBy(() -> writer.commitWrite(WRITE)).hasMessageStartingWith("unavailable");
    }

    @Test
    void waitsForAClusterClockThatIsSlowerThanTheLocalOne() {
        writer.commitWrite(WRITE);

        FencedWriter.waitForEarlierDeadlines(() -> clusterTs, delay -> clusterTs += 1 + delay.toNanos() / 10_000);

        assertThat(clusterTs).isGreaterThanOrEqualTo(lastDeadlineTs);
    }

    @Test
    void readsTheQuietTimeOfAnOldCheckpointAsPendingWrites(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("checkpoint");
        for (long quietEpochMs : new long[] {0, 1_799_318_400_000L}) {
            new Checkpoint("c", 1, InputPosition.START, false).writeFile(file);
            Files.writeString(
                    file,
                    Files.readString(file)
                            .replace("\"has_pending_writes\":false", "\"quiet_epoch_ms\":" + quietEpochMs));

            assertThat(Checkpoint.readFile(file).hasPendingWrites()).isEqualTo(quietEpochMs != 0);
        }
    }
}
