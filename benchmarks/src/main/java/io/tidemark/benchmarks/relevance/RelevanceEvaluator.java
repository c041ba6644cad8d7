package io.tidemark.benchmarks.relevance;

import io.tidemark.client.Document;
import io.tidemark.client.GetRequest;
import io.tidemark.client.Hit;
import io.tidemark.client.Json;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.reference.ReferenceAnalyzer;
import io.tidemark.verifier.reference.ReferenceCollection;
import io.tidemark.verifier.reference.ResponseChecker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Runs a data set's queries against the collection that it was imported into. */
public record RelevanceEvaluator(TidemarkClient client, String collection, DataSet dataSet) {
    private static final int PARALLELISM = 8;
    private static final int SAMPLE_SIZE = 200;
    private static final int GET_BATCH_SIZE = 200;
    private static final int TIMEOUT_MS = 30_000;

    /** One more than the cutoff, because a query's own document may be left out. */
    private static final int LIMIT = DataSet.CUTOFF + 1;

    public RelevanceReport evaluateRelevance() throws IOException {
        ReferenceCollection reference = buildReference();
        List<DataSet.Query> sample = new ArrayList<>(dataSet.queries());
        Collections.shuffle(sample, new Random(1));
        List<SearchRequest> requests = sample.stream()
                .limit(SAMPLE_SIZE)
                .flatMap(query -> Arrays.stream(SearchMode.values())
                        .map(mode -> createRequest(query, mode).withExact(true)))
                .toList();
        List<String> violations = requests.stream()
                .gather(Gatherers.mapConcurrent(PARALLELISM, request -> checkAnswer(reference, request)))
                .flatMap(List::stream)
                .toList();
        return new RelevanceReport(measureNdcg(), requests.size(), violations);
    }

    private List<String> checkAnswer(ReferenceCollection reference, SearchRequest request) {
        return ResponseChecker.checkResponse(reference, request, client.search(collection, request)).stream()
                .map(violation -> violation + "; request " + Json.MAPPER.writeValueAsString(request))
                .toList();
    }

    /** Takes the contents from the file, and only the commit timestamps from the cluster. */
    private ReferenceCollection buildReference() {
        ReferenceCollection reference = new ReferenceCollection(
                ReferenceAnalyzer.fromSettings(client.getCollection(collection).toSettings()), Map.of());
        for (List<Document> batch : dataSet.documents().stream()
                .gather(Gatherers.windowFixed(GET_BATCH_SIZE))
                .toList()) {
            Map<String, Long> commitTimestamps = client
                    .getDocuments(
                            collection,
                            GetRequest.of(batch.stream().map(Document::id).toList()))
                    .documents()
                    .stream()
                    .collect(Collectors.toMap(StoredDocument::id, StoredDocument::commitTs));
            for (Document document : batch) {
                Long commitTs = commitTimestamps.get(document.id());
                if (commitTs == null) {
                    throw new IllegalStateException("collection " + collection + " lacks document " + document.id()
                            + "; import " + dataSet.name() + ".documents.ndjson.gz first");
                }
                reference.applyWrite(commitTs, WriteRequest.ofUpserts(List.of(document)));
            }
        }
        return reference;
    }

    private Map<String, RelevanceReport.Row> measureNdcg() throws IOException {
        Map<String, List<RelevanceReport.Row>> rowsByGroup = new HashMap<>();
        try (LuceneBaseline lucene = new LuceneBaseline(dataSet.documents())) {
            dataSet.queries().stream()
                    .gather(Gatherers.mapConcurrent(PARALLELISM, query -> Map.entry(query, scoreQuery(query, lucene))))
                    .forEach(scored -> dataSet.listGroups(scored.getKey())
                            .forEach(group -> rowsByGroup
                                    .computeIfAbsent(group, _ -> new ArrayList<>())
                                    .add(scored.getValue())));
        }
        Map<String, RelevanceReport.Row> means = new TreeMap<>();
        rowsByGroup.forEach((group, rows) -> means.put(group, RelevanceReport.Row.computeMean(rows)));
        return means;
    }

    private RelevanceReport.Row scoreQuery(DataSet.Query query, LuceneBaseline lucene) {
        return new RelevanceReport.Row(
                1,
                dataSet.computeNdcg(query, lucene.searchIds(query.query(), LIMIT)),
                scoreMode(query, SearchMode.KEYWORD),
                scoreMode(query, SearchMode.VECTOR),
                scoreMode(query, SearchMode.HYBRID));
    }

    private double scoreMode(DataSet.Query query, SearchMode mode) {
        return dataSet.computeNdcg(
                query,
                client.search(collection, createRequest(query, mode)).hits().stream()
                        .map(Hit::id)
                        .toList());
    }

    private static SearchRequest createRequest(DataSet.Query query, SearchMode mode) {
        return SearchRequest.of(query.query()).withMode(mode).withLimit(LIMIT).withTimeoutMs(TIMEOUT_MS);
    }
}
