package io.tidemark.broker.write;

import io.tidemark.query.route.PartitionReplicas;
import io.tidemark.query.route.ReaderPool;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Takes a partition's progress from the reports that brokers get for their reads. Not thread-safe. */
final class ReaderApplyProgress implements ApplyProgress {
    /** The staleness limit. A lane that has applied nothing for this long serves no fresh read, so holding writes gains nothing. */
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final List<LaneProgress> lanes;

    ReaderApplyProgress(ReaderPool readers, int partition) {
        lanes = ReaderPool.LANES.stream()
                .map(lane -> new LaneProgress(readers.getReplicas(lane, partition)))
                .toList();
    }

    @Override
    public long getAppliedTs(long collectionId, long nowNanos) {
        long appliedTs = Long.MAX_VALUE;
        for (LaneProgress lane : lanes) {
            if (lane.isAdvancing(nowNanos)) {
                appliedTs = Math.min(appliedTs, lane.replicas.getServableTs(collectionId, nowNanos));
            }
        }
        return appliedTs;
    }

    @Override
    public boolean holdsBulkCredits(long commitTs, long nowNanos) {
        return lanes.stream().anyMatch(lane -> lane.replicas.holdsBulkCredits(commitTs, nowNanos));
    }

    @Override
    public int countPartitionsPerReader() {
        int partitionCount = 1;
        for (LaneProgress lane : lanes) {
            partitionCount = Math.max(partitionCount, lane.replicas.countPartitionsPerReader());
        }
        return partitionCount;
    }

    private static final class LaneProgress {
        final PartitionReplicas replicas;
        private long observedTs;
        private long observationNanos;

        LaneProgress(PartitionReplicas replicas) {
            this.replicas = replicas;
        }

        boolean isAdvancing(long nowNanos) {
            long servableTs = replicas.getServableTs(PartitionReplicas.NO_COLLECTION, nowNanos);
            if (servableTs != observedTs) {
                observedTs = servableTs;
                observationNanos = nowNanos;
            }
            return servableTs > 0 && nowNanos - observationNanos < STALL_TIMEOUT_NANOS;
        }
    }
}
