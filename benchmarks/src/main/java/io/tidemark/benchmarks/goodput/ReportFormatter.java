package io.tidemark.benchmarks.goodput;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Formats a trial for a terminal. */
public final class ReportFormatter {
    private ReportFormatter() {}

    public static String formatReport(TrialReport report) {
        List<String> lines = new ArrayList<>();
        List<Gate> failedGates = Gate.listFailedGates(report);
        lines.add(formatLine(
                "%.0f queries/s and %.0f changes/s for %.0f s: %s",
                report.rate(),
                report.changesPerSecond(),
                report.durationSeconds(),
                failedGates.isEmpty() ? "passes every gate" : "FAILS " + failedGates));
        lines.add(formatLine(
                "  %-36s %8s %8s %8s %8s %8s  %s",
                "", "count", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "recall at 10, 100 (samples)"));
        lines.add(formatRow("queries", report.queries(), null));
        lines.add(formatRow("writes", report.writes(), null));
        lines.add(formatRow("staleness", report.staleness(), null));
        lines.add(formatRow("min_ts queries", report.minTsQueries(), null));
        lines.add(formatRow("replayer send delay", report.sendDelay(), null));
        lines.add(formatRow("write send delay", report.writeSendDelay(), null));
        TrialReport.Answers answers = report.answers();
        report.queriesByGroup()
                .forEach((group, latencies) -> lines.add(
                        formatRow(group, latencies, answers.recallByGroup().get(group))));
        lines.add(formatLine(
                "  answers: %d checked, %d wrong, %d recall probes refused",
                answers.checkedCount(), answers.wrongCount(), answers.refusedProbeCount()));
        answers.violations().forEach(violation -> lines.add("    " + violation));
        TrialReport.Backlog backlog = report.backlog();
        lines.add(formatLine(
                "  backlog: at most %d rows, %+.0f rows/s; %d merges; %d segments; workload replayed %.2f times",
                backlog.maxDeltaRowCount(),
                backlog.growthRowsPerSecond(),
                backlog.mergeCount(),
                backlog.segmentCount(),
                report.workloadPassCount()));
        report.cpuSeconds()
                .forEach((role, seconds) -> lines.add(formatLine(
                        "  cpu %-16s %7.1f s %6.2f cores %7.3f ms/query",
                        role,
                        seconds,
                        seconds / report.durationSeconds(),
                        seconds * 1000 / (report.rate() * report.durationSeconds()))));
        return String.join("\n", lines);
    }

    private static String formatRow(String name, LatencySummary latencies, TrialReport.@Nullable Recall recall) {
        return formatLine(
                        "  %-36s %8d %8.1f %8.1f %8.1f %8.1f",
                        name,
                        latencies.count(),
                        latencies.p50Ms(),
                        latencies.p99Ms(),
                        latencies.p999Ms(),
                        latencies.maxMs())
                + (recall == null
                        ? ""
                        : formatLine("  %.3f, %.3f (%d)", recall.at10(), recall.at100(), recall.sampleCount()))
                + (latencies.refusals().isEmpty() ? "" : "  refused " + latencies.refusals());
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
    private static String formatLine(String format, Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }
}
