package io.tidemark.controller.placement;

import io.tidemark.api.proto.PartitionManifest;
import java.util.List;
import java.util.OptionalLong;

/**
 * Recognizes that many readers of one lane are starting or are absent, so that the planner waits for them instead of moving
 * their replicas to the others. See {@code journal/placement-waits-for-readers.md}.
 */
final class LaneStability {
    /** A placement on the first reader alone wastes more downloads, the more partitions and rows there are. */
    private static final long QUIET_MICROS_PER_PARTITION = 20_000;

    private static final long ROWS_PER_QUIET_MICROSECOND = 10;
    /** In units of the replica timeout. Bounds both a wave of arrivals and the wait for absent readers. */
    private static final int MAX_WAIT_FACTOR = 30;
    /** Fewer readers are replaced at once, whatever their share of the lane. */
    private static final int MIN_OUTAGE_READER_COUNT = 4;

    private final long replicaTimeoutMicros;
    private boolean areReadersArriving;

    private OptionalLong outageStartMicros = OptionalLong.empty();
    private boolean awaitsAbsentReaders;

    LaneStability(long replicaTimeoutMicros) {
        this.replicaTimeoutMicros = replicaTimeoutMicros;
    }

    /**
     * @param arrivalMicros when each live reader started or returned, ascending
     * @param expectedCount the number of readers that the lane was planned for
     */
    void updateState(long[] arrivalMicros, int expectedCount, List<PartitionManifest> manifests, long nowMicros) {
        // A lane that has a plan may lack redundancy meanwhile, so only a new one waits for its rows.
        long rowCount = expectedCount == 0
                ? manifests.stream().mapToLong(PartitionWeights::countRows).sum()
                : 0;
        long minQuietMicros = QUIET_MICROS_PER_PARTITION * manifests.size() + rowCount / ROWS_PER_QUIET_MICROSECOND;
        areReadersArriving = isWaveInProgress(arrivalMicros, minQuietMicros, nowMicros);
        int absentCount = expectedCount - arrivalMicros.length;
        if (absentCount >= MIN_OUTAGE_READER_COUNT && absentCount > ChainPlanner.MAX_VACANT_FRACTION * expectedCount) {
            outageStartMicros = OptionalLong.of(outageStartMicros.orElse(nowMicros));
        } else if (!areReadersArriving) {
            outageStartMicros = OptionalLong.empty();
        }
        awaitsAbsentReaders = outageStartMicros.isPresent()
                && nowMicros - outageStartMicros.getAsLong() < MAX_WAIT_FACTOR * replicaTimeoutMicros;
    }

    /** A wave ends after a time without arrivals that grows with its duration, up to the replica timeout. */
    private boolean isWaveInProgress(long[] arrivalMicros, long minQuietMicros, long nowMicros) {
        long startMicros = 0;
        long endMicros = Long.MIN_VALUE;
        for (long micros : arrivalMicros) {
            if (micros >= endMicros) {
                startMicros = micros;
            }
            long quietMicros = Math.min(replicaTimeoutMicros, minQuietMicros + micros - startMicros);
            endMicros = Math.min(micros + quietMicros, startMicros + MAX_WAIT_FACTOR * replicaTimeoutMicros);
        }
        return nowMicros < endMicros;
    }

    boolean areReadersArriving() {
        return areReadersArriving;
    }

    /** Returns true from the loss of many readers until they or others have arrived, or the wait has timed out. */
    boolean awaitsAbsentReaders() {
        return awaitsAbsentReaders;
    }
}
