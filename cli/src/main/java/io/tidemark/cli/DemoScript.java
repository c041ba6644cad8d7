package io.tidemark.cli;

import io.tidemark.api.Limits;
import io.tidemark.cli.importer.ColumnMapping;
import io.tidemark.cli.importer.DocumentReader;
import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The writes and searches that {@code tidemark demo} shows. */
public final class DemoScript {
    static final String COLLECTION = "tickets";
    private static final String SAMPLE_RESOURCE = "sample-tickets.ndjson";
    private static final String QUERY = "order charged twice";
    private static final int HIT_COUNT = 4;

    private final TidemarkClient client;
    private final PrintWriter output;
    private int stepNumber;

    public DemoScript(TidemarkClient client, PrintWriter output) {
        this.client = client;
        this.output = output;
    }

    static List<Document> readSampleTickets() {
        List<Document> tickets = new ArrayList<>();
        new DocumentReader(ColumnMapping.DEFAULT, StandardCharsets.UTF_8)
                .readOperations(
                        SAMPLE_RESOURCE,
                        Objects.requireNonNull(DemoScript.class.getResourceAsStream(SAMPLE_RESOURCE)),
                        operation -> tickets.add(operation.document()));
        return tickets;
    }

    public void runSteps() {
        List<Document> tickets = readSampleTickets();
        client.createCollection(COLLECTION);
        printHeading("Load " + tickets.size() + " support tickets. A hybrid search fuses keyword and vector ranks.");
        long loadTs = commitWrite(WriteRequest.ofUpserts(tickets));
        long firstSnapshotTs = showSearch(buildSearch(QUERY).withMinTs(loadTs));

        printHeading("Filter by attribute: only open tickets, in both lanes.");
        showSearch(buildSearch("password reset email")
                .withFilter(new Filter.Equal("status", "open"))
                .withMinTs(loadTs));

        printHeading("Edit t-03, which was not a double charge. Both lanes see the new text at once.");
        long editTs = commitWrite(WriteRequest.ofUpserts(List.of(
                buildTicket("t-03", "Pending card authorization still shows in the banking app after a week"))));
        showSearch(buildSearch(QUERY).withMinTs(editTs));

        printHeading("Merge t-02 into t-01 in one atomic write. No snapshot shows half of it.");
        long mergeTs = commitWrite(new WriteRequest(
                List.of(buildTicket("t-01", "Charged twice for one order; merged with the duplicate report t-02")),
                List.of("t-02")));
        showSearch(buildSearch(QUERY).withMinTs(mergeTs));

        printHeading("Delete t-04.");
        long deleteTs = commitWrite(WriteRequest.ofDeletes(List.of("t-04")));
        showSearch(buildSearch(QUERY).withMinTs(deleteTs));

        printHeading("Search the snapshot of step 1 again. It has the old text of t-03, and t-02 and t-04.");
        showSearch(buildSearch(QUERY).withSnapshotTs(firstSnapshotTs));
    }

    private static Document buildTicket(String id, String text) {
        return new Document(id, text, Map.of("team", "billing", "status", "open", "priority", 1));
    }

    // The cluster has just started, maybe on two cores, so the first requests are slow.
    private static SearchRequest buildSearch(String query) {
        return SearchRequest.of(query).withLimit(HIT_COUNT).withTimeoutMs(Limits.MAX_TIMEOUT_MS);
    }

    private void printHeading(String heading) {
        output.printf("%n%d. %s%n", ++stepNumber, heading);
    }

    private long commitWrite(WriteRequest request) {
        long commitTs = client.write(COLLECTION, request.withTimeoutMs(Limits.MAX_TIMEOUT_MS));
        output.println("write committed at " + commitTs);
        return commitTs;
    }

    private long showSearch(SearchRequest request) {
        SearchResponse response = client.search(COLLECTION, request);
        output.printf("search \"%s\" at snapshot %d%n", request.query(), response.snapshotTs());
        TerminalOutput.printHits(output, response.hits());
        return response.snapshotTs();
    }
}
