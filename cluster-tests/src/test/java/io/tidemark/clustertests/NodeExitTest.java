package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeExitTest {
    @TempDir
    Path directory;

    @Test
    void theNodeAndItsLauncherReportASignal() throws Exception {
        BlockingQueue<String> messages = new LinkedBlockingQueue<>();
        try (LocalCluster cluster = LocalCluster.start(new LocalCluster.Options(directory, 0, 1, 1, 3, Map.of()))) {
            cluster.reportExits(messages::add);

            cluster.getDescriptor().nodes().stream()
                    .filter(node -> node.roles().equals(List.of("indexer")))
                    .forEach(node -> ProcessHandle.of(node.pid()).orElseThrow().destroy());

            assertThat(messages.poll(1, TimeUnit.MINUTES)).startsWith("indexer-0 exited with status 143");
            assertThat(directory.resolve("logs/indexer-0.log")).content().contains("Stopping at SIGTERM");
        }
        assertThat(messages).isEmpty();
    }
}
