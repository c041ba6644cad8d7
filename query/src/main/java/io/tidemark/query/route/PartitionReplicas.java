package io.tidemark.query.route;

import io.tidemark.api.proto.Lane;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The readers that are assigned one partition in one lane. */
public final class PartitionReplicas {
    /** A healthy replica can miss a shorter timeout. */
    private static final long MIN_OUTAGE_NANOS = 100_000_000;

    /** In place of a collection id, selects the state of the partition itself. */
    public static final long NO_COLLECTION = -1;

    private static final long COLLECTION_POLL_NANOS = 10_000_000;

    /** The delta of a replica that is further behind may be small only because it lacks the latest writes. */
    private static final long MAX_LAG_MICROS = 2_000_000;

    private final Lane lane;
    private final int partition;
    private final TimestampWaiters waiters = new TimestampWaiters();
    private volatile List<List<ReplicaWeights.Share<ReaderPeer>>> sharesByRotation = List.of(List.of());
    private volatile long lastOutageNanos = System.nanoTime() - Long.MAX_VALUE / 2;
    private volatile List<ReaderPeer> readers = List.of();

    PartitionReplicas(Lane lane, int partition) {
        this.lane = lane;
        this.partition = partition;
    }

    public static String getLaneName(Lane lane) {
        return lane.name().toLowerCase(Locale.ROOT);
    }

    public Lane getLane() {
        return lane;
    }

    public int getPartition() {
        return partition;
    }

    /** Returns the newest timestamp that a connected replica, even a silent one, has for every collection, or 0. */
    public long getReportedTs() {
        long reportedTs = 0;
        for (ReaderPeer reader : readers) {
            reportedTs = Math.max(reportedTs, reader.getServedPartitions().getMinAppliedTs(partition));
        }
        return reportedTs;
    }

    /** As {@link #getReportedTs()}, for one collection. */
    public long getReportedTs(long collectionId) {
        return readers.stream()
                .mapToLong(reader -> reader.getServedPartitions().getAppliedTs(partition, collectionId))
                .reduce(0, Math::max);
    }

    /** Returns the newest timestamp of a responsive replica, or 0. */
    public long getServableTs(long collectionId, long nowNanos) {
        long servableTs = 0;
        for (ReaderPeer reader : readers) {
            servableTs = Math.max(servableTs, getResponsiveTs(reader, collectionId, nowNanos));
        }
        return servableTs;
    }

    /** Returns the newest timestamp that two responsive replicas have, or 0. */
    public long getRedundantTs(long collectionId, long nowNanos) {
        long bestTs = 0;
        long secondTs = 0;
        for (ReaderPeer reader : readers) {
            long appliedTs = getResponsiveTs(reader, collectionId, nowNanos);
            secondTs = Math.max(secondTs, Math.min(bestTs, appliedTs));
            bestTs = Math.max(bestTs, appliedTs);
        }
        return secondTs;
    }

    /** As {@link ReaderPeer#requestProgress}, for each replica. */
    public void requestProgress(long targetTs, boolean acceptsRelay) {
        for (ReaderPeer reader : readers) {
            reader.requestProgress(targetTs, acceptsRelay);
        }
    }

    /** Parks until a responsive replica has {@code targetTs} or the timeout passes; it may return spuriously. */
    public void awaitTimestamp(long collectionId, long targetTs, long timeoutNanos) {
        long startNanos = System.nanoTime();
        if (getServableTs(NO_COLLECTION, startNanos) >= targetTs) {
            // Only the collection is behind, which is no outage. Every progress report would wake a waiter.
            if (getServableTs(collectionId, startNanos) < targetTs) {
                LockSupport.parkNanos(Math.min(timeoutNanos, COLLECTION_POLL_NANOS));
            }
            return;
        }
        boolean hasNoReplica = getServableTs(NO_COLLECTION, startNanos) == 0;
        waiters.awaitTimestamp(
                targetTs, timeoutNanos, () -> getServableTs(NO_COLLECTION, System.nanoTime()) >= targetTs);
        if (hasNoReplica || System.nanoTime() - startNanos >= Math.max(timeoutNanos, MIN_OUTAGE_NANOS)) {
            lastOutageNanos = System.nanoTime();
        }
    }

