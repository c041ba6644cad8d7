package io.tidemark.controller;

import com.google.common.math.Quantiles;
import io.tidemark.api.cluster.Role;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.raft.RaftHost;
import io.tidemark.raft.RaftMember;
import io.tidemark.raft.RatisHost;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * Measures three controller processes while readers without data subscribe over loopback sockets, and then kills a follower
 * or the leader. Arguments: an empty directory, the reader count, and {@code follower} or {@code leader}.
 */
final class CutDistributionBenchmark {
    private static final int PARTITION_COUNT = 200;
    /** Enough for the pacer's sustained rate of 25 cuts a second. */
    private static final int REQUESTS_PER_CUT = 4;

    private final List<Process> members = new ArrayList<>();
    private final Map<Long, Long> firstArrivalNanos = new ConcurrentHashMap<>();
    private final Queue<Double> readerDelaysMs = new ConcurrentLinkedQueue<>();

    /** Answers each byte on its standard input with whether it leads, and exits at the end of the input. */
    static final class MemberProcess {
        private MemberProcess() {}

        public static void main(String[] arguments) throws IOException {
            int port = Integer.parseInt(arguments[1]);
            NodeContext context = createContext(
                    Path.of(arguments[0]),
                    "controller-" + port,
                    Role.CONTROLLER,
                    port,
                    List.of(arguments).subList(2, arguments.length));
            RaftHost host = new RatisHost(context, _ -> Runtime.getRuntime().halt(1));
            AtomicReference<RaftMember> raft = new AtomicReference<>();
            ControllerServer.start(context, (membership, stateMachine) -> {
                raft.set(host.startMember(membership, stateMachine));
                return raft.get();
            });
            while (System.in.read() >= 0) {
                System.out.println(raft.get().isLeader() ? "leader" : "follower");
            }
            Runtime.getRuntime().halt(0);
        }
    }

    public static void main(String[] arguments) throws Exception {
        new CutDistributionBenchmark().runTrials(Path.of(arguments[0]), Integer.parseInt(arguments[1]), arguments[2]);
        Runtime.getRuntime().halt(0);
    }

    private void runTrials(Path directory, int readerCount, String killedRole) throws Exception {
        List<String> addresses = startMembers(directory);
        RemoteControllerClient broker =
                RemoteControllerClient.connect(createContext(directory, "broker", Role.BROKER, 0, addresses));
        broker.addCutListener(cut -> firstArrivalNanos.putIfAbsent(cut.getTs(), System.nanoTime()));
        for (int index = 0; index < readerCount; index++) {
            Role role = index % 2 == 0 ? Role.KEYWORD_READER : Role.VECTOR_READER;
            RemoteControllerClient.connect(createContext(directory, "reader-" + index, role, 0, addresses))
                    .addCutListener(cut -> {
                        long firstNanos = firstArrivalNanos.computeIfAbsent(cut.getTs(), _ -> System.nanoTime());
                        readerDelaysMs.add((System.nanoTime() - firstNanos) / 1e6);
                    });
        }
        runTrial("warm-up", broker, Duration.ofSeconds(30));
        for (int trial = 0; trial < 3; trial++) {
            runTrial("steady", broker, Duration.ofSeconds(10));
        }
        for (Process member : members) {
            if (readRole(member).equals(killedRole)) {
                member.destroyForcibly().waitFor();
                break;
            }
        }
        members.removeIf(member -> !member.isAlive());
        runTrial("failover", broker, Duration.ofSeconds(5));
        runTrial("two members", broker, Duration.ofSeconds(5));
    }

    private void runTrial(String name, RemoteControllerClient broker, Duration duration) throws IOException {
        List<Long> startCpuNanos =
                members.stream().map(CutDistributionBenchmark::readCpuNanos).toList();
        readerDelaysMs.clear();
        long startNanos = System.nanoTime();
        int cutCount = 0;
        for (; System.nanoTime() - startNanos < duration.toNanos(); cutCount++) {
            Stream.generate(broker::requestFreshCut)
                    .limit(REQUESTS_PER_CUT)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        double elapsedNanos = (double) (System.nanoTime() - startNanos);
        Map<Integer, Double> delaysMs =
                Quantiles.percentiles().indexes(50, 99, 100).compute(List.copyOf(readerDelaysMs));
        System.out.printf(
                "%s: %.1f cuts/s; reader delay p50 %.1f, p99 %.1f, max %.0f ms; cores:",
                name, cutCount * 1e9 / elapsedNanos, delaysMs.get(50), delaysMs.get(99), delaysMs.get(100));
        for (int index = 0; index < members.size(); index++) {
            Process member = members.get(index);
            System.out.printf(
                    " %s %.3f", readRole(member), (readCpuNanos(member) - startCpuNanos.get(index)) / elapsedNanos);
        }
        System.out.println();
    }

    private List<String> startMembers(Path directory) throws IOException {
        List<Integer> ports = ControllerFixtures.findFreePorts();
        List<String> addresses = ports.stream().map(port -> "127.0.0.1:" + port).toList();
        for (int port : ports) {
            List<String> command = new ArrayList<>(List.of(
                    ProcessHandle.current().info().command().orElseThrow(),
                    "-Xmx512m",
                    "-XX:ActiveProcessorCount=4",
                    "-cp",
                    System.getProperty("java.class.path"),
                    MemberProcess.class.getName(),
                    directory.toString(),
                    String.valueOf(port)));
            command.addAll(addresses);
            members.add(new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start());
        }
        return addresses;
    }

    private static String readRole(Process member) throws IOException {
        member.getOutputStream().write('\n');
        member.getOutputStream().flush();
        return member.inputReader(StandardCharsets.UTF_8).readLine();
    }

    private static long readCpuNanos(Process member) {
        return member.info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static NodeContext createContext(Path directory, String name, Role role, int port, List<String> controllers)
            throws IOException {
        return new NodeContext(new NodeConfig(
                name,
                Set.of(role),
                "zone",
                "127.0.0.1",
                port,
                0,
                directory.resolve(name),
                controllers,
                "",
                PARTITION_COUNT,
                Settings.parseOverrides(Map.of())));
    }
}
