package io.tidemark.benchmarks.scale;

import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.TrialReport.Recall;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.workload.StreamedWorkload;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Hit;
import io.tidemark.client.Json;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "recall",
        description =
                "Compares the vector lane with the cluster's exact search. Exits with 0 if each class passes the gate.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class RecallCommand implements Callable<Integer> {
    private static final int PARALLELISM = 8;
    private static final int TIMEOUT_MS = 30_000;
    /** Enough candidates to fill a class that has 1% of the queries. */
    private static final int CANDIDATES_PER_SAMPLE = 100;

    @Spec
    private CommandSpec spec;

    @Mixin
    private BrokerOptions brokers;

    @Mixin
    private WorkloadOptions options;

    @Option(names = "--samples-per-class", paramLabel = "N", description = "Queries to compare in each query class.")
    private int samplesPerClass = 100;

    @Override
    public Integer call() {
        StreamedWorkload workload = options.createWorkload(0);
        Map<String, Integer> sampleCounts = new HashMap<>();
        Map<String, Recall> recallByClass = new ConcurrentSkipListMap<>();
        try (TidemarkClient client = brokers.createClient(ClientOptions.DEFAULT);
                BoundedExecutor executor = new BoundedExecutor(PARALLELISM)) {
            for (long index = 0; index < (long) CANDIDATES_PER_SAMPLE * samplesPerClass; index++) {
                Workload.QueryLine query = workload.readQuery();
                String queryClass =
                        QueryLabels.of(query.collection(), query.toRequest(), 0).queryClass();
                if (sampleCounts.merge(queryClass, 1, Integer::sum) <= samplesPerClass) {
                    executor.submitTask(
                            () -> recallByClass.merge(queryClass, measureRecall(client, query), Recall::combineWith));
                }
            }
        }
        spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(recallByClass));
        return !recallByClass.isEmpty() && recallByClass.values().stream().allMatch(Gate::isRecallSufficient) ? 0 : 1;
    }

    private static Recall measureRecall(TidemarkClient client, Workload.QueryLine query) {
        SearchRequest request = query.toRequest(SearchMode.VECTOR).withTimeoutMs(TIMEOUT_MS);
        SearchResponse exact =
                client.search(query.collection(), request.withLimit(100).withExact(true));
        SearchRequest approximate = request.withSnapshotTs(exact.snapshotTs());
        return new Recall(
                1,
                computeShare(exact, client.search(query.collection(), approximate.withLimit(10)), 10),
                computeShare(exact, client.search(query.collection(), approximate.withLimit(100)), 100));
    }

    private static double computeShare(SearchResponse exact, SearchResponse approximate, int depth) {
        List<String> expectedIds =
                exact.hits().stream().limit(depth).map(Hit::id).toList();
        return expectedIds.isEmpty()
                ? 1
                : approximate.hits().stream()
                                .filter(hit -> expectedIds.contains(hit.id()))
                                .count()
                        / (double) expectedIds.size();
    }
}
