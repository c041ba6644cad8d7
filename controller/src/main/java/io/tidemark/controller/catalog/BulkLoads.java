package io.tidemark.controller.catalog;

import com.google.common.collect.Iterables;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.CollectionIdentity;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.DropCollection;
import io.tidemark.api.proto.LoadPhase;
import io.tidemark.api.proto.LoadStatus;
import io.tidemark.api.proto.LoadTaskReport;
import io.tidemark.api.proto.PublishCollection;
import io.tidemark.api.proto.RenewCollection;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.UpdateLoad;
import io.tidemark.controller.proto.BulkLoad;
import io.tidemark.controller.proto.BulkLoad.Task;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.proto.ViewUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * The unpublished bulk loads, whose tasks are leased to workers. A load's transitions:
 *
 * <ul>
 *   <li>reading to building: the last input is shuffled
 *   <li>building to publishing: the last segment is uploaded. All segments enter the manifests, and the upload attempt
 *       ends, so every other object of the load is an orphan.
 *   <li>publishing to removed: the collection is published
 *   <li>any phase to removed: the collection is dropped, which also ends the attempt
 * </ul>
 *
 * <p>See {@code journal/bulk-load.md}.
 */
public final class BulkLoads {
    private static final long TASK_LEASE_MICROS = TimeUnit.SECONDS.toMicros(20);

    private final Catalog catalog;
    private final Manifests manifests;
    private final ObjectLedger ledger;

    private final Map<Long, BulkLoad.Builder> loadsByCollection = new TreeMap<>();

    public BulkLoads(StateSnapshot snapshot, Catalog catalog, Manifests manifests, ObjectLedger ledger) {
        this.catalog = catalog;
        this.manifests = manifests;
        this.ledger = ledger;

        snapshot.getBulkLoadsList().forEach(load -> loadsByCollection.put(load.getCollectionId(), load.toBuilder()));
    }

    /** Extends the task leases that have not ended at {@code fromTs}, where a skip of the timestamps begins. */
    public void extendLeases(long fromTs, long skipMicros) {
        loadsByCollection.values().stream()
                .flatMap(load -> load.getTasksBuilderList().stream())
                .filter(task -> task.getLeaseEndTs() > fromTs)
                .forEach(task -> task.setLeaseEndTs(task.getLeaseEndTs() + skipMicros));
    }

