package io.tidemark.benchmarks.scale;

import io.tidemark.benchmarks.goodput.AnswerSampler;
import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.LatencyRecorder;
import io.tidemark.benchmarks.goodput.LatencySummary;
import io.tidemark.benchmarks.goodput.StalenessTracker;
import io.tidemark.benchmarks.goodput.TrialReport;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One line of a client's result file.
 *
 * @param startTime the start of the measured time in epoch seconds, which identifies the trial
 * @param rate the queries a second of all clients together
 * @param backlog sampled by client 0 only
 */
record ClientTrial(
        long startTime,
        int clientIndex,
        int clientCount,
        double rate,
        long durationMs,
        LatencyRecorder.Encoded latencies,
        TrialReport.Backlog backlog,
        List<AnswerSampler.Sample> samples,
        int refusedProbeCount) {

    /** The merged measurements of one trial. */
    record Result(long startTime, List<Gate> failedGates, TrialReport measurements) {
        String formatSummary() {
            LatencySummary queries = measurements.queries();
            return String.format(
                    Locale.ROOT,
                    "%.0f queries/s, %.0f changes/s: query p50 %.0f p99 %.0f p99.9 %.0f ms, refused %s of %d; write p99 %.0f ms,"
                            + " refused %s; staleness p99 %.0f max %.0f ms; send delay p99 %.0f ms, of writes %.0f ms; failed gates %s",
                    measurements.rate(),
                    measurements.changesPerSecond(),
                    queries.p50Ms(),
                    queries.p99Ms(),
                    queries.p999Ms(),
                    queries.refusals(),
                    queries.count(),
                    measurements.writes().p99Ms(),
                    measurements.writes().refusals(),
                    measurements.staleness().p99Ms(),
                    measurements.staleness().maxMs(),
                    measurements.sendDelay().p99Ms(),
                    measurements.writeSendDelay().p99Ms(),
                    failedGates);
        }
    }

    /** @param answers null to skip the gates on answers */
    static Result mergeTrials(List<ClientTrial> trials, TrialReport.@Nullable Answers answers) {
        ClientTrial first = trials.getFirst();
        LatencyRecorder merged = new LatencyRecorder(new StalenessTracker(), 0);
        trials.forEach(trial -> merged.addEncoded(trial.latencies));
        TrialReport report = merged.createReport(
                first.rate,
                Duration.ofMillis(first.durationMs),
                Objects.requireNonNullElse(answers, new TrialReport.Answers(0, 0, List.of(), 0, Map.of())),
                first.backlog,
                Map.of(),
                0);
        List<Gate> failedGates = Gate.listFailedGates(report).stream()
                .filter(gate -> answers != null || (gate != Gate.CORRECTNESS && gate != Gate.VECTOR_RECALL))
                .filter(gate -> gate != Gate.STEADY_STATE || first.clientIndex == 0)
                .toList();
        return new Result(first.startTime, failedGates, report);
    }
}
