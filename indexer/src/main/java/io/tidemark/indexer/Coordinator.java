package io.tidemark.indexer;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.PartialRepairs;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.PartialRepair;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.migration.LegacySegments;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.indexer.flush.FlushMonitor;
import io.tidemark.indexer.flush.FlushSchedule;
import io.tidemark.indexer.flush.LogBuffer;
import io.tidemark.indexer.flush.PublicationFlush;
import io.tidemark.indexer.gc.GarbageCollector;
import io.tidemark.indexer.gc.StoreInventory;
import io.tidemark.indexer.merge.PartitionTasks;
import io.tidemark.indexer.merge.RewriteAdmission;
import io.tidemark.indexer.merge.SegmentPublisher;
import io.tidemark.indexer.repair.PartitionRepairer;
import io.tidemark.indexer.repair.RepairSchedule;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.indexer.store.UnreadableSegmentException;
import io.tidemark.indexer.task.DeferrableWorkShare;
import io.tidemark.indexer.task.StepLoop;
import io.tidemark.indexer.task.Task;
import io.tidemark.indexer.task.TaskDiskBudget;
import io.tidemark.node.NodeConfig;
import io.tidemark.platform.BackgroundBudget;
import io.tidemark.platform.DiskFullException;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which flushes, merges and repairs run, and follows each until its edit is committed or abandoned. */
final class Coordinator {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    private static final Duration STEP_INTERVAL = Duration.ofMillis(100);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
    private static final long MAX_FLUSH_BYTES = 64 << 20;
    /** Flushes start when this fraction of the buffer waits, so the subscription can continue while they run. */
    private static final int FLUSH_THRESHOLD_DIVISOR = 3;

    private static final long LARGE_MERGE_SIZE = 50_000;
    /** A partition has a backlog if its flush is overdue by this much. */
    private static final Duration BACKLOG_LAG = Duration.ofSeconds(10);
    /** A larger segment is rarely merged, and is downloaded then, so that an indexer needs no copy of its partitions. */
    private static final long MAX_CACHED_SEGMENT_SIZE = 1 << 19;

    private static final Duration MIN_SUSPENSION = Duration.ofSeconds(2);

    private final String nodeName;
    private final String address;
    private final ClusterView view;
    private final LogClient log;
    private final SegmentPublisher builder;
    private final PartitionRepairer repairer;
    private final StoreInventory inventory;
    private final TaskDiskBudget diskBudget;
    private final RewriteAdmission rewriteAdmission;
    /** The version of each manifest when its partition's cache was last checked. */
    private long[] checkedVersions;

