package io.tidemark.benchmarks.operations;

import io.tidemark.benchmarks.workload.EqualWeights;
import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import java.util.List;
import java.util.function.UnaryOperator;

/** What the suites share: a {@code whole-corpus} workload, whose ids and attributes they rely on, and a timer. */
public record TimedWorkload(
        TidemarkClient client,
        OperationTimer timer,
        Workload workload,
        String collection,
        long documentCount,
        List<Workload.QueryLine> queries) {

    public static TimedWorkload readWorkload(TidemarkClient client, OperationTimer timer, Workload workload) {
        List<Workload.CollectionLine> collections = workload.readCollections();
        if (collections.size() != 1) {
            throw new IllegalArgumentException(workload.directory() + " has " + collections.size()
                    + " collections; generate a workload with --workload whole-corpus");
        }
        return new TimedWorkload(
                client,
                timer,
                workload,
                collections.getFirst().collection(),
                collections.getFirst().expectedDocumentCount(),
                NdjsonReader.readAllRecords(workload.getQueriesFile(), Workload.QueryLine.class));
    }

    TimedWorkload withCollection(String name) {
        return new TimedWorkload(client, timer, workload, name, documentCount, queries);
    }

    /** A negative index counts from the end of the file. */
    Workload.QueryLine getQuery(int index) {
        return queries.get(Math.floorMod(index, queries.size()));
    }

    Runnable prepareSearch(SearchRequest request) {
        SearchRequest weighted = EqualWeights.addWeights(request);
        return () -> client.search(collection, weighted);
    }

    /** Times the workload's query texts, without their filters, as {@code refiner} changes them. */
    void timeSearch(String name, UnaryOperator<SearchRequest> refiner) {
        timer.timeOperation(
                name,
                index -> prepareSearch(
                        refiner.apply(SearchRequest.of(getQuery(index).query()))));
    }
}
