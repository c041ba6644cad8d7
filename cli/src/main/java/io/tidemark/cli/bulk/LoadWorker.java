package io.tidemark.cli.bulk;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.LoadPhase;
import io.tidemark.api.proto.LoadStatus;
import io.tidemark.api.proto.LoadTaskReport;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.UpdateLoad;
import io.tidemark.cli.importer.ImportException;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.integrity.VerifiedStore;
import io.tidemark.storage.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * One process's part in one load. The calling thread sends the heartbeats, and each task that the controller assigns runs on
 * a thread of its own. Closing the worker ends its tasks and deletes what the load no longer needs.
 */
final class LoadWorker implements Closeable {
    /** A load fails once a worker whose input no other can read has been absent for this long. */
    private static final Duration INPUT_TIMEOUT = Duration.ofMinutes(5);

    /** A heartbeat publishes only this soon after the previous one, so a delayed one of a stopped worker does not. */
    private static final long PUBLICATION_WINDOW_MICROS = TimeUnit.SECONDS.toMicros(10);

    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
    private static final long MIN_HEARTBEAT_MILLIS = 100;
    private static final long MAX_HEARTBEAT_MILLIS = 4000;

    /** Limits the heartbeats of all waiting workers to 200 a second. */
    private static final long HEARTBEAT_MILLIS_PER_WORKER = 5;

    /** A build's largest need of temporary space, relative to its chunks: the parts, and the segment that they are merged into. */
    private static final double BUILD_SPACE_FACTOR = 3;

    /** Segment names have at most 18 digits. */
    private static final long MAX_WORKER_ID = 1_000_000_000_000_000_000L;

