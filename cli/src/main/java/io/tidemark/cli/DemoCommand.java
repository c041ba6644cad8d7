package io.tidemark.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark demo}. */
@Command(
        name = "demo",
        description = "Starts a temporary cluster and shows searches beside an edit, a merge and a delete.")
public final class DemoCommand implements Callable<Integer> {
    private static final int PARTITION_COUNT = 4;
    private static final int REPLICA_COUNT = 1;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--keep-running", description = "Keeps the cluster up after the demo, until Ctrl-C.")
    private boolean keepsRunning;

    @Option(names = "--port", paramLabel = "PORT", description = "The broker's port. Default: a free one.")
    private int port;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        Path directory = Files.createTempDirectory("tidemark-demo-");
        output.println("Starting a cluster of separate processes in " + directory + " ...");
        // If the start fails, the directory stays, because the error refers to the logs in it.
        LocalCluster cluster = LocalCluster.start(new LocalCluster.Options(
                directory, port, PARTITION_COUNT, REPLICA_COUNT, LocalCluster.CONTROLLER_COUNT, Map.of()));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> removeCluster(cluster, directory)));
        try (TidemarkClient client = new TidemarkClient(cluster.getBrokers())) {
            new DemoScript(client, output).runSteps();
        }
        if (keepsRunning) {
            output.printf(
                    "%nThe cluster runs until Ctrl-C. Try:%n  bin/tidemark search --url %s --collection %s refund%n",
                    cluster.getBrokers().getFirst(), DemoScript.COLLECTION);
            Thread.currentThread().join();
        }
        output.printf("%nDone. Add --keep-running to try your own searches.%n");
        return 0;
    }

    private static void removeCluster(LocalCluster cluster, Path directory) {
        try {
            cluster.close();
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
