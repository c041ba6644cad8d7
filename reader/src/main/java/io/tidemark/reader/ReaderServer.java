package io.tidemark.reader;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.log.LogClient;
import io.tidemark.index.work.TaskRunner;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.UsageCounters;
import io.tidemark.platform.BackgroundThreads;
import io.tidemark.reader.replica.ReplicaSet;
import io.tidemark.reader.replica.ReplicaSupervisor;
import io.tidemark.reader.rpc.Call;
import io.tidemark.reader.rpc.ReaderRpcService;
import io.tidemark.reader.schedule.CpuPressure;
import io.tidemark.reader.schedule.SnapshotGate;
import io.tidemark.reader.schedule.WorkerPool;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The keyword-reader and vector-reader roles. A call passes from the stream through the gate to a worker. */
public final class ReaderServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReaderServer.class);
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(50);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private final ReaderLane lane;
    private final ReplicaSet replicas;
    private final UsageCounters usage;
    private final CallExecutor executor;
    private final WorkerPool workers;
    private final SnapshotGate gate;
    private final ReaderRpcService service;
    private final ReplicaSupervisor supervisor;
    private final Thread progressThread;
    private final Thread warmUpThread;
    private volatile boolean isClosed;

    private ReaderServer(
            NodeContext context, ControllerClient controller, LogClient log, ObjectStore store, int warmUpRoundCount)
            throws IOException {
        NodeConfig config = context.getConfig();
        usage = context.getUsageCounters();
        usage.setDropCheck(controller.getView()::isCollectionDropped);
        lane = ReaderLane.fromRoles(config.roles());
        replicas = new ReplicaSet(lane.lane(), config.settings().maxDeltaRowCount());
        supervisor = new ReplicaSupervisor(
                config,
                lane.role(),
                lane.components(),
                replicas,
                controller,
                log,
                store,
                this::getSearchNanos,
                this::publishProgress);

        executor = new CallExecutor(lane, replicas::findIndex, controller.getView()::isCollectionDropped);
        workers = new WorkerPool(Runtime.getRuntime().availableProcessors(), lane.maxBatchSize(), this::executeCalls);
        gate = new SnapshotGate(replicas::isAwaitingSnapshot, workers::submitCalls);
        service = new ReaderRpcService(this::acceptCalls, replicas::getProgress);
        Path warmUpDirectory = config.dataDirectory().resolve("reader-warm-up");
        progressThread = Thread.ofPlatform().daemon().name("reader-progress").unstarted(this::runProgressLoop);
        warmUpThread = BackgroundThreads.createLongTaskFactory("reader-warm-up-")
                .newThread(() -> runWarmUp(warmUpDirectory, warmUpRoundCount));
    }

    /** Returns at once. Partitions load during the warm-up, and each is served once it has loaded. */
    public static ReaderServer start(NodeContext context, ControllerClient controller, LogClient log, ObjectStore store)
            throws IOException {
        return start(context, controller, log, store, LaneWarmUp.ROUND_COUNT);
    }

    /** Serves sooner than {@link #start}, and its first queries are slow. */
    public static ReaderServer startWithoutWarmUp(
            NodeContext context, ControllerClient controller, LogClient log, ObjectStore store) throws IOException {
        return start(context, controller, log, store, 0);
    }

    static ReaderServer start(
            NodeContext context, ControllerClient controller, LogClient log, ObjectStore store, int warmUpRoundCount)
            throws IOException {
        ReaderServer server = new ReaderServer(context, controller, log, store, warmUpRoundCount);
        controller.addReportContributor(server.replicas::fillReport);
        controller.addReportContributor(server.service::fillReport);
        controller.addReportContributor(server.supervisor::fillReport);
        controller.addReportContributor(server.workers::fillReport);
        context.addService(server.service);
        server.supervisor.start();
        server.progressThread.start();
        server.warmUpThread.start();
        return server;
    }

    /** Charges each call of a batch an equal share of the batch's elapsed time. */
    private void executeCalls(List<Call> calls, TaskRunner threads) {
        long startNanos = System.nanoTime();
        executor.executeCalls(calls, threads);
        long elapsedNanos = System.nanoTime() - startNanos;
        for (Call call : calls) {
            usage.addAmount(
                    call.getScope().collectionId(), UsageCounters.Counter.READER_NANOS, elapsedNanos / calls.size());
        }
    }

    private long getSearchNanos() {
        return workers.getBusyNanos();
    }

    private void acceptCalls(List<Call> calls) {
        if (!calls.isEmpty()) {
            supervisor.recordRead(calls.getFirst().getScope().collectionId());
        }
        gate.submitCalls(calls);
    }

    private void runWarmUp(Path directory, int roundCount) {
        try {
            new LaneWarmUp(lane).run(directory, roundCount);
        } catch (IOException | RuntimeException e) {
            LOG.warn("The warm-up failed; the first queries will be slow", e);
        } finally {
            replicas.recordWarmUpEnd();
        }
    }

    private void runProgressLoop() {
        CpuPressure cpuPressure = new CpuPressure();
        while (!isClosed) {
            try {
                publishProgress();
                cpuPressure.updateWorkers(workers, System.nanoTime());
            } catch (RuntimeException | Error e) {
                LOG.error("Cannot publish the reader's progress", e);
            }
            Uninterruptibles.sleepUninterruptibly(PROGRESS_INTERVAL);
        }
    }

    private void publishProgress() {
        gate.releaseCalls(System.nanoTime());
        service.publishProgress();
    }

    /** Moves the brokers' calls to other replicas before the process exits. Blocks for a few seconds at most. */
    public void drainCalls() {
        service.drainCalls();
    }

    @Override
    public void close() {
        isClosed = true;
        supervisor.close();
        workers.close();
        Uninterruptibles.joinUninterruptibly(warmUpThread, CLOSE_TIMEOUT);
    }
}
