package io.tidemark.benchmarks.partition;

import com.google.common.reflect.Reflection;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.benchmarks.cluster.SimulatedView;
import io.tidemark.client.Json;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.reader.ReaderServer;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The entry point of a {@link ReaderProcess}: the product's reader role, with a simulated controller and log. It ends with stdin. */
public final class ReaderMain {
    static final String HOST = "127.0.0.1";
    static final String LISTENING_LINE = "listening";

    /** @param logStartTs the commit timestamp of the first change */
    record Arguments(
            Role role,
            int port,
            String storeDirectory,
            String dataDirectory,
            long seed,
            int documentCount,
            long logStartTs) {}

    private ReaderMain() {}

    /** The only argument is {@link Arguments} as JSON. */
    public static void main(String[] commandLine) throws IOException {
        Arguments arguments = Json.MAPPER.readValue(commandLine[0], Arguments.class);
        PartitionWorkload workload = FullReaderCommand.createWorkload(arguments.seed(), arguments.documentCount());
        NodeConfig config = new NodeConfig(
                arguments.role().getWireName(),
                Set.of(arguments.role()),
                "",
                HOST,
                arguments.port(),
                0,
                Path.of(arguments.dataDirectory()),
                List.of(),
                "",
                workload.partitionCount(),
                Settings.parseOverrides(Map.of()));
        LogClient log = Reflection.newProxy(LogClient.class, (_, method, parameters) -> {
            if (!method.getName().equals("subscribe")) {
                throw new UnsupportedOperationException("The generated log does not implement " + method);
            }
            return new GeneratedLog(
                    workload, arguments.logStartTs(), (long) parameters[1], (LogClient.LogConsumer) parameters[2]);
        });
        ControllerClient controller = createController(createView(arguments, workload.partitionCount()));
        try (NodeContext context = new NodeContext(config);
                ReaderServer _ =
                        ReaderServer.start(context, controller, log, ObjectStore.open(arguments.storeDirectory()))) {
            System.out.println(LISTENING_LINE);
            System.in.transferTo(OutputStream.nullOutputStream());
        }
    }

    private static SimulatedView createView(Arguments arguments, int partitionCount) throws IOException {
        String name = arguments.role().getWireName();
        Assignment.Builder assignment = Assignment.newBuilder()
                .setNode(NodeInfo.newBuilder().setName(name))
                .setRole(name);
        Map<Integer, PartitionManifest> manifests = new HashMap<>();
        for (int partition = 0; partition < ReaderPartitions.PARTITION_COUNT; partition++) {
            assignment.addPartitions(partition);
            PartitionManifest manifest = PartitionBuilder.readManifest(
                    Path.of(arguments.storeDirectory()), ReaderPartitions.getNamePrefix(partition));
            manifests.put(
                    partition, manifest.toBuilder().setPartition(partition).build());
        }
        return new SimulatedView(partitionCount, List.of(assignment.build()), manifests);
    }

    /** Refuses every request, as an unreachable controller does. */
    private static ControllerClient createController(SimulatedView view) {
        return Reflection.newProxy(ControllerClient.class, (_, method, _) -> switch (method.getName()) {
            case "getView" -> view;
            case "addReportContributor" -> null;
            default ->
                CompletableFuture.failedFuture(new TidemarkException(
                        ErrorCode.UNAVAILABLE, "The simulated controller does not implement " + method.getName()));
        });
    }
}