    private final long maxBufferBytes;
    private final long backlogMicros;
    private final Duration suspension;
    private final StepLoop loop = new StepLoop("indexer-coordinator", STEP_INTERVAL, this::runStep);
    private final ExecutorService taskExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("indexer-task-", 0).factory());
    private final BackgroundBudget budget;
    private final DeferrableWorkShare workShare;
    private final FlushMonitor monitor;
    private final EditCommitter committer;
    private final FlushSchedule schedule;
    private final PublicationFlush publicationFlush;
    private final IndexerErasureTracker erasureTracker;
    private final List<PartitionTasks> states = new CopyOnWriteArrayList<>();
    private final List<RepairSchedule> repairSchedules = new CopyOnWriteArrayList<>();
    private final Supplier<RepairSchedule> repairScheduleFactory;
    private final Multiset<Task.Kind> runningTaskKinds = EnumMultiset.create(Task.Kind.class);
    private final BitSet staleCachePartitions = new BitSet();

    /** Partitions whose latest flush was part of a bulk load. The ordinary policy would rewrite them after most flushes. */
    private final BitSet loadingPartitions = new BitSet();

    /** Partitions whose next flush must read a damaged or legacy segment. They leave the buffer, which they would fill for all. */
    private final BitSet blockedPartitions = new BitSet();

    /** The partial repair of each partition, or the default instance, when it was last blocked. */
    private final Map<Integer, PartialRepair> blockingRepairs = new HashMap<>();

    /** As {@link #blockedPartitions}, for failed downloads. No event ends those, so they return at {@link #resumeNanos}. */
    private final BitSet suspendedPartitions = new BitSet();

    private long resumeNanos;

    private BitSet assignedPartitions = new BitSet();
    private volatile long flushableBytes;
    /** True while the partitions of this node's name are assigned to a process at another address. */
    private boolean isDuplicate;

    private boolean isDiskLow;
    private boolean isStoreChecked;
    private @Nullable LogBuffer buffer;
    private long segmentSequence;
    /** One at a time, because an erasure makes all partitions due at once, and readers download each result. */
    private @Nullable Task largeErasureMerge;

    Coordinator(
            NodeConfig config,
            ControllerClient controller,
            LogClient log,
            SegmentPublisher builder,
            PartitionRepairer repairer,
            StoreInventory inventory,
            BackgroundBudget budget,
            DeferrableWorkShare workShare,
            FlushMonitor monitor,
            long maxBufferBytes,
            GarbageCollector garbageCollector) {
        this.nodeName = config.name();
        this.address = config.getAddress();
        this.view = controller.getView();
        this.log = log;
        this.builder = builder;
        this.repairer = repairer;
        this.inventory = inventory;
        this.budget = budget;
        this.workShare = workShare;
        this.monitor = monitor;
        this.diskBudget = new TaskDiskBudget(config.dataDirectory().resolve("indexer"), config.objectStore());
        this.rewriteAdmission = new RewriteAdmission(view, config.settings(), diskBudget);
        this.checkedVersions = new long[view.getPartitionCount()];
        this.maxBufferBytes = maxBufferBytes;
        this.suspension = MIN_SUSPENSION.plus(config.settings().flushInterval().multipliedBy(2));
        this.backlogMicros =
                TimeUnit.MICROSECONDS.convert(config.settings().flushInterval().plus(BACKLOG_LAG));
        this.committer = new EditCommitter(
                nodeName, controller, loop, this::finishTask, () -> garbageCollector.requestOrphanScan(_ -> false));
        this.erasureTracker =
                new IndexerErasureTracker(view, this::selectStartedTaskKeys, garbageCollector::requestOrphanScan);
        controller.addReportContributor(erasureTracker::fillReport);
        this.schedule =
                new FlushSchedule(config.settings().flushInterval(), view.getPartitionCount(), System.nanoTime());
        this.publicationFlush = new PublicationFlush(view, config.settings().flushInterval());
        this.repairScheduleFactory = () -> new RepairSchedule(config.settings(), view);
        addNewPartitions();
    }

    private void addNewPartitions() {
        int partitionCount = view.getPartitionCount();
        checkedVersions = Longs.ensureCapacity(checkedVersions, partitionCount, 0);
        schedule.setPartitionCount(partitionCount);
        while (states.size() < partitionCount) {
            states.add(new PartitionTasks());
            repairSchedules.add(repairScheduleFactory.get());
        }
    }

    void start() {
        loop.start();
    }

    private void runStep() {
        flushableBytes = diskBudget.computeFlushableBytes();
        markStaleCaches();
        BitSet assigned = Assignments.getPartitions(view, nodeName, Role.INDEXER);
        addNewPartitions();
        checkForDuplicate();
        if (isDuplicate) {
            // A name has one attempt, so beginning one here would abort the other process's tasks.
            assigned.clear();
            committer.endAttempt();
        }
        if (!assigned.equals(assignedPartitions)) {
            assignedPartitions = assigned;
            staleCachePartitions.set(0, states.size());
        }
        boolean canEdit = !assigned.isEmpty() && committer.getAttemptId() != EditCommitter.NO_ATTEMPT;
        if (canEdit) {
            rewriteAdmission.updateRewrites(assigned, builder.getRetention());
            startErasureMerges();
        }
        boolean isActive = canEdit
                && (!view.isIndexingPaused()
                        || assigned.stream().anyMatch(this::needsErasureFlush)
                        || assigned.stream().anyMatch(publicationFlush::needsFlush));
        assigned.stream().mapToObj(view::getManifest).forEach(manifest -> {
            PartitionTasks state = states.get(manifest.getPartition());
            state.setDamage(manifest.getDamageList());
            state.setReplacedNames(PartialRepairs.listRepairs(manifest).stream()
                    .flatMap(repair -> repair.getReplacedSegmentsList().stream())
                    .toList());
        });
        BitSet flushable = selectFlushablePartitions();
        if (buffer != null && !(isActive && buffer.isFollowing(flushable))) {
            closeBuffer();
        }
        if (committer.getAttemptId() != EditCommitter.NO_ATTEMPT) {
            startRepairs(System.nanoTime());
            assigned.stream().forEach(this::startMigrations);
        }
        if (isActive) {
            long nowNanos = System.nanoTime();
            schedule.advanceTime(nowNanos);
            if (buffer != null) {
                startFlushes(buffer, nowNanos);
            } else if (inventory.hasAttemptedCheck()
                    && !flushable.isEmpty()
                    && states.stream().noneMatch(PartitionTasks::isFlushing)) {
                // No edit can move flushed_ts now, so the view's value is where the subscription must start.
                LogBuffer newBuffer = new LogBuffer(flushable, view, this::getMaxBufferBytes, loop::requestStep);
                newBuffer.subscribe(log);
                buffer = newBuffer;
            }
            if (!view.isIndexingPaused()) {
                startMerges(nowNanos);
            }
        }
        if (!assigned.isEmpty() || committer.getAttemptId() != EditCommitter.NO_ATTEMPT) {
            committer.submitCommand(!runningTaskKinds.isEmpty());
        }
        deleteStaleFiles();
        // Only a new attempt turns the unfinished uploads of this node's previous process into orphans.
        if (canEdit || (assigned.isEmpty() && !isDuplicate)) {
            erasureTracker.advanceCleanup(() -> {
                staleCachePartitions.set(0, states.size());
                deleteStaleFiles();
                return staleCachePartitions.isEmpty();
            });
        }
    }

    private void checkForDuplicate() {
        boolean wasDuplicate = isDuplicate;
        isDuplicate = Assignments.hasOtherAddress(view, nodeName, address, Role.INDEXER);
        if (isDuplicate && !wasDuplicate) {
            LOG.warn(
                    "--name {} is registered at an address other than {}; this indexer is idle until that process stops",
                    nodeName,
                    address);
        }
    }

    private boolean needsErasureFlush(int partition) {
        return view.getManifest(partition).getFlushedTs()
                < view.getErasurePlan().getFlushTs();
    }

    private void startErasureMerges() {
        view.getErasurePlan().getTargetsMap().forEach((partition, target) -> {
            if (assignedPartitions.get(partition) && rewriteAdmission.isAdmitted(partition)) {
                MergePolicy.selectErasureMerge(view.getManifest(partition), target)
                        .filter(merge -> merge.inputs().stream().noneMatch(states.get(partition)::isUnavailable))
                        .ifPresent(merge -> startErasureMerge(partition, merge));
            }
        });
    }

    private void startErasureMerge(int partition, MergePolicy.Merge merge) {
        if (getMergeKind(merge) == Task.Kind.SMALL_MERGE) {
            startMerge(partition, merge, System.nanoTime());
        } else if (largeErasureMerge == null) {
            largeErasureMerge = startMerge(partition, merge, System.nanoTime());
        }
    }

    private BitSet selectFlushablePartitions() {
        for (int partition : blockedPartitions.stream().toArray()) {
            PartitionManifest manifest = view.getManifest(partition);
            // A new partial repair may have the rows that the flush reads.
            blockedPartitions.set(
                    partition,
                    (hasDamagedOrdinarySegment(manifest) || LegacySegments.hasLegacySegment(manifest))
                            && manifest.getPartialRepair().equals(blockingRepairs.get(partition)));
        }
        monitor.setBlockedPartitions(blockedPartitions);
        BitSet flushable = (BitSet) assignedPartitions.clone();
        flushable.andNot(blockedPartitions);
        if (System.nanoTime() - resumeNanos >= 0) {
            suspendedPartitions.clear();
        }
        flushable.andNot(suspendedPartitions);
        return flushable;
    }

    private static boolean hasDamagedOrdinarySegment(PartitionManifest manifest) {
        return !DamagedSegment.listSegments(manifest).stream().allMatch(DamagedSegment::isHistory);
    }

    /** Repairs also run while indexing is paused, because readers may be unable to load the partition. */
    private void startRepairs(long nowNanos) {
        assignedPartitions.stream()
                .filter(partition -> !states.get(partition).isRepairing())
                .mapToObj(partition ->
                        repairSchedules.get(partition).selectDueSegment(view.getManifest(partition), nowNanos))
                .flatMap(Optional::stream)
                .sorted(Comparator.comparing(DamagedSegment::isLost))
                .forEachOrdered(segment -> startRepair(segment, nowNanos));
    }

    private void startRepair(DamagedSegment segment, long nowNanos) {
        int partition = segment.partition();
        if (canStart(partition, Task.Kind.REPAIR, nowNanos)) {
            repairSchedules.get(partition).recordAttempt(segment, nowNanos);
            String name = createSegmentName(partition);
            Task task =
                    addTask(new Task(Task.Kind.REPAIR, name, createEdit(partition, List.of()), List.of(), () -> {}));
            boolean hasFailedBefore = repairSchedules.get(partition).hasFailedAttempt(segment);
            runEditingTask(task, () -> repairer.repairSegment(name, segment, hasFailedBefore));
        }
    }

    /** Migrations run while indexing is paused and are not paced, because no reader loads the partition before they end. */
    private void startMigrations(int partition) {
        for (MergePolicy.Merge legacy : states.get(partition).selectMigrations(view.getManifest(partition))) {
            // The estimate is the size of the input, which is larger than the output, so one migration may always try.
            if (canStart(partition, Task.Kind.MIGRATION, System.nanoTime())
                    && (diskBudget.tryReserveSpace(partition, legacy, builder.getRetention())
                            || !runningTaskKinds.contains(Task.Kind.MIGRATION))) {
                String name = createSegmentName(partition);
                Task task = addTask(new Task(
                        Task.Kind.MIGRATION, name, createEdit(partition, legacy.inputs()), legacy.inputs(), () -> {}));
                runEditingTask(task, () -> builder.migrateSegment(name, partition, legacy));
            }
        }
    }

    private long getMaxBufferBytes() {
        return Math.min(maxBufferBytes, flushableBytes);
    }

    private void startFlushes(LogBuffer source, long nowNanos) {
        List<LogBuffer.Backlog> backlogs = source.listBacklogs().stream()
                .filter(backlog -> !states.get(backlog.partition()).isFlushing())
                .toList();
        long waitingBytes =
                backlogs.stream().mapToLong(LogBuffer.Backlog::sizeBytes).sum();
        for (LogBuffer.Backlog backlog : backlogs) {
            boolean isLarge = backlog.sizeBytes() >= MAX_FLUSH_BYTES
                    || waitingBytes > getMaxBufferBytes() / FLUSH_THRESHOLD_DIVISOR;
            waitingBytes -= backlog.sizeBytes();
            boolean isErasing = needsErasureFlush(backlog.partition())
                    && source.getThroughTs() >= view.getErasurePlan().getFlushTs();
            if ((isLarge || isErasing || schedule.isDue(backlog.partition()))
                    && (backlog.sizeBytes() == 0 || canStart(backlog.partition(), Task.Kind.FLUSH, nowNanos))) {
                startFlush(source, source.getSlice(backlog.partition()));
            }
        }
    }

    private void startFlush(LogBuffer source, LogBuffer.Slice slice) {
        if (view.getLatestCut().getTs() < slice.throughTs()) {
            // The manifest could lack a bulk load whose rows the slice changes.
            return;
        }
        PartitionManifest manifest = view.getManifest(slice.partition());
        if (manifest.getFlushedTs() < slice.afterTs()) {
            // The view lacks the previous flush. If it is ahead instead, the controller rejects this one.
            return;
        }
        boolean isConditional = slice.hasConditionalMutations(builder.getRetention());
        PartitionManifest readManifest = slice.selectManifest(manifest, builder.getRetention());
        List<DamagedSegment> damaged = DamagedSegment.listSegments(readManifest);
        if ((isConditional && LegacySegments.hasLegacySegment(readManifest))
                || damaged.stream()
                        .anyMatch(segment -> !segment.isHistory()
                                && slice.hasConditionalMutations(
                                        id -> segment.mayHaveCollection(view, id) && !view.isCollectionDropped(id)))) {
            blockedPartitions.set(slice.partition());
            blockingRepairs.put(slice.partition(), manifest.getPartialRepair());
            return;
        }
        List<SegmentInfo> olderSegments = isConditional
                ? MergePolicy.listOrdinarySegments(readManifest.getSegmentsList()).reversed().stream()
                        .filter(older ->
                                damaged.stream().map(DamagedSegment::info).noneMatch(older::equals))
                        .toList()
                : List.of();
        schedule.setDue(slice.partition(), false);
        loadingPartitions.set(slice.partition(), slice.isBulkLoad(manifest.getSegmentsList()));
        String name = createSegmentName(slice.partition());
        MergePolicy.Merge merge = reserveFlushMerge(manifest, slice);
        ManifestEdit.Builder edit = createEdit(slice.partition(), merge.inputs())
                .setExpectedFlushedTs(slice.afterTs())
                .setFlushedTs(slice.throughTs());
        Task task = addTask(new Task(Task.Kind.FLUSH, name, edit, olderSegments, () -> source.removeSlice(slice)));
        if (slice.mutations().isEmpty()) {
            committer.addTask(task);
        } else {
            runTask(task, slice.hasLargeRequests(), () -> builder.flushSlice(name, slice, olderSegments, merge));
        }
    }

    private MergePolicy.Merge reserveFlushMerge(PartitionManifest manifest, LogBuffer.Slice slice) {
        Retention retention = builder.getRetention();
        return states.get(slice.partition())
                .selectFlushMerge(manifest.getSegmentsList(), slice, retention, isMergedLazily(slice.partition()))
                .filter(merge -> !view.isIndexingPaused()
                        && getMergeKind(merge) == Task.Kind.SMALL_MERGE
                        && diskBudget.tryReserveSpace(slice.partition(), merge, retention))
                .orElse(MergePolicy.Merge.NONE);
    }

    /** The partitions with the most segments go first, because their queries gain the most. */
    private void startMerges(long nowNanos) {
        Retention retention = builder.getRetention();
        assignedPartitions.stream()
                .mapToObj(view::getManifest)
                .filter(manifest -> manifest.getSegmentsCount() > 0)
                .sorted(Comparator.comparingInt(manifest -> -manifest.getSegmentsCount()))
                .forEachOrdered(manifest -> states.get(manifest.getPartition())
                        .selectMerge(manifest.getSegmentsList(), retention, isMergedLazily(manifest.getPartition()))
                        .flatMap(merge -> diskBudget.selectFittingMerge(manifest.getPartition(), merge, retention))
                        .filter(merge -> !isDropRewrite(merge, retention)
                                || rewriteAdmission.isAdmitted(manifest.getPartition()))
                        .ifPresent(merge -> startMerge(manifest.getPartition(), merge, nowNanos)));
    }

    private static boolean isDropRewrite(MergePolicy.Merge merge, Retention retention) {
        return merge.inputs().size() == 1
                && MergePolicy.selectRewrite(merge.inputs(), retention).isPresent();
    }

    private boolean isMergedLazily(int partition) {
        return loadingPartitions.get(partition) || hasBacklog(partition);
    }

    /** Readers defer the manifests of a backlog, so its segments are merged lazily, and not kept for a merge. */
    private boolean hasBacklog(int partition) {
        return view.getManifest(partition).getFlushedTs() < view.getLatestCut().getTs() - backlogMicros;
    }

    private static Task.Kind getMergeKind(MergePolicy.Merge merge) {
        long size = merge.inputs().stream().mapToLong(MergePolicy::getSize).sum();
        if (size < LARGE_MERGE_SIZE) {
            return Task.Kind.SMALL_MERGE;
        }
        return merge.includesOldest() ? Task.Kind.FULL_MERGE : Task.Kind.LARGE_MERGE;
    }

    /** Returns null if the merge cannot start now. */
    private @Nullable Task startMerge(int partition, MergePolicy.Merge merge, long nowNanos) {
        Task.Kind kind = getMergeKind(merge);
        if (canStart(partition, kind, nowNanos)
                && diskBudget.tryReserveSpace(partition, merge, builder.getRetention())) {
            String name = createSegmentName(partition);
            Task task = addTask(new Task(kind, name, createEdit(partition, merge.inputs()), merge.inputs(), () -> {}));
            runTask(task, kind != Task.Kind.SMALL_MERGE, () -> builder.mergeSegments(name, partition, merge));
            return task;
        }
        return null;
    }

    private boolean canStart(int partition, Task.Kind kind, long nowNanos) {
        return runningTaskKinds.count(kind) < kind.getThreadCount()
                && states.get(partition).canStart(kind, nowNanos);
    }

    private String createSegmentName(int partition) {
        return ObjectKeys.createSegmentName(committer.getAttemptId(), partition, segmentSequence++);
    }

    /** Selects the output keys of the tasks that the current attempt has started so far. */
    private Predicate<String> selectStartedTaskKeys() {
        long attemptId = committer.getAttemptId();
        long endSequence = segmentSequence;
        return key -> ObjectKeys.isBeforeSequence(key, attemptId, endSequence);
    }

    private ManifestEdit.Builder createEdit(int partition, List<SegmentInfo> removedSegments) {
        return ManifestEdit.newBuilder()
                .setPartition(partition)
                .setAttemptId(committer.getAttemptId())
                .addAllRemovedSegments(
                        removedSegments.stream().map(SegmentInfo::getName).toList());
    }

    private Task addTask(Task task) {
        states.get(task.getPartition()).addTask(task);
        erasureTracker.addTask(task);
        return task;
    }

    /** Regular flushes and small merges are not paced, because their delay would make the readers do the same work. */
    private void runTask(Task task, boolean isLarge, IOSupplier<List<SegmentInfo>> work) {
        boolean isDeferrable = isLarge || isMergedLazily(task.getPartition());
        runEditingTask(
                task,
                () -> ManifestEdit.newBuilder()
                        .addAllAddedSegments(isDeferrable ? budget.callTask(work::get) : workShare.runRegularTask(work))
                        .build());
    }

    /** @param work returns the rest of the task's edit */
    private void runEditingTask(Task task, IOSupplier<ManifestEdit> work) {
        runningTaskKinds.add(task.getKind());
        taskExecutor.execute(() -> {
            try {
                ManifestEdit result = monitor.runTask(task.getKind(), work);
                loop.execute(() -> handleUpload(task, result));
            } catch (IOException | RuntimeException | Error e) {
                loop.execute(() -> handleFailure(task, e));
            }
        });
    }

    private void handleUpload(Task task, ManifestEdit result) {
        runningTaskKinds.remove(task.getKind());
        states.get(task.getPartition()).recordSuccess(task.getKind());
        task.getEdit().mergeFrom(result);
        if (task.getKind() == Task.Kind.REPAIR && task.getInputNames().isEmpty()) {
            finishTask(task);
        } else {
            committer.addTask(task);
        }
    }

    private void handleFailure(Task task, Throwable failure) {
        runningTaskKinds.remove(task.getKind());
        states.get(task.getPartition()).recordFailure(task.getKind(), System.nanoTime());
        finishTask(task);
        staleCachePartitions.set(task.getPartition());
        if (task.getKind() == Task.Kind.FLUSH) {
            monitor.recordFlushFailure(task.getPartition());
            schedule.setDue(task.getPartition(), true);
            if (failure instanceof DiskFullException) {
                // The next buffer holds only as much as the disk can take.
                closeBuffer();
            } else if (failure instanceof UnreadableSegmentException && buffer != null && buffer.isFull()) {
                suspendedPartitions.set(task.getPartition());
                resumeNanos = System.nanoTime() + suspension.toNanos();
            }
        } else if (task.getKind() == Task.Kind.REPAIR) {
            repairSchedules.get(task.getPartition()).recordFailure();
        }
        if (failure instanceof IOException) {
            LOG.warn(
                    "{} of partition {} failed; retrying: {}", task.getKind(), task.getPartition(), failure.toString());
        } else {
            LOG.error("{} of partition {} failed; retrying", task.getKind(), task.getPartition(), failure);
        }
    }

    private void finishTask(Task task) {
        diskBudget.releaseSpace(task.getInputNames());
        states.get(task.getPartition()).removeTask(task);
        erasureTracker.removeTask(task);
        if (task.equals(largeErasureMerge)) {
            largeErasureMerge = null;
        }
        if (task.hasFiles()) {
            staleCachePartitions.set(task.getPartition());
        }
    }

    private void deleteStaleFiles() {
        for (int partition : staleCachePartitions.stream().toArray()) {
            List<SegmentInfo> segments = assignedPartitions.get(partition)
                    ? PartialRepairs.listAllSegments(view.getManifest(partition))
                    : List.of();
            builder.getCache().retainOpenSegments(partition, segments);
            long maxCachedSize = getMaxCachedSize(partition);
            Set<String> cachedKeys = new HashSet<>(builder.getCache().listOpenKeys(partition));
            cachedKeys.addAll(ObjectKeys.listKeys(segments.stream()
                    .filter(segment -> MergePolicy.getSize(segment) <= maxCachedSize)
                    .toList()));
            // A copy of a damaged segment may be the last one, even if the partition has moved away. Until an inventory
            // has succeeded, any segment may be damaged.
            PartitionManifest manifest = view.getManifest(partition);
            List<String> damagedKeys = ObjectKeys.listKeys(
                    isStoreChecked
                            ? DamagedSegment.listSegments(manifest).stream()
                                    .map(DamagedSegment::info)
                                    .toList()
                            : PartialRepairs.listAllSegments(manifest));
            PartitionTasks state = states.get(partition);
            try {
                builder.getCache()
                        .retainFiles(
                                partition,
                                key -> cachedKeys.contains(key) || damagedKeys.contains(key) || state.usesFile(key));
                staleCachePartitions.clear(partition);
            } catch (IOException e) {
                LOG.warn("Cannot clean the local cache of partition {}: {}", partition, e.toString());
            }
        }
    }

    /** History segments expire without a task, and a low disk keeps no cache. */
    private void markStaleCaches() {
        if (isStoreChecked != inventory.isChecked()) {
            isStoreChecked = !isStoreChecked;
            staleCachePartitions.set(0, states.size());
        }
        boolean wasDiskLow = isDiskLow;
        isDiskLow = diskBudget.isDiskLow();
        assignedPartitions.stream().forEach(partition -> {
            long version = view.getManifest(partition).getVersion();
            if (version != checkedVersions[partition] || (isDiskLow && !wasDiskLow)) {
                checkedVersions[partition] = version;
                staleCachePartitions.set(partition);
            }
        });
    }

    private long getMaxCachedSize(int partition) {
        if (isDiskLow) {
            return 0;
        }
        return hasBacklog(partition) || diskBudget.sharesDiskWithStore() ? LARGE_MERGE_SIZE : MAX_CACHED_SEGMENT_SIZE;
    }

    private void closeBuffer() {
        if (buffer != null) {
            buffer.close();
            buffer = null;
        }
    }

    void close() {
        loop.close();
        closeBuffer();
        taskExecutor.shutdownNow();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(taskExecutor, CLOSE_TIMEOUT);
        builder.getCache().closeSegments();
    }
}