    private final BulkLoader loader;
    private final LoadRequest request;
    private final LoadInput input;
    private final Path directory;
    private final long workerId = new SecureRandom().nextLong(1, MAX_WORKER_ID);
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("load-task-", 0).factory());
    private final Map<TaskId, Task> tasks = new HashMap<>();

    /** The objects that no heartbeat has reported, which the controller therefore never attaches. */
    private final Set<String> unreportedKeys = ConcurrentHashMap.newKeySet();

    private final Semaphore finishedTasks = new Semaphore(0);
    private LoadStatus status;
    private @Nullable ChunkExchange exchange;
    /** Set before the first task starts. */
    private @Nullable LoadCopier copier;

    private List<Long> inputWorkerIds = List.of();
    private int maxBuildCount;

    /** False while other workers can finish the load without this one. */
    private boolean abortsOnClose;

    private boolean hasSucceeded;
    private boolean isDropped;

    private record TaskId(LoadPhase phase, int index) {}

    private record Task(TaskProgress progress, CompletableFuture<List<SegmentInfo>> result) {}

    LoadWorker(BulkLoader loader, LoadRequest request, LoadInput input, LoadStatus started) throws IOException {
        this.loader = loader;
        this.request = request;
        this.input = input;
        this.status = started;
        directory = loader.directory.createSubdirectory();
        abortsOnClose = request.workerCount() == 1;
    }

    LoadStatus runTasks() throws IOException, InterruptedException {
        var _ = getStore();
        Stopwatch sinceProgress = Stopwatch.createStarted();
        Stopwatch sinceAllPresent = Stopwatch.createStarted();
        for (sendHeartbeat(); status.getPhase() != LoadPhase.LOAD_PUBLISHED; sendHeartbeat()) {
            if (status.getPhase() != LoadPhase.LOAD_READING || !status.hasVacantIndex() || input.canReadAllInputs()) {
                sinceAllPresent.reset().start();
            } else if (sinceAllPresent.elapsed().compareTo(INPUT_TIMEOUT) > 0) {
                abortsOnClose = true;
                throw new IOException("Worker " + status.getVacantIndex() + " has been absent for "
                        + INPUT_TIMEOUT.toMinutes() + " minutes, and no other has its input");
            }
            if (status.getPhase() == LoadPhase.LOAD_BUILDING && maxBuildCount == 0) {
                maxBuildCount = computeMaxBuildCount();
                continue;
            }
            if (!loader.confirmStore(status)) {
                Thread.sleep(computeHeartbeatMillis(true));
                continue;
            }
            startOwnedTasks();
            if (sinceProgress.elapsed().compareTo(PROGRESS_INTERVAL) >= 0) {
                loader.messages.accept(describeProgress());
                sinceProgress.reset().start();
            }
            boolean isWaiting = status.getOwnedIndexesCount() == 0 || status.getWaitingReadersCount() > 0;
            if (finishedTasks.tryAcquire(computeHeartbeatMillis(isWaiting), TimeUnit.MILLISECONDS)) {
                finishedTasks.drainPermits();
            }
        }
        hasSucceeded = true;
        return status;
    }

    private long computeHeartbeatMillis(boolean isWaiting) {
        return Math.clamp(
                HEARTBEAT_MILLIS_PER_WORKER * request.workerCount(),
                isWaiting ? MIN_HEARTBEAT_MILLIS : PROGRESS_INTERVAL.toMillis(),
                MAX_HEARTBEAT_MILLIS);
    }

    private UpdateLoad.Builder createUpdate() {
        return UpdateLoad.newBuilder()
                .setCollectionId(status.getCollection().getId())
                .setWorkerId(workerId)
                .setInputIndex(request.workerIndex())
                .setInputFingerprint(input.getFingerprint())
                .setCanReadAllInputs(input.canReadAllInputs())
                .setMaxBuildCount(maxBuildCount)
                .setNeedsInputWorkerIds(inputWorkerIds.isEmpty())
                .setPublicationDeadlineTs(status.getTs() + PUBLICATION_WINDOW_MICROS)
                .setDropsPredecessor(request.replaces());
    }

    /** Throws the failure of a task only if the worker still owns it: the others may have finished, and deleted its chunks. */
    private void sendHeartbeat() throws IOException, InterruptedException {
        UpdateLoad.Builder update = createUpdate();
        Map<TaskId, Task> failedTasks = new HashMap<>();
        Maps.filterKeys(tasks, this::isOwned).forEach((id, task) -> {
            Future.State state = task.result().state();
            LoadTaskReport.Builder report = update.addReportsBuilder()
                    .setPhase(id.phase())
                    .setIndex(id.index())
                    .setRowCount(task.progress().rowCount().sum())
                    .setSizeBytes(task.progress().sizeBytes().sum());
            if (state == Future.State.SUCCESS) {
                task.result().resultNow().forEach(report.setIsFinished(true)::setSegment);
                ObjectKeys.listKeys(task.result().resultNow()).forEach(unreportedKeys::remove);
            } else if (state != Future.State.RUNNING) {
                failedTasks.put(id, task);
            }
        });
        try {
            recordStatus(loader.client.updateLoad(update.build()));
        } catch (TidemarkClientException refusal) {
            // After invalid_request, the others would publish another input under this worker's index.
            abortsOnClose |= Set.of("collection_exists", "collection_not_found", "invalid_request")
                    .contains(refusal.getCode());
            throw refusal;
        }
        for (Task task : Maps.filterKeys(failedTasks, this::isOwned).values()) {
            // A bad row would fail every other attempt too.
            abortsOnClose |= task.result().exceptionNow() instanceof ImportException;
            var _ = TaskPool.awaitResult(task.result());
        }
    }

    private void recordStatus(LoadStatus received) {
        status = received.getPhase() == LoadPhase.LOAD_PUBLISHED && status.getPhase() == LoadPhase.LOAD_PUBLISHING
                ? status.toBuilder()
                        .setPhase(received.getPhase())
                        .setCollection(received.getCollection())
                        .build()
                : received;
        if (inputWorkerIds.isEmpty()) {
            inputWorkerIds = status.getInputWorkerIdsList();
        }
    }

    private boolean isOwned(TaskId id) {
        return id.phase() == status.getPhase() && status.getOwnedIndexesList().contains(id.index());
    }

    /** Takes an equal share of the partitions, as far as the threads can work on them and the disk holds them. */
    private int computeMaxBuildCount() throws IOException {
        int partitionCount = status.getCollection().getPartitionCount();
        double buildBytes = 1 + BUILD_SPACE_FACTOR * status.getReadBytes() / partitionCount;
        int shareCount =
                Math.min(Math.ceilDiv(partitionCount, request.workerCount()), loader.pool.getThreadCount() + 1);
        return Math.clamp((long) (Files.getFileStore(directory).getUsableSpace() / buildBytes), 1, shareCount);
    }

    /** Read-only credentials would otherwise fail the load only at its end. */
    private void checkStoreWritable() throws IOException {
        String key = ObjectKeys.createShuffleKey(status.getAttemptId(), request.workerCount(), workerId, 0);
        unreportedKeys.add(key);
        getStore().putObjects(Map.of(key, Files.write(directory.resolve(key), new byte[1])));
    }

    private void startOwnedTasks() throws IOException {
        if (exchange == null) {
            checkStoreWritable();
            // A repair builds the rows of a reindex again from its source.
            copier = input.isReindex() ? null : loader.openCopier(status.getCollection(), directory);
            exchange = request.workerCount() == 1
                            && 2 * input.estimateSizeBytes()
                                    < Files.getFileStore(directory).getUsableSpace()
                    ? new LocalChunkExchange(directory, status.getCollection().getPartitionCount())
                    : new StoreChunkExchange(getStore(), loader.transfers, directory, status.getAttemptId(), workerId);
        }
        ChunkExchange chunks = exchange;
        LoadStatus assignment = status.toBuilder()
                .clearInputWorkerIds()
                .addAllInputWorkerIds(inputWorkerIds)
                .build();
        for (int index : status.getOwnedIndexesList()) {
            Task task = new Task(new TaskProgress(), new CompletableFuture<>());
            if (status.getWaitingReadersCount() == 0
                    && tasks.putIfAbsent(new TaskId(status.getPhase(), index), task) == null) {
                executor.execute(() -> {
                    try {
                        task.result().complete(runTask(assignment, index, chunks, task.progress()));
                    } catch (IOException | InterruptedException | RuntimeException | Error failure) {
                        task.result().completeExceptionally(failure);
                    }
                    finishedTasks.release();
                });
            }
        }
    }

    private List<SegmentInfo> runTask(LoadStatus assignment, int index, ChunkExchange chunks, TaskProgress progress)
            throws IOException, InterruptedException {
        if (assignment.getPhase() == LoadPhase.LOAD_BUILDING) {
            return buildPartition(assignment, index, chunks, progress);
        }
        if (assignment.getPhase() == LoadPhase.LOAD_READING) {
            Shuffle shuffle = new Shuffle(assignment, index, chunks, loader.pool, progress);
            input.readRows(index, shuffle);
            shuffle.flushRows();
            chunks.finishInput(index);
        } else {
            input.preparePublication(assignment);
        }
        return List.of();
    }

    private List<SegmentInfo> buildPartition(
            LoadStatus assignment, int index, ChunkExchange chunks, TaskProgress progress)
            throws IOException, InterruptedException {
        Collection collection = assignment.getCollection();
        int partition = Partitioning.listPartitions(collection, assignment.getClusterPartitionCount())[index];
        long workerBytes = assignment.getReadBytes() / Math.min(request.workerCount(), collection.getPartitionCount());
        List<SegmentInfo> segments = new LoadedSegmentBuilder(collection, directory, loader.pool, progress)
                .buildSegment(
                        ObjectKeys.createSegmentName(assignment.getAttemptId(), partition, workerId),
                        chunks.fetchChunks(index, assignment.getInputWorkerIdsList()),
                        LoadedSegmentBuilder.computeRangeBytes(workerBytes, loader.pool.getThreadCount()));
        ObjectStore store = loader.getStore(assignment.getObjectStoreLocation());
        List<SegmentObject> objects = SegmentObject.listObjects(partition, segments);
        unreportedKeys.addAll(ObjectKeys.listKeys(segments));
        loader.transfers.runTasks(
                objects.size(),
                objectIndex -> StoreRetries.runTransfer(() -> {
                    SegmentObject object = objects.get(objectIndex);
                    VerifiedStore.uploadObjects(store, List.of(object), directory);
                    return Files.deleteIfExists(directory.resolve(object.getKey()));
                }));
        LoadCopier backupCopier = copier;
        if (backupCopier != null) {
            for (SegmentInfo segment : segments) {
                if (loader.isBackupCopyOptional()) {
                    backupCopier.tryCopySegment(store, partition, segment, loader.messages);
                } else {
                    StoreRetries.runTransfer(() -> {
                        backupCopier.copySegment(store, partition, segment);
                        return segment;
                    });
                }
            }
        }
        return segments;
    }

    private String describeProgress() {
        return switch (status.getPhase()) {
            case LOAD_READING ->
                String.format(Locale.ROOT, "Read %,d rows", status.getReadRowCount())
                        + (request.workerCount() == 1
                                ? ""
                                : "; " + status.getFinishedTaskCount() + " of " + status.getTaskCount()
                                        + " workers are done")
                        + (status.hasVacantIndex() ? "; worker " + status.getVacantIndex() + " is absent" : "");
            case LOAD_BUILDING ->
                String.format(
                        Locale.ROOT,
                        "Indexed %,d of %,d rows; uploaded %d of %d partitions",
                        status.getBuiltRowCount(),
                        status.getReadRowCount(),
                        status.getFinishedTaskCount(),
                        status.getTaskCount());
            default ->
                status.getWaitingReadersCount() == 0
                        ? "Waiting for the publication"
                        : "Waiting for the downloads of " + status.getWaitingReadersCount() + " readers, such as "
                                + status.getWaitingReaders(0);
        };
    }

    private ObjectStore getStore() throws IOException {
        return loader.getStore(status.getObjectStoreLocation());
    }

    /** Returns true if the load is known to have ended. */
    private boolean abortLoad() throws IOException {
        try {
            recordStatus(
                    loader.client.updateLoad(createUpdate().setAbortsLoad(true).build()));
            return status.getPhase() == LoadPhase.LOAD_PUBLISHED;
        } catch (TidemarkClientException refusal) {
            isDropped = refusal.getCode().equals("collection_not_found");
            return isDropped;
        }
    }

    /** A worker that fails in the last phase must not suggest that an existing collection is unchanged. */
    private void reportPublication() {
        if (!hasSucceeded && status.getPhase() == LoadPhase.LOAD_PUBLISHED) {
            loader.messages.accept(
                    "The load has published '" + request.collection() + "' all the same, at published_ts "
                            + status.getCollection().getPublishedTs());
        } else if (!isDropped && status.getPhase() == LoadPhase.LOAD_PUBLISHING) {
            loader.messages.accept("The load may have published '" + request.collection()
                    + "', or may still do so. Wait a minute, and GET the collection: its published_ts is then above "
                    + status.getCollection().getLoadedTs());
        }
    }

    /** The cluster deletes whatever remains: it drops a load whose lease has ended, and collects its objects as orphans. */
    @Override
    public void close() throws IOException {
        boolean wasInterrupted = Thread.interrupted();
        try {
            executor.shutdownNow();
            boolean hasEnded = !status.getCollection().getIsLoading();
            if (status.getPhase() != LoadPhase.LOAD_PUBLISHED && abortsOnClose) {
                hasEnded |= abortLoad();
            }
            reportPublication();
            executor.close();
            List<String> keys = new ArrayList<>(unreportedKeys);
            if (hasEnded && exchange != null) {
                keys.addAll(exchange.listObjectKeys());
            }
            if (!keys.isEmpty()) {
                getStore().deleteObjects(keys);
            }
        } catch (IOException failure) {
            loader.messages.accept("The indexers will delete the load's temporary objects, because this worker cannot: "
                    + failure.getMessage());
        } finally {
            IOUtils.close(copier);
            IOUtils.rm(directory);
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
