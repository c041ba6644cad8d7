package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Sets;
import io.tidemark.cli.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard, the alert rules and the manual against what a running broker exports. */
class MonitoringTest {
    private static final Pattern METRIC_NAME = Pattern.compile("\\b((?:tidemark|jvm|process)_[a-z_]+)");
    private static final Pattern METRIC_FAMILY = Pattern.compile("# TYPE (tidemark_[a-z_]+)(?<!_max) ");
    private static final Pattern SAMPLE_NAME = Pattern.compile("(?m)^([a-z_]+)[{ ]");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static String metrics;

    @BeforeAll
    static void scrapeMetrics() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(new LocalCluster.Options(directory, 0, 1, 1, 3, Map.of()))) {
            URI broker = cluster.getBrokers().getFirst();
            // The error counter appears at the first error.
            TestClients.sendGet(broker.resolve("/unknown"));
            await("the controller's status").atMost(Duration.ofMinutes(2)).until(() -> {
                metrics = TestClients.fetchMetrics(broker);
                return metrics.contains("tidemark_controller_up 1") && metrics.contains("tidemark_disk_low");
            });
        }
    }

    @Test
    void theDashboardAndTheAlertsUseOnlyExportedMetrics() throws IOException {
        // UsageTest checks that metric, which only the monitor port has.
        Set<String> exportedNames = Sets.union(findNames(SAMPLE_NAME, metrics), Set.of("tidemark_node_ready"));
        for (String file : List.of("grafana/dashboard.json", "prometheus/alerts.yml")) {
            assertThat(findNames(METRIC_NAME, Files.readString(Path.of("../deploy", file))))
                    .as(file)
                    .isNotEmpty()
                    .isSubsetOf(exportedNames);
        }
    }

    @Test
    void theManualListsEveryMetricAndAlert() throws IOException {
        String manual = Files.readString(Path.of("../docs/monitoring.md"));
        assertThat(findNames(METRIC_FAMILY, metrics)).isNotEmpty().isSubsetOf(findNames(METRIC_NAME, manual));
        assertThat(manual)
                .contains(findNames(
                        Pattern.compile("alert: (\\w+)"),
                        Files.readString(Path.of("../deploy/prometheus/alerts.yml"))));
    }

    private static Set<String> findNames(Pattern pattern, String text) {
        return pattern.matcher(text).results().map(match -> match.group(1)).collect(Collectors.toSet());
    }
}
