package io.tidemark.benchmarks.goodput;

import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.SearchEngine;
import io.tidemark.client.Hit;
import io.tidemark.client.Json;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.verifier.reference.ReferenceCollection;
import io.tidemark.verifier.reference.ResponseChecker;
import io.tidemark.verifier.reference.StreamedReference;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Samples answers evenly over time in each query class, and probes the vector lane at their snapshots. */
public final class AnswerSampler implements ReplayListener {
    private static final int MAX_REPORTED_VIOLATION_COUNT = 10;
    private static final int PROBE_TIMEOUT_MS = 5000;

    public record Probe(List<Hit> top10, List<Hit> top100) {}

    public record Sample(
            String collection,
            QueryLabels labels,
            SearchRequest request,
            List<SearchResponse> pages,
            @Nullable Probe probe)
            implements StreamedReference.Answer {}

    private record Verdict(QueryLabels labels, List<String> violations, TrialReport.@Nullable Recall recall) {}

    private final SearchEngine engine;
    private final long startNanos;
    private final long intervalNanos;
    private final int samplesPerClass;
    private final Map<String, AtomicInteger> sampleCounts = new ConcurrentHashMap<>();
    private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    private final AtomicInteger refusedProbeCount = new AtomicInteger();

    public AnswerSampler(SearchEngine engine, long startNanos, Duration duration, int samplesPerClass) {
        this.engine = engine;
        this.startNanos = startNanos;
        this.intervalNanos = duration.toNanos() / samplesPerClass;
        this.samplesPerClass = samplesPerClass;
    }

    @Override
    public void onQueryFinished(
            String collection, QueryLabels labels, SearchRequest request, List<SearchResponse> pages) {
        // Paged queries are slower and rare, so they have their own quota.
        String quota = pages.size() > 1 ? QueryLabels.NEXT_PAGE : labels.queryClass();
        AtomicInteger sampleCount = sampleCounts.computeIfAbsent(quota, _ -> new AtomicInteger());
        int count = sampleCount.get();
        if (count < samplesPerClass
                && System.nanoTime() - startNanos >= count * intervalNanos
                && sampleCount.compareAndSet(count, count + 1)) {
            Probe probe = request.mode() == SearchMode.KEYWORD
                    ? null
                    : probeVectorLane(collection, request, pages.getFirst().snapshotTs());
            samples.add(new Sample(collection, labels, request, pages, probe));
        }
    }

    /** Checks the samples on all cores. {@code mirror} must hold every write of the trial. */
    public TrialReport.Answers checkSamples(ReferenceMirror mirror) {
        return checkSamples(mirror, Integer.MAX_VALUE);
    }

    /** Checks only the newest {@code maxCount} samples. */
    TrialReport.Answers checkSamples(ReferenceMirror mirror, int maxCount) {
        List<Sample> allSamples = listSamples();
        return summarizeVerdicts(
                allSamples.subList(Math.max(0, allSamples.size() - maxCount), allSamples.size()).parallelStream()
                        .map(sample -> mirror.isForPeer()
                                ? checkPeerSample(mirror.getCollection(sample.collection()), sample)
                                : checkSample(mirror.getCollection(sample.collection()), sample))
                        .toList(),
                getRefusedProbeCount());
    }

    public List<Sample> listSamples() {
        return List.copyOf(samples);
    }

    public int getRefusedProbeCount() {
        return refusedProbeCount.get();
    }

    /** @param references parallel to {@code samples} */
    public static TrialReport.Answers checkEachSample(
            List<Sample> samples, List<ReferenceCollection> references, int refusedProbeCount) {
        return summarizeVerdicts(
                IntStream.range(0, samples.size())
                        .mapToObj(i -> checkSample(references.get(i), samples.get(i)))
                        .toList(),
                refusedProbeCount);
    }

    private static TrialReport.Answers summarizeVerdicts(List<Verdict> verdicts, int refusedProbeCount) {
        Map<String, TrialReport.Recall> recalls = new TreeMap<>();
        for (Verdict verdict : verdicts) {
            TrialReport.Recall recall = verdict.recall();
            if (recall != null) {
                verdict.labels()
                        .listGroups()
                        .forEach(group -> recalls.merge(group, recall, TrialReport.Recall::combineWith));
            }
        }
        return new TrialReport.Answers(
                verdicts.size(),
                verdicts.stream()
                        .filter(verdict -> !verdict.violations().isEmpty())
                        .count(),
                verdicts.stream()
                        .flatMap(verdict -> verdict.violations().stream().limit(1))
                        .limit(MAX_REPORTED_VIOLATION_COUNT)
                        .toList(),
                refusedProbeCount,
                recalls);
    }

    /** Asks at both depths, because the effort of an approximate search depends on its limit. */
    private @Nullable Probe probeVectorLane(String collection, SearchRequest request, long snapshotTs) {
        SearchRequest probe =
                toVectorRequest(request).withSnapshotTs(snapshotTs).withTimeoutMs(PROBE_TIMEOUT_MS);
        try {
            return new Probe(
                    removeContents(engine.search(collection, probe.withLimit(10))),
                    removeContents(engine.search(collection, probe.withLimit(100))));
        } catch (TidemarkClientException e) {
            refusedProbeCount.incrementAndGet();
            return null;
        }
    }

    private static List<Hit> removeContents(SearchResponse response) {
        return response.hits().stream()
                .map(hit -> new Hit(hit.id(), hit.commitTs(), hit.score(), "", Map.of(), null, null))
                .toList();
    }

    private static Verdict checkSample(ReferenceCollection reference, Sample sample) {
        List<String> violations = ResponseChecker.checkPages(reference, sample.request(), sample.pages()).stream()
                .map(violation -> violation + "; collection " + sample.collection() + ", request "
                        + Json.MAPPER.writeValueAsString(sample.request()))
                .toList();
        Probe probe = sample.probe();
        if (probe == null) {
            return new Verdict(sample.labels(), violations, null);
        }
        List<Hit> exactHits = searchExactly(reference, sample);
        return new Verdict(
                sample.labels(),
                violations,
                new TrialReport.Recall(
                        1,
                        ResponseChecker.computeRecall(
                                exactHits.subList(0, Math.min(10, exactHits.size())), probe.top10()),
                        ResponseChecker.computeRecall(exactHits, probe.top100())));
    }

    private static Verdict checkPeerSample(ReferenceCollection reference, Sample sample) {
        Probe probe = sample.probe();
        return new Verdict(
                sample.labels(),
                List.of(),
                probe == null
                        ? null
                        : TrialReport.Recall.computeWithTies(searchExactly(reference, sample), probe.top100()));
    }

    private static List<Hit> searchExactly(ReferenceCollection reference, Sample sample) {
        return reference
                .search(
                        toVectorRequest(sample.request()),
                        sample.pages().getFirst().snapshotTs())
                .listHits(100);
    }

    private static SearchRequest toVectorRequest(SearchRequest request) {
        return SearchRequest.of(request.query()).withMode(SearchMode.VECTOR).withFilter(request.filter());
    }
}
