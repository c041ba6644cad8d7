package io.tidemark.benchmarks.partition;

import io.grpc.ManagedChannel;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.benchmarks.cluster.SimulatedView;
import io.tidemark.client.Json;
import io.tidemark.exchange.GrpcLink;
import io.tidemark.exchange.SystemScheduler;
import io.tidemark.node.NodeContext;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.stream.Peer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** A child JVM that runs {@link ReaderMain}, and a merger's stream to it. */
final class ReaderProcess implements AutoCloseable {
    /** The default timeout_ms of a search. */
    static final int CALL_TIMEOUT_MS = 1000;

    private final Lane lane;
    private final Process process;
    private final ManagedChannel channel;
    private final SystemScheduler scheduler = new SystemScheduler();
    private final Peer peer;

    /** Returns once the reader listens, which is before it has loaded its partitions. */
    ReaderProcess(Lane lane, ReaderMain.Arguments arguments, String cpus, List<String> jvmOptions) throws IOException {
        this.lane = lane;
        List<String> command = new ArrayList<>(List.of(
                "taskset",
                "-c",
                cpus,
                Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(jvmOptions);
        command.addAll(List.of(
                "-cp",
                System.getProperty("java.class.path"),
                ReaderMain.class.getName(),
                Json.MAPPER.writeValueAsString(arguments)));
        process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (process.inputReader().lines().noneMatch(ReaderMain.LISTENING_LINE::equals)) {
            throw new IOException("the reader process ended before it listened");
        }
        Thread.ofPlatform().daemon().start(() -> process.inputReader().lines().forEach(System.err::println));
        channel = NodeContext.openChannel(ReaderMain.HOST + ":" + arguments.port());
        peer = new Peer(
                NodeInfo.getDefaultInstance(), arguments.role(), GrpcLink.createFactory(_ -> channel), scheduler);
        peer.getLink().openStream();
    }

    /** Reads at the cut before the latest, which a current reader has applied. {@code listener} receives each call's response. */
    void queueBatch(int partition, List<ReaderRequest> calls, Consumer<ReaderResponse> listener) {
        BitSet partitions = new BitSet();
        partitions.set(partition);
        BatchScope scope = new BatchScope(
                lane,
                PartitionBuilder.COLLECTION_ID,
                SimulatedView.readLatestTs() - SimulatedView.CUT_INTERVAL_MICROS,
                partitions);
        var _ = peer.queueBatch(
                QueryBatch.encodeQueries(scope, calls),
                CALL_TIMEOUT_MS,
                response -> response.getResultsList().forEach(listener));
    }

    void flushBatches() {
        if (!process.isAlive()) {
            throw new IllegalStateException("the reader process ended with status " + process.exitValue());
        }
        peer.flushBatches();
    }

    Duration readCpuTime() {
        return process.info().totalCpuDuration().orElseThrow();
    }

    @Override
    public void close() {
        peer.getLink().close();
        scheduler.close();
        channel.shutdownNow();
        // Unlike Process.destroy, this leaves the output open for the thread that copies it.
        process.toHandle().destroy();
        process.onExit().join();
    }
}
