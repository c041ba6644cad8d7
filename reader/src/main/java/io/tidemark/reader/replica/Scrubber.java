package io.tidemark.reader.replica;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.index.io.ResidentFile;
import io.tidemark.platform.BackgroundBudget;
import java.time.Duration;
import java.util.List;

/** Slowly verifies the checksums of open files again. A replica reloads itself once one is found to be damaged. */
final class Scrubber implements Runnable {
    static final Duration PAUSE = Duration.ofSeconds(10);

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
            for (ResidentFile file : replica.getIndex().listOpenFiles()) {
                file.scrubFile(this::throttleRead);
            }
        }
    }

    /** Returns false if the pass must end. */
    private boolean throttleRead(int byteCount) {
        if (Thread.currentThread().isInterrupted()) {
            return false;
        }
        rateLimiter.acquire(byteCount);
        BackgroundBudget.chargeCurrentTask();
        return true;
    }
}
