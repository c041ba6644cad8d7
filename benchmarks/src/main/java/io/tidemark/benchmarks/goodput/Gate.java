package io.tidemark.benchmarks.goodput;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The conditions that a rate must meet to count as goodput. */
public enum Gate {
    QUERY_LATENCY,
    WRITE_ACKNOWLEDGMENT,
    STALENESS,
    CORRECTNESS,
    VECTOR_RECALL,
    STEADY_STATE;

    /** The gates that the timing of the requests alone decides. */
    public static final Set<Gate> REQUEST_GATES = Set.of(QUERY_LATENCY, WRITE_ACKNOWLEDGMENT, STALENESS);

    static final double MAX_P99_MS = 150;
    private static final double MAX_WRITE_REFUSAL_SHARE = 0.001;
    private static final double MAX_STALENESS_MS = 2000;
    private static final double MIN_RECALL_AT_10 = 0.95;
    private static final double MIN_RECALL_AT_100 = 0.90;
    private static final int MIN_MERGE_COUNT = 3;

    /** Flushes make the backlog a sawtooth, so its halves differ a little even in a steady state. */
    private static final double MAX_BACKLOG_GROWTH_SHARE = 0.1;

    public static List<Gate> listFailedGates(TrialReport report) {
        return Arrays.stream(values()).filter(gate -> !gate.isPassedBy(report)).toList();
    }

    private boolean isPassedBy(TrialReport report) {
        return switch (this) {
            case QUERY_LATENCY ->
                report.queries().count() > 0 && report.queries().p99Ms() <= MAX_P99_MS;
            case WRITE_ACKNOWLEDGMENT ->
                report.writes().p99Ms() <= MAX_P99_MS
                        && report.writes().countRefusals()
                                <= MAX_WRITE_REFUSAL_SHARE * report.writes().count();
            case STALENESS -> report.staleness().maxMs() <= MAX_STALENESS_MS;
            case CORRECTNESS ->
                report.answers().checkedCount() > 0 && report.answers().wrongCount() == 0;
            case VECTOR_RECALL -> hasRequiredRecall(report.answers());
            case STEADY_STATE ->
                report.writes().count() == 0
                        || (report.backlog().mergeCount() >= MIN_MERGE_COUNT
                                && report.backlog().growthRowsPerSecond()
                                        <= MAX_BACKLOG_GROWTH_SHARE * report.changesPerSecond());
        };
    }

    private static boolean hasRequiredRecall(TrialReport.Answers answers) {
        boolean isMeasured = answers.refusedProbeCount() <= answers.checkedCount() / 10;
        return isMeasured
                && answers.recallByGroup().entrySet().stream()
                        .filter(group -> group.getKey().startsWith("class:"))
                        .allMatch(group -> isRecallSufficient(group.getValue()));
    }

    public static boolean isRecallSufficient(TrialReport.Recall recall) {
        return recall.at10() >= MIN_RECALL_AT_10 && recall.at100() >= MIN_RECALL_AT_100;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
