package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.faults.Fault;
import io.tidemark.benchmarks.faults.FaultInjector;
import io.tidemark.benchmarks.faults.Target;
import io.tidemark.client.TidemarkClient;
import io.tidemark.verifier.Verification;
import io.tidemark.verifier.VerificationReport;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Faults on real processes, with every response checked. */
class FaultTest {
    private static final List<Fault> FAULTS = List.of(
            new Fault(Fault.Kind.PAUSE, Target.CONTROLLER_LEADER),
            new Fault(Fault.Kind.CORRUPT_FILES, Target.SHARD_LEADER),
            new Fault(Fault.Kind.CORRUPT_FILES, Target.KEYWORD_READER));

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void promisesHoldWhileLeadersFailAndFilesAreCorrupted() throws Exception {
        try (ManagedCluster cluster =
                        TestLauncher.startCluster(directory, List.of("--partitions=2", "--set=flush_interval=1s"));
                TidemarkClient client = new TidemarkClient(cluster.getBrokers());
                FaultInjector injector = new FaultInjector(cluster, 1)) {
            FutureTask<Boolean> faults = new FutureTask<>(() -> {
                await("the first segment")
                        .atMost(Duration.ofMinutes(3))
                        .until(() -> client.getStatus().segmentCount() > 0);
                for (Fault fault : FAULTS) {
                    injector.injectFault(fault);
                }
                return true;
            });
            Thread.ofPlatform().daemon().start(faults);
            List<VerificationReport> reports = new ArrayList<>();
            for (long seed = 1; !faults.isDone(); seed++) {
                VerificationReport report = new Verification(
                                cluster.getBrokers(), Duration.ofSeconds(30), 2, 2, seed, List.of())
                        .verifyCluster(Writer.nullWriter());
                assertThat(report.violations()).isEmpty();
                reports.add(report);
            }
            assertThat(VerificationReport.checkAvailability(reports, VerificationReport.DEFAULT_MIN_SUCCESS_PERCENT))
                    .isEmpty();
            // Throws if a node did not rejoin.
            faults.get();
        }
    }
}