    /** Returns true if a replica's own stream is alive. It is meaningful only while this broker is subscribed to the replicas. */
    boolean isReachable(long nowNanos) {
        return readers.stream()
                .anyMatch(reader -> reader.hasDirectContact(nowNanos)
                        && reader.getServedPartitions().getAppliedTs(partition) > 0);
    }

    /** Records an outage, and returns true, if no replica responds. */
    boolean detectOutage(long nowNanos) {
        boolean hasNoReplica = getServableTs(NO_COLLECTION, nowNanos) == 0;
        if (hasNoReplica) {
            lastOutageNanos = nowNanos;
        }
        return hasNoReplica;
    }

    /** Returns true if a read has waited, after {@code startNanos}, for a replica that was missing or far behind. */
    boolean hadOutageSince(long startNanos) {
        return lastOutageNanos - startNanos > 0;
    }

    /** Counts the responsive replicas that have {@code minimumTs}, which must be positive. */
    public int countReplicas(long minimumTs, long nowNanos) {
        return (int) readers.stream()
                .filter(reader -> getResponsiveTs(reader, NO_COLLECTION, nowNanos) >= minimumTs)
                .count();
    }

    public List<String> listReaderNames() {
        return readers.stream().map(reader -> reader.getNode().getName()).toList();
    }

    /** Returns true if a responsive replica has applied {@code commitTs}, and still holds the credits of a bulk write there. */
    public boolean holdsBulkCredits(long commitTs, long nowNanos) {
        return readers.stream()
                .anyMatch(reader -> getResponsiveTs(reader, NO_COLLECTION, nowNanos) >= commitTs
                        && reader.getServedPartitions().holdsBulkCredits(commitTs));
    }

    /** Returns the largest number of partitions that the reader of a replica serves. */
    public int countPartitionsPerReader() {
        int partitionCount = 0;
        for (ReaderPeer reader : readers) {
            partitionCount =
                    Math.max(partitionCount, reader.getServedPartitions().countPartitions());
        }
        return partitionCount;
    }

    /** Returns true if a responsive replica's delta is full, and none that keeps up with it has room. */
    public boolean isOverloaded(long nowNanos) {
        long fullTs = 0;
        long nonFullTs = 0;
        for (ReaderPeer reader : readers) {
            long appliedTs = getResponsiveTs(reader, NO_COLLECTION, nowNanos);
            if (reader.getServedPartitions().isOverloaded(partition)) {
                fullTs = Math.max(fullTs, appliedTs);
            } else {
                nonFullTs = Math.max(nonFullTs, appliedTs);
            }
        }
        return fullTs > 0 && (nonFullTs == 0 || fullTs - nonFullTs > MAX_LAG_MICROS);
    }

    @Override
    public String toString() {
        return "partition " + partition + " (" + getLaneName(lane) + " lane)";
    }

    List<ReaderPeer> getReaders() {
        return readers;
    }

    void setReaders(List<ReaderPeer> readers) {
        this.readers = List.copyOf(readers);
    }

    void setShares(List<List<ReplicaWeights.Share<ReaderPeer>>> sharesByRotation) {
        this.sharesByRotation = sharesByRotation;
    }

    /** Returns the CPU use of the replicas' readers together, in percent of one reader's cores. */
    int sumCpuPercent() {
        int percent = 0;
        for (ReaderPeer reader : readers) {
            percent += reader.getCpuPercent();
        }
        return percent;
    }

    /** Returns the reader whose share contains {@code position}, which is from 0 to 1. */
    @Nullable
    ReaderPeer findPrimary(long rotation, double position) {
        List<List<ReplicaWeights.Share<ReaderPeer>>> current = sharesByRotation;
        double end = 0;
        for (ReplicaWeights.Share<ReaderPeer> share : current.get(Math.floorMod(rotation, current.size()))) {
            end += share.fraction();
            if (position < end) {
                return share.reader();
            }
        }
        return null;
    }

    void publishTimestamp(long appliedTs) {
        waiters.publishTimestamp(appliedTs);
    }

    private long getResponsiveTs(ReaderPeer reader, long collectionId, long nowNanos) {
        return reader.isResponsive(nowNanos) ? reader.getServedPartitions().getAppliedTs(partition, collectionId) : 0;
    }
}
