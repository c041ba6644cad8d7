package io.tidemark.indexer;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.log.LogClient;
import io.tidemark.indexer.flush.FlushMonitor;
import io.tidemark.indexer.flush.FlushProbe;
import io.tidemark.indexer.gc.GarbageCollector;
import io.tidemark.indexer.gc.StoreInventory;
import io.tidemark.indexer.merge.SegmentPublisher;
import io.tidemark.indexer.repair.PartitionRepairer;
import io.tidemark.indexer.repair.StoreScrubber;
import io.tidemark.indexer.store.SegmentCache;
import io.tidemark.indexer.task.DeferrableWorkShare;
import io.tidemark.indexer.task.Task;
import io.tidemark.integrity.CacheUploader;
import io.tidemark.integrity.VerifiedStore;
import io.tidemark.node.EventLoop;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.platform.BackgroundBudget;
import io.tidemark.platform.CpuSample;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** The indexer role. */
public final class Indexer implements AutoCloseable {
    /** The rest of the heap is for the temporary structures of flushes and merges. */
    private static final int BUFFER_HEAP_DIVISOR = 4;

    private static final long PROBE_INTERVAL_MICROS = 1_000_000;

    private final FlushMonitor monitor;
    private final FlushProbe probe;
    private final EventLoop probeLoop = new EventLoop("indexer-probe");
    private final DeferrableWorkShare workShare;
    private final EventLoop shareLoop = new EventLoop("indexer-share");
    private final Coordinator coordinator;
    private final GarbageCollector garbageCollector;
    private final StoreInventory inventory;
    private final StoreScrubber scrubber;
    private final CacheUploader uploader;

    public Indexer(
            NodeConfig config, ControllerClient controller, LogClient log, ObjectStore store, long maxBufferBytes) {
        Path cacheDirectory = config.dataDirectory().resolve("indexer");
        ClusterView view = controller.getView();
        VerifiedStore verifiedStore = new VerifiedStore(store, controller);
        SegmentCache cache = new SegmentCache(cacheDirectory, verifiedStore);
        inventory = new StoreInventory(config, controller, store, verifiedStore);
        int coreCount = Runtime.getRuntime().availableProcessors();
        workShare = new DeferrableWorkShare(
                config.name(), controller, coreCount, config.settings().flushInterval());
        BackgroundBudget budget = BackgroundBudget.createWithoutMinimum(coreCount, workShare::getShare);
        scrubber = new StoreScrubber(config, view, verifiedStore, cache, budget);
        uploader = new CacheUploader(
                verifiedStore, controller, cacheDirectory, () -> IntStream.range(0, view.getPartitionCount()));
        garbageCollector = new GarbageCollector(config, controller, store, inventory);
        SegmentPublisher builder = new SegmentPublisher(cache, view, verifiedStore, garbageCollector::discardObjects);
        long maxPartBytes = maxBufferBytes / 2 / Task.Kind.REPAIR.getThreadCount();
        PartitionRepairer repairer = new PartitionRepairer(
                controller, log, verifiedStore, builder, config.settings().backupLocation(), maxPartBytes);
        monitor = new FlushMonitor(config, view);
        probe = new FlushProbe(config.dataDirectory(), view, log, store);
        controller.addReportContributor(report -> report.setIndexerState(monitor.updateState()));
        coordinator = new Coordinator(
                config,
                controller,
                log,
                builder,
                repairer,
                inventory,
                budget,
                workShare,
                monitor,
                maxBufferBytes,
                garbageCollector);
    }

    public static Indexer start(NodeContext context, ControllerClient controller, LogClient log, ObjectStore store) {
        long maxBufferBytes = Runtime.getRuntime().maxMemory() / BUFFER_HEAP_DIVISOR;
        return new Indexer(context.getConfig(), controller, log, store, maxBufferBytes).startThreads();
    }

    public Indexer startThreads() {
        coordinator.start();
        garbageCollector.start();
        inventory.start();
        scrubber.start();
        uploader.start();
        probeLoop.repeatTask(() -> monitor.probeIfNeeded(probe::checkDependencies), PROBE_INTERVAL_MICROS);
        shareLoop.repeatTask(
                () -> workShare.updateShare(CpuSample.readSamples()), DeferrableWorkShare.UPDATE_INTERVAL_MICROS);
        return this;
    }

    @Override
    public void close() {
        probeLoop.abortTasks();
        shareLoop.abortTasks();
        coordinator.close();
        garbageCollector.close();
        inventory.close();
        scrubber.close();
        uploader.close();
    }
}