    /** Does nothing for an ordinary collection, or if another worker has started the load. */
    public void startLoad(Collection collection, int inputCount, long ts) {
        BulkLoad.Builder load = loadsByCollection.get(collection.getId());
        if (load == null && collection.getIsLoading()) {
            load = BulkLoad.newBuilder()
                    .setCollectionId(collection.getId())
                    .setAttemptId(ledger.beginAttempt(getAttemptOwner(collection.getId())));
            // Each input is reserved for its own worker at first.
            addTasks(load, LoadPhase.LOAD_READING, inputCount, ts + TASK_LEASE_MICROS);
            addTasks(load, LoadPhase.LOAD_BUILDING, collection.getPartitionCount(), 0);
            addTasks(load, LoadPhase.LOAD_PUBLISHING, 1, 0);
            loadsByCollection.put(collection.getId(), load);
        }
        if (load != null && listTasks(load, LoadPhase.LOAD_READING).size() != inputCount) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "The running load has "
                            + listTasks(load, LoadPhase.LOAD_READING).size() + " workers, not " + inputCount
                            + "; give all workers the same count");
        }
    }

    public void removeLoad(long collectionId) {
        if (loadsByCollection.remove(collectionId) != null) {
            ledger.abortAttempt(getAttemptOwner(collectionId));
        }
    }

    /** @param tracksIdentity false for an entry of release 0.6.0 */
    public LoadStatus updateLoad(UpdateLoad command, boolean tracksIdentity, long ts, ViewUpdate.Builder changes) {
        long collectionId = command.getCollectionId();
        Collection collection = getCollection(collectionId);
        BulkLoad.Builder load = loadsByCollection.get(collectionId);
        if (load == null) {
            return LoadStatus.newBuilder()
                    .setCollection(collection)
                    .setPhase(LoadPhase.LOAD_PUBLISHED)
                    .build();
        }
        // A move of the object store ends all attempts.
        if (command.getAbortsLoad() || (collection.getIsLoading() && !ledger.isAttemptActive(load.getAttemptId()))) {
            var _ = catalog.dropCollection(
                    DropCollection.newBuilder().setCollectionId(collectionId).build(), ts, changes);
            throw createEndedFailure();
        }
        checkInput(load, command);
        if (tracksIdentity && command.getDropsPredecessor()) {
            checkPredecessor(collection);
        }
        var _ = catalog.renewCollection(
                RenewCollection.newBuilder()
                        .setName(collection.getName())
                        .setTtlMs(Limits.LOAD_TTL_MS)
                        .build(),
                ts);
        for (LoadTaskReport report : command.getReportsList()) {
            Task.Builder task = Iterables.get(listTasks(load, report.getPhase()), Math.max(0, report.getIndex()), null);
            if (task != null && isOwnedBy(task, command) && task.getReport().getIndex() == report.getIndex()) {
                checkSegment(load, report);
                if (report.getIsFinished() && report.getPhase() == LoadPhase.LOAD_PUBLISHING) {
                    // Its worker may be gone. Otherwise it still owns the task, and reports again.
                    if (command.hasPublicationDeadlineTs() && ts > command.getPublicationDeadlineTs()) {
                        continue;
                    }
                    if (tracksIdentity) {
                        manifests.checkUndamaged(collection);
                    }
                    publishCollection(collection, command, ts, changes);
                }
                task.setReport(report);
            }
        }
        if (collection.getIsLoading() && getPhase(load) == LoadPhase.LOAD_PUBLISHING) {
            attachSegments(load, collection, tracksIdentity, ts, changes);
        }
        assignTasks(load, command, ts);
        return buildStatus(load, command, ts);
    }

    private Collection getCollection(long collectionId) {
        Collection collection = catalog.findCollection(collectionId);
        if (collection == null || !(collection.getIsLoading() || collection.getLoadedTs() != 0)) {
            throw createEndedFailure();
        }
        return collection;
    }

    private static TidemarkException createEndedFailure() {
        return new TidemarkException(
                ErrorCode.COLLECTION_NOT_FOUND,
                "The load has ended: a worker failed, all were silent for a minute, the collection was dropped,"
                        + " or an indexer with another --object-store or S3 endpoint moved the store; start it again");
    }

    /** A load replaces only the collection that had its name when it began, and whose settings it may have taken. */
    private void checkPredecessor(Collection loading) {
        Collection predecessor = catalog.findCollection(CollectionNames.getBaseName(loading.getName()));
        if (predecessor != null && CollectionIdentity.getIdentityTs(predecessor) > loading.getCreatedTs()) {
            throw new TidemarkException(
                    ErrorCode.COLLECTION_EXISTS,
                    "Collection '" + predecessor.getName()
                            + "' was created or replaced during the load; to discard it too, start the load again");
        }
    }

    /** Only one worker's shuffle of an input counts, so another with different rows would be omitted silently. */
    private static void checkInput(BulkLoad.Builder load, UpdateLoad command) {
        List<Task.Builder> inputs = listTasks(load, LoadPhase.LOAD_READING);
        int index = command.getInputIndex();
        if (index < 0 || index >= inputs.size() || command.getWorkerId() <= 0) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "input_index must be below " + inputs.size() + " and worker_id positive, but they are " + index
                            + " and " + command.getWorkerId());
        }
        Task.Builder input = inputs.get(index);
        if (input.hasInputFingerprint() && input.getInputFingerprint() != command.getInputFingerprint()) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "Worker " + index + " has joined the load with another input; give each worker its own index");
        }
        input.setInputFingerprint(command.getInputFingerprint());
    }

    private static void checkSegment(BulkLoad.Builder load, LoadTaskReport report) {
        SegmentInfo segment = report.getSegment();
        if (report.hasSegment()
                && !(segment.getName().startsWith("a" + load.getAttemptId() + "-")
                        && segment.getExpiresTs() == 0
                        && segment.getCollectionIdsList().equals(List.of(load.getCollectionId())))) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "Segment '" + segment.getName() + "' does not belong to the load of collection "
                            + load.getCollectionId());
        }
    }

    private void attachSegments(
            BulkLoad.Builder load,
            Collection collection,
            boolean recordsEmptyPartitions,
            long ts,
            ViewUpdate.Builder changes) {
        int[] partitions = Partitioning.listPartitions(collection, manifests.getPartitionCount());
        Collection.Builder loaded = collection.toBuilder();
        for (Task.Builder task : listTasks(load, LoadPhase.LOAD_BUILDING)) {
            LoadTaskReport report = task.getReport();
            if (recordsEmptyPartitions && !report.hasSegment()) {
                loaded.addEmptyLoadPartitions(partitions[report.getIndex()]);
            }
            manifests.attachSegment(
                    partitions[report.getIndex()], report.hasSegment() ? report.getSegment() : null, ts, changes);
        }
        catalog.finishLoading(loaded.build(), ts, changes);
        ledger.abortAttempt(getAttemptOwner(collection.getId()));
    }

    private void publishCollection(Collection collection, UpdateLoad command, long ts, ViewUpdate.Builder changes) {
        PublishCollection publication = PublishCollection.newBuilder()
                .setCollectionId(collection.getId())
                .setName(CollectionNames.getBaseName(collection.getName()))
                .setDropsPredecessor(command.getDropsPredecessor())
                .setCommitDeadlineTs(ts)
                .build();
        removeLoad(catalog.publishCollection(publication, /* original= */ null, ts, changes)
                .getId());
    }

    private static void assignTasks(BulkLoad.Builder load, UpdateLoad command, long ts) {
        LoadPhase phase = getPhase(load);
        List<Task.Builder> tasks = listTasks(load, phase);
        List<Task.Builder> candidates = new ArrayList<>();
        tasks.stream().filter(task -> isOwnedBy(task, command)).forEach(candidates::add);
        int ownedCount = candidates.size();
        if (phase == LoadPhase.LOAD_READING) {
            Task.Builder input = tasks.get(command.getInputIndex());
            if (input.getWorkerId() == 0 || isVacant(input, ts)) {
                candidates.add(input);
            }
        }
        if (phase != LoadPhase.LOAD_READING || command.getCanReadAllInputs()) {
            tasks.stream().filter(task -> isVacant(task, ts)).forEach(candidates::add);
        }
        candidates.stream()
                .distinct()
                .limit(Math.max(ownedCount, phase == LoadPhase.LOAD_BUILDING ? command.getMaxBuildCount() : 1))
                .forEach(task -> task.setWorkerId(command.getWorkerId()).setLeaseEndTs(ts + TASK_LEASE_MICROS));
    }

    private LoadStatus buildStatus(BulkLoad.Builder load, UpdateLoad command, long ts) {
        LoadPhase phase = getPhase(load);
        LoadStatus.Builder status = LoadStatus.newBuilder()
                .setCollection(getCollection(load.getCollectionId()))
                .setPhase(phase)
                .setTs(ts)
                .setAttemptId(load.getAttemptId())
                .setReadRowCount(sumReports(load, LoadPhase.LOAD_READING, LoadTaskReport::getRowCount))
                .setReadBytes(sumReports(load, LoadPhase.LOAD_READING, LoadTaskReport::getSizeBytes))
                .setBuiltRowCount(sumReports(load, LoadPhase.LOAD_BUILDING, LoadTaskReport::getRowCount))
                .setDocumentCount(sumReports(
                        load,
                        LoadPhase.LOAD_BUILDING,
                        report -> report.getSegment().getRowCount()));
        for (Task.Builder task : listTasks(load, phase)) {
            status.setTaskCount(status.getTaskCount() + 1);
            if (task.getReport().getIsFinished()) {
                status.setFinishedTaskCount(status.getFinishedTaskCount() + 1);
            } else if (isOwnedBy(task, command)) {
                status.addOwnedIndexes(task.getReport().getIndex());
            } else if (isVacant(task, ts) && !status.hasVacantIndex()) {
                status.setVacantIndex(task.getReport().getIndex());
            }
        }
        if (phase == LoadPhase.LOAD_BUILDING && command.getNeedsInputWorkerIds()) {
            listTasks(load, LoadPhase.LOAD_READING).forEach(input -> status.addInputWorkerIds(input.getWorkerId()));
        }
        return status.build();
    }

    public void writeSnapshot(StateSnapshot.Builder snapshot) {
        loadsByCollection.values().forEach(snapshot::addBulkLoads);
    }

    private static void addTasks(BulkLoad.Builder load, LoadPhase phase, int count, long leaseEndTs) {
        for (int index = 0; index < count; index++) {
            load.addTasksBuilder()
                    .setLeaseEndTs(leaseEndTs)
                    .setReport(LoadTaskReport.newBuilder().setPhase(phase).setIndex(index));
        }
    }

    private static LoadPhase getPhase(BulkLoad.Builder load) {
        return load.getTasksBuilderList().stream()
                .map(Task.Builder::getReport)
                .filter(report -> !report.getIsFinished())
                .map(LoadTaskReport::getPhase)
                .findFirst()
                .orElse(LoadPhase.LOAD_PUBLISHED);
    }

    private static List<Task.Builder> listTasks(BulkLoad.Builder load, LoadPhase phase) {
        return load.getTasksBuilderList().stream()
                .filter(task -> task.getReport().getPhase() == phase)
                .toList();
    }

    private static long sumReports(BulkLoad.Builder load, LoadPhase phase, ToLongFunction<LoadTaskReport> field) {
        return listTasks(load, phase).stream()
                .map(Task.Builder::getReport)
                .mapToLong(field)
                .sum();
    }

    private static boolean isOwnedBy(Task.Builder task, UpdateLoad command) {
        return !task.getReport().getIsFinished() && task.getWorkerId() == command.getWorkerId();
    }

    private static boolean isVacant(Task.Builder task, long ts) {
        return !task.getReport().getIsFinished() && task.getLeaseEndTs() <= ts;
    }

    /** No node's name has a space. */
    private static String getAttemptOwner(long collectionId) {
        return "load " + collectionId;
    }
}
