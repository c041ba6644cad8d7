package io.tidemark.benchmarks.faults;

import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Timing;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Runs faults in turn, and attributes each request's outcome to the fault during or after which it ended. */
final class FaultRun implements ReplayListener {
    /** Above the default write timeout, so that every request that met a fault ends in its window. */
    private static final Duration SETTLE_TIME = Duration.ofSeconds(6);

    private static final int MAX_SETTLE_COUNT = 15;
    private static final Duration BASELINE_TIME = Duration.ofSeconds(20);
    private static final String ROW_FORMAT = "%-8s %-33s %9s %9s %10s %10s %9s  %s%n";

    record Trial(String fault, String subject, long rejoinMs, GapRecorder.Window writes, GapRecorder.Window searches) {}

    private final GapRecorder writes = new GapRecorder(System.nanoTime());
    private final GapRecorder searches = new GapRecorder(System.nanoTime());
    private final Set<String> reportedCodes = ConcurrentHashMap.newKeySet();
    private final PrintWriter output;

    FaultRun(PrintWriter output) {
        this.output = output;
    }

    /** The first trial has no fault. */
    List<Trial> runTrials(ManagedCluster cluster, List<Fault> faults, long seed)
            throws IOException, InterruptedException {
        output.printf(ROW_FORMAT, "end", "fault", "write gap", "slowest", "search gap", "slowest", "rejoin", "(ms)");
        writes.closeWindow(System.nanoTime());
        searches.closeWindow(System.nanoTime());
        reportedCodes.clear();
        Thread.sleep(BASELINE_TIME);
        List<Trial> trials = new ArrayList<>();
        trials.add(closeTrial("none", new FaultInjector.Recovery("cluster", Duration.ZERO)));
        try (FaultInjector injector = new FaultInjector(cluster, seed)) {
            for (Fault fault : faults) {
                FaultInjector.Recovery recovery = injector.injectFault(fault);
                waitUntilSettled();
                trials.add(closeTrial(fault.getName(), recovery));
            }
        }
        return trials;
    }

    /** Extends the trial while searches still fail, so that its after-effects do not count against the next fault. */
    private void waitUntilSettled() throws InterruptedException {
        for (int count = 0; count < MAX_SETTLE_COUNT; count++) {
            long failureCount = searches.countFailures();
            Thread.sleep(SETTLE_TIME);
            if (searches.countFailures() == failureCount) {
                return;
            }
        }
    }

    private Trial closeTrial(String faultName, FaultInjector.Recovery recovery) {
        long nowNanos = System.nanoTime();
        Trial trial = new Trial(
                faultName,
                recovery.subject(),
                recovery.rejoinTime().toMillis(),
                writes.closeWindow(nowNanos),
                searches.closeWindow(nowNanos));
        output.printf(
                Locale.ROOT,
                ROW_FORMAT,
                String.format(Locale.ROOT, "%tT", LocalTime.now(ZoneId.systemDefault())),
                faultName,
                trial.writes().gapMs(),
                trial.writes().slowestMs(),
                trial.searches().gapMs(),
                trial.searches().slowestMs(),
                trial.rejoinMs(),
                trial.subject()
                        + describeFailures("writes", trial.writes())
                        + describeFailures("searches", trial.searches()));
        return trial;
    }

    private static String describeFailures(String label, GapRecorder.Window window) {
        return window.failureCounts().isEmpty()
                ? ""
                : "; failed " + label + " " + window.failureCounts() + " in seconds "
                        + window.failureCountsBySecond().keySet();
    }

    @Override
    public void onWriteCommitted(String collection, WriteRequest request, long commitTs, Timing timing) {
        writes.recordSuccess(timing);
    }

    @Override
    public void onWriteFailed(String collection, TidemarkClientException failure, Timing timing) {
        writes.recordFailure(failure.getCode(), timing);
    }

    @Override
    public void onPageAnswered(QueryLabels labels, SearchRequest request, SearchResponse response, Timing timing) {
        searches.recordSuccess(timing);
    }

    @Override
    public void onPageRefused(QueryLabels labels, TidemarkClientException failure, Timing timing) {
        searches.recordFailure(failure.getCode(), timing);
        if (reportedCodes.add(failure.getCode())) {
            output.println("The first search that failed with this code: " + failure.getMessage());
        }
    }
}
