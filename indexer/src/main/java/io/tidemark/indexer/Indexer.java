package io.tidemark.indexer;

import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.log.LogClient;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.storage.ObjectStore;

/** The indexer role. */
public final class Indexer implements AutoCloseable {
    /** The rest of the heap is for the temporary structures of flushes and merges. */
    private static final int BUFFER_HEAP_DIVISOR = 4;

    private final Coordinator coordinator;
    private final GarbageCollector garbageCollector;

    Indexer(NodeConfig config, ControllerClient controller, LogClient log, ObjectStore store, long maxBufferBytes) {
        garbageCollector = new GarbageCollector(config, controller, store);
        SegmentBuilder builder = new SegmentBuilder(
                config.dataDirectory().resolve("indexer"),
                controller.getView(),
                store,
                garbageCollector::discardObjects);
        coordinator = new Coordinator(config, controller, log, builder, maxBufferBytes, garbageCollector);
    }

    public static Indexer start(NodeContext context, ControllerClient controller, LogClient log, ObjectStore store) {
        long maxBufferBytes = Runtime.getRuntime().maxMemory() / BUFFER_HEAP_DIVISOR;
        return new Indexer(context.getConfig(), controller, log, store, maxBufferBytes).startThreads();
    }

    Indexer startThreads() {
        coordinator.start();
        garbageCollector.start();
        return this;
    }

    @Override
    public void close() {
        coordinator.close();
        garbageCollector.close();
    }
}
