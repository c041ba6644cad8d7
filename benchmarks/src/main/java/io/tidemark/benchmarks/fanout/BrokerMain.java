package io.tidemark.benchmarks.fanout;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.benchmarks.cluster.SimulatedView;
import io.tidemark.broker.Broker;
import io.tidemark.node.EventLoop;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The entry point of a {@link BrokerProcess}. It reads the placement from stdin, prints its HTTP port, and ends with stdin. */
public final class BrokerMain {
    private BrokerMain() {}

    /** The arguments are the index of this broker's assignment, the assignment count, the partition count and the settings. */
    public static void main(String[] arguments) throws IOException {
        List<Assignment> assignments = new ArrayList<>();
        while (assignments.size() < Integer.parseInt(arguments[1])) {
            assignments.add(Assignment.parseDelimitedFrom(System.in));
        }
        NodeInfo node = assignments.get(Integer.parseInt(arguments[0])).getNode();
        HostAndPort address = HostAndPort.fromString(node.getAddress());
        SimulatedView view = new SimulatedView(Integer.parseInt(arguments[2]), List.copyOf(assignments));
        Settings settings = Settings.parseOverrides(
                Splitter.on(',').omitEmptyStrings().withKeyValueSeparator('=').split(arguments[3]));
        NodeConfig config = new NodeConfig(
                node.getName(),
                Set.of(Role.BROKER),
                "",
                address.getHost(),
                address.getPort(),
                0,
                Path.of(""),
                List.of(),
                "",
                view.partitionCount(),
                settings);
        LogClient log = Reflection.newProxy(
                LogClient.class,
                (_, method, _) -> method.getName().equals("setStageListener") ? null : refuseCall(method));
        try (NodeContext context = new NodeContext(config);
                EventLoop cuts = new EventLoop("cuts");
                Broker broker = Broker.start(context, createController(view, cuts), log)) {
            System.out.println(broker.getHttpPort());
            System.in.transferTo(OutputStream.nullOutputStream());
        }
    }

    /** Implements only the methods that a search uses. */
    @SuppressWarnings("unchecked")
    private static ControllerClient createController(SimulatedView view, EventLoop cuts) {
        return Reflection.newProxy(ControllerClient.class, (_, method, arguments) -> switch (method.getName()) {
            case "getView" -> view;
            case "addReportContributor" -> null;
            case "awaitFreshCut", "requestFreshCut" -> CompletableFuture.completedFuture(SimulatedView.readLatestTs());
            case "addCutListener" -> {
                cuts.repeatTask(
                        () -> ((Consumer<Cut>) arguments[0]).accept(view.getLatestCut()),
                        SimulatedView.CUT_INTERVAL_MICROS);
                yield null;
            }
            default -> refuseCall(method);
        });
    }

    private static Object refuseCall(Method method) {
        throw new UnsupportedOperationException("The simulated cluster does not implement " + method);
    }
}
