package io.tidemark.benchmarks.goodput;

import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Timing;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Records the requests that were scheduled at or after {@code startNanos}. */
public final class LatencyRecorder implements ReplayListener {
    final LatencyDistribution queries = new LatencyDistribution();
    final LatencyDistribution writes = new LatencyDistribution();
    final LatencyDistribution staleness = new LatencyDistribution();
    final LatencyDistribution minTsQueries = new LatencyDistribution();
    final LatencyDistribution sendDelays = new LatencyDistribution();
    final LatencyDistribution writeSendDelays = new LatencyDistribution();
    final LongAdder changeCount = new LongAdder();

    private final Map<String, LatencyDistribution> queriesByGroup = new ConcurrentHashMap<>();
    private final StalenessTracker stalenessTracker;
    private final long startNanos;

    /** Everything that one recorder holds, for another process to merge. */
    public record Encoded(
            List<LatencyDistribution.Encoded> totals,
            Map<String, LatencyDistribution.Encoded> queriesByGroup,
            long changeCount) {}

    public LatencyRecorder(StalenessTracker stalenessTracker, long startNanos) {
        this.stalenessTracker = stalenessTracker;
        this.startNanos = startNanos;
    }

    @Override
    public void onWriteCommitted(String collection, WriteRequest request, long commitTs, Timing timing) {
        stalenessTracker.recordAcknowledgment(commitTs, timing.endNanos());
        if (isMeasured(timing)) {
            writes.recordNanos(timing.endNanos() - timing.scheduledNanos());
            writeSendDelays.recordNanos(timing.sentNanos() - timing.scheduledNanos());
            changeCount.add(request.upserts().size() + (long) request.deletes().size());
        }
    }

    @Override
    public void onWriteFailed(String collection, TidemarkClientException failure, Timing timing) {
        if (isMeasured(timing)) {
            writes.recordRefusal(failure.getCode());
        }
    }

    @Override
    public void onPageAnswered(QueryLabels labels, SearchRequest request, SearchResponse response, Timing timing) {
        if (isMeasured(timing)) {
            listDistributions(labels)
                    .forEach(latencies -> latencies.recordNanos(timing.endNanos() - timing.scheduledNanos()));
            sendDelays.recordNanos(timing.sentNanos() - timing.scheduledNanos());
            if (request.cursor() == null && request.snapshotTs() == null) {
                staleness.recordNanos(
                        stalenessTracker.computeStalenessNanos(response.snapshotTs(), timing.sentNanos()));
            }
        }
    }

    @Override
    public void onPageRefused(QueryLabels labels, TidemarkClientException failure, Timing timing) {
        if (isMeasured(timing)) {
            listDistributions(labels).forEach(latencies -> latencies.recordRefusal(failure.getCode()));
        }
    }

    public Encoded encodeLatencies() {
        Map<String, LatencyDistribution.Encoded> groups = new TreeMap<>();
        queriesByGroup.forEach((group, latencies) -> groups.put(group, latencies.encodeLatencies()));
        return new Encoded(
                listTotals().stream().map(LatencyDistribution::encodeLatencies).toList(), groups, changeCount.sum());
    }

    public void addEncoded(Encoded other) {
        List<LatencyDistribution> totals = listTotals();
        for (int index = 0; index < totals.size(); index++) {
            totals.get(index).addEncoded(other.totals().get(index));
        }
        other.queriesByGroup().forEach((group, latencies) -> getGroup(group).addEncoded(latencies));
        changeCount.add(other.changeCount());
    }

    /** Returns a report without answers, backlog and CPU times, which suffices for {@link Gate#REQUEST_GATES}. */
    public TrialReport createRequestReport(double rate, Duration duration, double workloadPassCount) {
        return createReport(
                rate,
                duration,
                TrialReport.Answers.NONE,
                TrialReport.Backlog.of(List.of(), duration),
                Map.of(),
                workloadPassCount);
    }

    /** Combines the recorded requests with the other measurements of the same period. */
    public TrialReport createReport(
            double rate,
            Duration duration,
            TrialReport.Answers answers,
            TrialReport.Backlog backlog,
            Map<String, Double> cpuSeconds,
            double workloadPassCount) {
        double seconds = duration.toMillis() / 1000.0;
        return new TrialReport(
                rate,
                seconds,
                changeCount.sum() / seconds,
                queries.summarizeLatencies(),
                writes.summarizeLatencies(),
                staleness.summarizeLatencies(),
                minTsQueries.summarizeLatencies(),
                sendDelays.summarizeLatencies(),
                writeSendDelays.summarizeLatencies(),
                summarizeGroups(),
                answers,
                backlog,
                cpuSeconds,
                workloadPassCount);
    }

    Map<String, LatencySummary> summarizeGroups() {
        Map<String, LatencySummary> summaries = new TreeMap<>();
        queriesByGroup.forEach((group, latencies) -> summaries.put(group, latencies.summarizeLatencies()));
        return summaries;
    }

    private List<LatencyDistribution> listTotals() {
        return List.of(queries, writes, staleness, minTsQueries, sendDelays, writeSendDelays);
    }

    private LatencyDistribution getGroup(String group) {
        return queriesByGroup.computeIfAbsent(group, _ -> new LatencyDistribution());
    }

    private boolean isMeasured(Timing timing) {
        return timing.scheduledNanos() - startNanos >= 0;
    }

    private List<LatencyDistribution> listDistributions(QueryLabels labels) {
        List<LatencyDistribution> distributions = new ArrayList<>(List.of(queries));
        labels.listGroups().forEach(group -> distributions.add(getGroup(group)));
        if (labels.queryClass().equals(QueryLabels.READ_YOUR_WRITE)) {
            distributions.add(minTsQueries);
        }
        return distributions;
    }
}
