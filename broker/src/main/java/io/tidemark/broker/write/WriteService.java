package io.tidemark.broker.write;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.log.LogClient.ChangePage;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.broker.admission.AdmissionController;
import io.tidemark.broker.catalog.CollectionService;
import io.tidemark.broker.search.RoundCounters;
import io.tidemark.query.Deadline;
import io.tidemark.query.route.PartitionReplicas;
import io.tidemark.query.route.ReaderPool;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** Appends write requests to the log, and reads them back as a change feed. */
public final class WriteService {
    private static final long FLOOD_RECHECK_NANOS = 50_000_000;
    /** Smaller writes are a partition's ordinary traffic, which must not wait behind a flood. */
    private static final int MIN_PACED_OPERATION_COUNT = 100;
    /** Writes this large, to a collection of one partition, are a bulk load and start slowly. */
    private static final int MIN_BULK_OPERATION_COUNT = 500;

    private final ClusterView view;
    private final LogClient log;
    private final CollectionService collections;
    private final ReaderPool readers;
    private final RoundCounters rounds;
    private final Map<PartitionReplicas, FloodPacer> floodPacers = new ConcurrentHashMap<>();
    private final AdmissionController admission;
    private final WriteLimiter limiter = new WriteLimiter(System.nanoTime());
    private final QueryActivity queries = new QueryActivity(System.nanoTime());

    public WriteService(
            ClusterView view,
            LogClient log,
            CollectionService collections,
            ReaderPool readers,
            RoundCounters rounds,
            AdmissionController admission) {
        this.admission = admission;
        this.view = view;
        this.log = log;
        this.collections = collections;
        this.readers = readers;
        this.rounds = rounds;
    }

    /** Returns the {@code commit_ts}. Any refusal but {@code commit_unknown} means that the write never commits. */
    public long commitWrite(String name, WriteRequest request, Deadline deadline) {
        while (true) {
            Collection collection = bindCollection(name, request, deadline);
            try (var _ = admission.admitWrite(collection.getId())) {
                return appendRecord(createRecord(collection, request, deadline), deadline);
            } catch (TidemarkException e) {
                // A record that is sequenced after the drop is void. The name may by now belong to a new collection.
                if (e.getCode() != ErrorCode.COLLECTION_NOT_FOUND) {
                    throw e;
                }
            }
        }
    }

    /** The name is resolved at a fresh cut, so that a lagging view cannot return the changes of a dropped collection. */
    public ChangePage readChanges(String name, long afterTs, int limit, Deadline deadline) {
        while (true) {
            Collection collection = collections.getCurrentCollection(name, deadline);
            // Nothing commits before the creation, so that part of the range need not be in the log.
            ChangePage page = log.readChanges(collection.getId(), Math.max(afterTs, collection.getCreatedTs()), limit);
            // After a drop, through_ts could pass the first changes of a new collection of this name.
            if (!view.isCollectionDropped(collection.getId())) {
                return page;
            }
        }
    }

    /** A lagging view may hold the settings of a dropped collection, so a refusal is confirmed at a fresh cut. */
    private Collection bindCollection(String name, WriteRequest request, Deadline deadline) {
        Collection collection = collections.getCollection(name, deadline);
        try {
            request.bindCollection(collection);
        } catch (TidemarkException _) {
            collection = collections.getCurrentCollection(name, deadline);
            request.bindCollection(collection);
        }
        return collection;
    }

    private WriteRecord createRecord(Collection collection, WriteRequest request, Deadline deadline) {
        WriteRecord.Builder record = WriteRecord.newBuilder().setCollectionId(collection.getId());
        int clusterPartitionCount = view.getPartitionCount();
        Multiset<Integer> partitions = HashMultiset.create();
        for (Operation.Builder operation : request.operations()) {
            int partition = Partitioning.getPartition(collection, operation.getId(), clusterPartitionCount);
            partitions.add(partition);
            record.addOperations(operation.setPartition(partition));
        }
        DiskSpaceGate.checkOperations(record.getOperationsList(), view.getDiskShortages());
        partitions.forEachEntry(
                (partition, operationCount) -> checkBacklog(collection, partition, operationCount, deadline));
        return record.build();
    }

    private void checkBacklog(Collection collection, int partition, int operationCount, Deadline deadline) {
        for (Lane lane : ReaderPool.LANES) {
            PartitionReplicas replicas = readers.getReplicas(lane, partition);
            if (replicas.isOverloaded()) {
                throw new TidemarkException(
                        ErrorCode.OVERLOADED,
                        "The delta of " + replicas
                                + " is full; retry later, and check that indexing is running and not paused");
            }
            // Pacing leaves CPU for queries. Without any, a bulk load is held only while the readers lag.
            if (operationCount >= MIN_PACED_OPERATION_COUNT
                    && queries.isBusy(rounds.getQueryCount(), System.nanoTime())) {
                if (collection.getPartitionCount() == 1 && operationCount >= MIN_BULK_OPERATION_COUNT) {
                    getFloodPacer(replicas).startSlowlyIfIdle(System.nanoTime());
                }
                paceWrite(replicas, operationCount, deadline);
            }
            awaitReaders(replicas, collection.getId(), deadline);
        }
    }

    private void paceWrite(PartitionReplicas replicas, int operationCount, Deadline deadline) {
        long maxWaitNanos = Math.max(0, deadline.getRemainingNanos() - deadline.getTimeoutNanos() / 2);
        long nowNanos = System.nanoTime();
        long waitNanos = getFloodPacer(replicas)
                .reserveOperations(operationCount, replicas.isFloodedAlone(nowNanos), nowNanos, maxWaitNanos);
        if (waitNanos > maxWaitNanos) {
            throw createFloodRefusal(replicas);
        }
        LockSupport.parkNanos(waitNanos);
    }

    private static TidemarkException createFloodRefusal(PartitionReplicas replicas) {
        return new TidemarkException(
                ErrorCode.OVERLOADED,
                "Writes arrive faster than the readers of " + replicas + " apply them; retry at a lower rate");
    }

    /** Holds a write to a flooded partition for up to half its timeout, so that queries stay fresh. */
    private void awaitReaders(PartitionReplicas replicas, long collectionId, Deadline deadline) {
        while (replicas.isFlooded(collectionId, System.nanoTime())) {
            if (deadline.getRemainingNanos() < deadline.getTimeoutNanos() / 2) {
                throw createFloodRefusal(replicas);
            }
            LockSupport.parkNanos(FLOOD_RECHECK_NANOS);
        }
    }

    private long appendRecord(WriteRecord record, Deadline deadline) {
        long remainingNanos = deadline.getRemainingNanos();
        if (remainingNanos <= 0) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "timeout_ms " + deadline.timeoutMs() + " passed before the write was sent; retry, or raise it");
        }
        limiter.beginWrite();
        long startNanos = System.nanoTime();
        try {
            // The log client enforces the timeout, because only it knows whether the record can still commit.
            return log.appendRecord(record, Duration.ofNanos(remainingNanos)).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof TidemarkException refusal ? refusal : e;
        } finally {
            limiter.endWrite(startNanos, System.nanoTime());
        }
    }

    private FloodPacer getFloodPacer(PartitionReplicas replicas) {
        return floodPacers.computeIfAbsent(replicas, _ -> new FloodPacer(System.nanoTime()));
    }
}
