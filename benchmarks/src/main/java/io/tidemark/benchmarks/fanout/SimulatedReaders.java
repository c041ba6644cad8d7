package io.tidemark.benchmarks.fanout;

import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.benchmarks.cluster.SimulatedView;
import io.tidemark.node.EventLoop;
import io.tidemark.reader.rpc.Call;
import io.tidemark.reader.rpc.ReaderRpcService;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** One reader for each partition and lane. Reader {@code i} holds partitions {@code i} and {@code i + 1}, which forms a chain. */
final class SimulatedReaders implements AutoCloseable {
    static final String HOST = "127.0.0.1";

    private final SimulatedSearch search;
    private final List<Server> servers = new ArrayList<>();
    private final List<Assignment> assignments = new ArrayList<>();
    private final EventLoop progressLoop = new EventLoop("reader-progress");
    private final LongAdder messageCount = new LongAdder();

    SimulatedReaders(int partitionCount, SimulatedSearch search) throws IOException {
        this.search = search;
        for (int index = 0; index < partitionCount; index++) {
            List<Integer> partitions = List.of(index, (index + 1) % partitionCount);
            startReader(Role.KEYWORD_READER, Lane.KEYWORD, partitions);
            startReader(Role.VECTOR_READER, Lane.VECTOR, partitions);
        }
    }

    List<Assignment> getAssignments() {
        return assignments;
    }

    /** Counts the received messages that had a query. */
    long getMessageCount() {
        return messageCount.sum();
    }

    private void startReader(Role role, Lane lane, List<Integer> partitions) throws IOException {
        ReaderRpcService service = new ReaderRpcService(
                this::answerCalls,
                () -> ReaderProgress.newBuilder()
                        .addPartitions(PartitionProgress.newBuilder()
                                .setLane(lane)
                                .addAllPartitions(partitions)
                                .setAppliedTs(SimulatedView.readLatestTs()))
                        .build());
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0))
                .directExecutor()
                .flowControlWindow(8 << 20)
                .permitKeepAliveTime(1, TimeUnit.SECONDS)
                .addService(service)
                .build()
                .start();
        servers.add(server);
        progressLoop.repeatTask(service::publishProgress, SimulatedView.CUT_INTERVAL_MICROS);
        assignments.add(createAssignment(role, partitions.getFirst(), server.getPort())
                .addAllPartitions(partitions)
                .build());
    }

    static Assignment.Builder createAssignment(Role role, int index, int port) {
        return Assignment.newBuilder()
                .setRole(role.getWireName())
                .setNode(NodeInfo.newBuilder()
                        .setName(role.getWireName() + "-" + index)
                        .setAddress(HOST + ":" + port));
    }

    private void answerCalls(List<Call> calls) {
        if (!calls.isEmpty()) {
            messageCount.increment();
            calls.forEach(call -> call.complete(
                    search.answerQuery(call.getRequest(), call.getScope().partitions())));
            calls.getFirst().getSink().flushResponses();
        }
    }

    @Override
    public void close() {
        progressLoop.abortTasks();
        servers.forEach(Server::shutdownNow);
    }
}
