package io.tidemark.benchmarks.fanout;

import com.google.common.base.Joiner;
import io.tidemark.api.proto.Assignment;
import io.tidemark.benchmarks.cluster.SimulatedView;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A child JVM that runs {@link BrokerMain}. It also ends when this process does, because its stdin closes. */
record BrokerProcess(Process process) implements AutoCloseable {
    /** A machine of four cores. Later options override these. */
    private static final List<String> DEFAULT_JVM_OPTIONS = List.of("-XX:ActiveProcessorCount=4", "-Xms1g", "-Xmx1g");

    static BrokerProcess startBroker(
            SimulatedView view, int assignmentIndex, List<String> jvmOptions, Map<String, String> settings)
            throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(DEFAULT_JVM_OPTIONS);
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), BrokerMain.class.getName()));
        Stream.of(assignmentIndex, view.assignments().size(), view.partitionCount())
                .map(String::valueOf)
                .forEach(command::add);
        command.add(Joiner.on(',').withKeyValueSeparator('=').join(settings));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        for (Assignment assignment : view.assignments()) {
            assignment.writeDelimitedTo(process.getOutputStream());
        }
        process.getOutputStream().flush();
        return new BrokerProcess(process);
    }

    /** Blocks until the HTTP port is open. Call it once. */
    URI awaitUrl() {
        // A JVM option, such as a profiler, may print first.
        String port = process.inputReader()
                .lines()
                .filter(line -> line.matches("[0-9]+"))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalStateException("Broker process " + process.pid() + " ended before it served"));
        return URI.create("http://" + SimulatedReaders.HOST + ":" + port);
    }

    /** Includes the kernel, the garbage collector and the JIT compiler. */
    long readCpuNanos() {
        return process.info().totalCpuDuration().orElseThrow().toNanos();
    }

    @Override
    public void close() {
        process.destroy();
        process.onExit().join();
    }
}
