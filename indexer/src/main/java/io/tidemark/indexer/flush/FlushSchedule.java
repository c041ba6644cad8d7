package io.tidemark.indexer.flush;

import java.time.Duration;
import java.util.BitSet;

/**
 * Makes each partition due once in every flush interval. Partitions are spread over a few phases, so that their flushes,
 * merges and downloads do not all compete with queries at once, while the edits of one phase still share a command.
 */
public final class FlushSchedule {
    private static final int MAX_PHASE_COUNT = 8;

    private final int phaseCount;
    private final long phaseNanos;
    private final long startNanos;
    private final BitSet duePartitions = new BitSet();
    private int partitionCount;
    private long lastPhase;

    public FlushSchedule(Duration flushInterval, int partitionCount, long nowNanos) {
        this.partitionCount = partitionCount;
        this.phaseCount = Math.clamp(flushInterval.toSeconds(), 1, MAX_PHASE_COUNT);
        this.phaseNanos = flushInterval.toNanos() / phaseCount;
        this.startNanos = nowNanos;
    }

    public void setPartitionCount(int partitionCount) {
        this.partitionCount = partitionCount;
    }

    public void advanceTime(long nowNanos) {
        long currentPhase = (nowNanos - startNanos) / phaseNanos;
        for (long phase = Math.max(lastPhase, currentPhase - phaseCount); phase < currentPhase; phase++) {
            for (int partition = (int) (phase % phaseCount); partition < partitionCount; partition += phaseCount) {
                duePartitions.set(partition);
            }
        }
        lastPhase = currentPhase;
    }

    public boolean isDue(int partition) {
        return duePartitions.get(partition);
    }

    public void setDue(int partition, boolean isDue) {
        duePartitions.set(partition, isDue);
    }
}
