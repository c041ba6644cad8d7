package io.tidemark.broker.write;

import io.tidemark.query.route.PartitionReplicas;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * One broker's credits for one partition. A write holds credits from its admission until the readers have applied it. The
 * limit is a small base plus the credits that returned in the last {@link #TARGET_DELAY_NANOS}, so by Little's law a write is
 * applied within about that time, whatever the readers' speed and the number of brokers. Not thread-safe.
 */
final class PartitionCredits {
    /** A quarter of the staleness limit. It includes the commit. */
    static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The partitions of a reader share one log subscription, and so this much base credit. */
    private static final long READER_BASE_BYTES = 2 << 20;

    private static final long MIN_BASE_BYTES = 16 << 10;
    private static final long MAX_BASE_BYTES = 256 << 10;

    private record CommittedWrite(long bytes, long commitTs, long admissionNanos) {}

    private static final class Account {
        /** A write with an unknown outcome has a future timestamp, and must not delay the credits of later writes. */
        final Queue<CommittedWrite> committedWrites =
                new PriorityQueue<>(Comparator.comparingLong(CommittedWrite::commitTs));

        long heldBytes;
        /** Readers apply such a collection on other threads, where it delays no other. */
        boolean hasCollectionBacklog;
    }

    private final ApplyProgress progress;
    private final Map<WriteFlow, Account> accounts = new HashMap<>();
    private long heldBytes;
    /** The returned credits, which decay with the time constant {@link #TARGET_DELAY_NANOS}. */
    private double grantedBytes;

    private long updateNanos;

    PartitionCredits(ApplyProgress progress, long nowNanos) {
        this.progress = progress;
        updateNanos = nowNanos;
    }

    /**
     * Shares the limit with max-min fairness: another flow counts only up to what {@code flow} would hold. The request's own
     * size is added to the limit, so that a request of any size can commit while its predecessor is applied.
     */
    boolean canAdmit(WriteFlow flow, long bytes) {
        double limitBytes = (flow.isBulk() ? MIN_BASE_BYTES : computeBurstBytes()) + grantedBytes + bytes;
        if (heldBytes < limitBytes) {
            return true;
        }
        Account ownAccount = accounts.get(flow);
        long ownBytes = ownAccount == null ? 0 : ownAccount.heldBytes;
        long countedBytes = ownBytes;
        for (Account account : accounts.values()) {
            if (!account.equals(ownAccount) && !account.hasCollectionBacklog) {
                countedBytes += Math.min(account.heldBytes, ownBytes + bytes);
            }
        }
        return countedBytes < limitBytes;
    }

    /** The base limit of small writes, so that a burst after an idle time need not wait for progress. */
    private long computeBurstBytes() {
        return Math.clamp(READER_BASE_BYTES / progress.countPartitionsPerReader(), MIN_BASE_BYTES, MAX_BASE_BYTES);
    }

    void takeCredits(WriteFlow flow, long bytes) {
        accounts.computeIfAbsent(flow, _ -> new Account()).heldBytes += bytes;
        heldBytes += bytes;
    }

    /** The credits return once the readers have applied {@code commitTs}. */
    void recordCommit(WriteFlow flow, long bytes, long commitTs, long admissionNanos) {
        getAccount(flow).committedWrites.add(new CommittedWrite(bytes, commitTs, admissionNanos));
    }

    /** The credits return at once, and grant no new ones. */
    void recordFailure(WriteFlow flow, long bytes) {
        getAccount(flow).heldBytes -= bytes;
        heldBytes -= bytes;
    }

    long getUpdateNanos() {
        return updateNanos;
    }

    /** Returns the credits of the writes that the readers have applied. */
    void updateCredits(long nowNanos) {
        grantedBytes *= Math.exp((double) (updateNanos - nowNanos) / TARGET_DELAY_NANOS);
        updateNanos = nowNanos;
        long partitionTs = progress.getAppliedTs(PartitionReplicas.NO_COLLECTION, nowNanos);
        accounts.forEach((flow, account) -> {
            long appliedTs = progress.getAppliedTs(flow.collectionId(), nowNanos);
            account.hasCollectionBacklog = appliedTs < partitionTs;
            returnCredits(flow, account, appliedTs, nowNanos);
        });
        accounts.values().removeIf(account -> account.heldBytes == 0);
    }

    private void returnCredits(WriteFlow flow, Account account, long appliedTs, long nowNanos) {
        Queue<CommittedWrite> writes = account.committedWrites;
        while (!writes.isEmpty()
                && writes.element().commitTs() <= appliedTs
                && !(flow.isBulk() && progress.holdsBulkCredits(writes.element().commitTs(), nowNanos))) {
            CommittedWrite write = writes.remove();
            account.heldBytes -= write.bytes();
            heldBytes -= write.bytes();
            // Without this factor, the limit would never fall while slow writes return their credits all at once.
            grantedBytes += (double) write.bytes()
                    * TARGET_DELAY_NANOS
                    / Math.max(TARGET_DELAY_NANOS, nowNanos - write.admissionNanos());
        }
    }

    private Account getAccount(WriteFlow flow) {
        return Objects.requireNonNull(accounts.get(flow));
    }
}
