package io.tidemark.benchmarks.speed;

import io.tidemark.benchmarks.goodput.AnswerSampler;
import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.TrialReport;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * One full or quick trial, and its figures for the output.
 *
 * @param stages the increase of the counters during the trial
 */
record Measurement(
        TrialReport report, AnswerSampler sampler, StageCounters stages, double stealPercent, double compilerSeconds) {
    Measurement withReport(TrialReport checkedReport) {
        return new Measurement(checkedReport, sampler, stages, stealPercent, compilerSeconds);
    }

    List<Gate> listFailedGates() {
        return Gate.listFailedGates(report);
    }

    /** A figure is empty if the release does not export its metric. */
    Map<String, Object> listStageFigures() {
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put(
                "broker_stage_ms",
                scaleValues(
                        stages.computeRatios("stage_duration_seconds_sum", "stage_duration_seconds_count"), 1e3, 1));
        figures.put(
                "reader_batch_size",
                scaleValues(stages.computeRatios("reader_calls_total", "reader_batches_total"), 1, 1));
        figures.put(
                "reader_calls_per_query", scaleValues(stages.getValues("reader_calls_total"), 1 / countAnswers(), 2));
        figures.put(
                "reader_queue_ms",
                scaleValues(stages.computeRatios("reader_wait_seconds_total", "reader_calls_total"), 1e3, 1));
        figures.put(
                "reader_us_per_query",
                scaleValues(stages.getValues("reader_busy_seconds_total"), 1e6 / countAnswers(), 0));
        return figures;
    }

    Map<String, Object> listFigures() {
        Map<String, Double> cpuSeconds = new TreeMap<>(report.cpuSeconds());
        cpuSeconds.remove("replayer");
        double totalSeconds =
                cpuSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
        cpuSeconds.put("total", totalSeconds);
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("rate", Math.round(report.rate()));
        figures.put("core_us", scaleValues(cpuSeconds, 1e6 / countAnswers(), 0));
        figures.put("jit_core_us", roundValue(compilerSeconds * 1e6 / countAnswers(), 0));
        figures.put("busy_cores", roundValue(totalSeconds / report.durationSeconds(), 2));
        figures.put("p50_ms", roundValue(report.queries().p50Ms(), 1));
        figures.put("p99_ms", roundValue(report.queries().p99Ms(), 1));
        figures.put("p999_ms", roundValue(report.queries().p999Ms(), 0));
        figures.put("refused_percent", roundValue(100 * computeRefusedShare(report), 2));
        figures.put("write_p99_ms", roundValue(report.writes().p99Ms(), 0));
        figures.put("recall_at_10", findLowestRecall(TrialReport.Recall::at10));
        figures.put("recall_at_100", findLowestRecall(TrialReport.Recall::at100));
        figures.put("merge_count", report.backlog().mergeCount());
        figures.put("steal_percent", roundValue(stealPercent, 1));
        return figures;
    }

    static double computeRefusedShare(TrialReport report) {
        return (double) report.queries().countRefusals()
                / Math.max(1, report.queries().count());
    }

    /** Counts the scheduled queries that were answered. Their later pages and {@code min_ts} queries are part of their cost. */
    private double countAnswers() {
        return Math.max(1, report.rate() * report.durationSeconds() * (1 - computeRefusedShare(report)));
    }

    private BigDecimal findLowestRecall(ToDoubleFunction<TrialReport.Recall> depth) {
        return roundValue(
                report.answers().recallByGroup().entrySet().stream()
                        .filter(group -> group.getKey().startsWith("class:"))
                        .mapToDouble(group -> depth.applyAsDouble(group.getValue()))
                        .min()
                        .orElse(0),
                3);
    }

    static Map<String, BigDecimal> scaleValues(Map<String, Double> values, double factor, int decimalCount) {
        Map<String, BigDecimal> scaled = new TreeMap<>();
        values.forEach((name, value) -> scaled.put(name, roundValue(value * factor, decimalCount)));
        return scaled;
    }

    private static BigDecimal roundValue(double value, int decimalCount) {
        return BigDecimal.valueOf(value).setScale(decimalCount, RoundingMode.HALF_EVEN);
    }
}
