package io.tidemark.reader.replica;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.platform.BackgroundBudget;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Slowly verifies the checksums of open files again, and reloads a replica that has a damaged one. */
final class Scrubber implements Runnable {
    static final Duration PAUSE = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final int BYTES_PER_SECOND = 16 << 20;

    private final ReplicaSet replicas;
    private final RateLimiter rateLimiter = RateLimiter.create(BYTES_PER_SECOND);

    Scrubber(ReplicaSet replicas) {
        this.replicas = replicas;
    }

    /** Makes one pass, which ends early if the thread is interrupted. */
    @Override
    public void run() {
        for (Replica replica : List.copyOf(replicas.getReplicas())) {
            for (Map.Entry<Path, SegmentFile> file :
                    replica.getIndex().listFiles().entrySet()) {
                try {
                    SegmentFiles.verifyFile(file.getKey(), file.getValue(), this::throttleRead);
                } catch (NoSuchFileException _) {
                    // A merge has replaced it. Deleting a file does not change its mapping.
                } catch (ClosedByInterruptException _) {
                    return;
                } catch (IOException e) {
                    reloadReplica(replica, file.getKey(), e);
                    break;
                }
            }
        }
    }

    private void throttleRead(int byteCount) {
        rateLimiter.acquire(byteCount);
        BackgroundBudget.chargeCurrentTask();
    }

    private static void reloadReplica(Replica replica, Path damagedFile, IOException cause) {
        LOG.error(
                "Reloading partition {}, because {} cannot be verified: {}",
                replica.getPartition(),
                damagedFile,
                cause.toString());
        try {
            Files.deleteIfExists(damagedFile);
        } catch (IOException e) {
            LOG.warn("Cannot delete {}: {}", damagedFile, e.toString());
        }
        replica.retire();
    }
}
