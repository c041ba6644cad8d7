package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.Analyzer;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.DenseVector;
import io.tidemark.client.Document;
import io.tidemark.client.GetRequest;
import io.tidemark.client.Highlight;
import io.tidemark.client.HighlightOptions;
import io.tidemark.client.Hit;
import io.tidemark.client.LaneWeights;
import io.tidemark.client.MatchMode;
import io.tidemark.client.Patch;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import io.tidemark.testsupport.Polling;
import io.tidemark.verifier.reference.ReferenceCollection;
import io.tidemark.verifier.reference.ResponseChecker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Text fields on real processes with 200 partitions, of which no reader has all. Each test has its own collections. */
class TextFieldsTest {
    private static final int TIMEOUT_MS = 30_000;
    private static final Map<String, Integer> WEIGHTS = Map.of("subject", 3, "body", 1, "notes", 7);
    private static final List<String> PUBLIC_FIELDS = List.of("subject", "body");
    private static final CollectionSettings SMALL_SETTINGS =
            CollectionSettings.DEFAULT.withPartitions(1).withTextFields(WEIGHTS);

    private static LocalCluster cluster;
    private static TidemarkClient client;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        cluster = LocalCluster.start(new LocalCluster.Options(directory, 0, 200, 2, 3, Map.of("flush_interval", "3s")));
        client = TestClients.createRetryingClient(cluster.getBrokers());
        runCommand("set-replicas", "--keyword=1").requireSuccess();
        Polling.createPoller(Duration.ofMinutes(2), Duration.ofMillis(200)).until(() -> {
            List<JsonNode> replicas = client.getStatusJson().findValues("keyword_readers");
            return replicas.stream().allMatch(names -> names.size() == 1)
                    && Set.copyOf(replicas).size() == 2;
        });
    }

    @AfterAll
    static void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pagesEqualTheReferenceAndACollectionWithoutThePrivateField(boolean hasClientVectors) {
        Random random = new Random(1);
        String full = "full-" + hasClientVectors;
        String redacted = "redacted-" + hasClientVectors;
        CollectionSettings settings = CollectionSettings.DEFAULT.withVectorDimensions(hasClientVectors ? 2 : null);
        client.createCollection(full, settings.withTextFields(WEIGHTS));
        client.createCollection(redacted, settings.withPartitions(1).withTextFields(Map.of("subject", 3, "body", 1)));
        ReferenceCollection reference = new ReferenceCollection(Analyzer.MULTILINGUAL, WEIGHTS);

        for (int round = 0; round < 3; round++) {
            List<Document> documents = random.ints(400, 0, 800)
                    .distinct()
                    .mapToObj(id -> Document.ofTexts("t-" + id, generateTexts(random), Map.of("group", id % 3))
                            .withVector(hasClientVectors ? generateVector(random) : null))
                    .toList();
            WriteRequest write = WriteRequest.ofUpserts(documents);
            reference.applyWrite(client.write(full, write), write);
            long snapshotTs = client.write(
                    redacted,
                    WriteRequest.ofUpserts(
                            documents.stream().map(TextFieldsTest::removeNotes).toList()));

            for (int query = 0; query < 12; query++) {
                SearchRequest request = generateSearch(random)
                        .withVector(hasClientVectors ? generateVector(random) : null)
                        .withSnapshotTs(snapshotTs);
                SearchRequest restricted = request.withSearchFields(PUBLIC_FIELDS);
                List<SearchResponse> pages = readPages(full, restricted);

                assertThat(ResponseChecker.checkPages(reference, request, readPages(full, request)))
                        .as("%s", request)
                        .isEmpty();
                assertThat(ResponseChecker.checkPages(reference, restricted, pages))
                        .as("%s", restricted)
                        .isEmpty();
                assertThat(pages)
                        .as("%s", restricted)
                        .usingRecursiveFieldByFieldElementComparatorIgnoringFields(
                                "hits.commitTs", "manifestVersion", "nextCursor", "explain.stagesMs")
                        .isEqualTo(readPages(redacted, restricted));
            }
        }
    }

    @Test
    void returnsTheTextsAsSentAndMatchesNoPhraseAcrossThem() {
        client.createCollection("stored", SMALL_SETTINGS);
        Document document = Document.ofTexts(
                "a", ImmutableMap.of("subject", "😀 broken", "body", "kettle 退", "notes", "款 secret"), Map.of());
        client.write(
                "stored", WriteRequest.ofUpserts(List.of(document, Document.ofTexts("empty", Map.of(), Map.of()))));
        long commitTs = client.write("stored", WriteRequest.ofPatches(List.of(new Patch("a", Map.of("n", 1)))));
        Function<String, SearchRequest> phrase = query ->
                SearchRequest.of(query).withPhrases(true).withMinTs(commitTs).withTimeoutMs(TIMEOUT_MS);

        assertThat(client.search("stored", phrase.apply("\"broken kettle\"")).hits())
                .isEmpty();
        assertThat(client.search("stored", phrase.apply("\"退款\"")).hits()).isEmpty();
        Hit hit = client.search(
                        "stored",
                        phrase.apply("broken kettle secret")
                                .withSearchFields(PUBLIC_FIELDS)
                                .withFields(List.of("texts.subject", "texts.notes"))
                                .withHighlight(HighlightOptions.DEFAULT))
                .hits()
                .getFirst();
        assertThat(hit.texts()).isEqualTo(Map.of("subject", "😀 broken"));
        assertThat(hit.vector()).isNull();
        assertThat(hit.highlights())
                .containsExactly(
                        new Highlight("😀 broken", 0, 8, List.of(new Highlight.Match(2, 8)), "subject"),
                        new Highlight("kettle 退", 0, 8, List.of(new Highlight.Match(0, 6)), "body"));
        assertThat(client.search(
                                "stored",
                                phrase.apply("kettle")
                                        .withSearchFields(PUBLIC_FIELDS)
                                        .withFields(List.of("texts.notes")))
                        .hits()
                        .getFirst()
                        .texts())
                .isEmpty();
        assertThat(readDocuments("stored", "a", "empty"))
                .containsExactly(
                        document.withAttributes(Map.of("n", 1)), Document.ofTexts("empty", Map.of(), Map.of()));
        assertThat(client.getChanges("stored", 0, 1).changes().getFirst().upserts())
                .startsWith(document);
    }

    @Test
    void refusesRequestsThatDoNotFitTheFields() {
        client.createCollection("strict", SMALL_SETTINGS);
        client.createCollection("strict", SMALL_SETTINGS.withTextFields(new TreeMap<>(WEIGHTS).reversed()));
        client.createCollection("plain", SMALL_SETTINGS.withTextFields(null));
        String halfLimit = "x ".repeat(1 << 18);
        long commitTs = client.write(
                "strict",
                WriteRequest.ofUpserts(List.of(
                        Document.ofTexts("a", Map.of("subject", halfLimit, "notes", halfLimit), Map.of()),
                        Document.ofTexts("b", Map.of("body", "x"), Map.of()))));
        SearchRequest request = SearchRequest.of("x")
                .withSearchFields(PUBLIC_FIELDS)
                .withLimit(1)
                .withMinTs(commitTs)
                .withTimeoutMs(TIMEOUT_MS);
        SearchRequest nextPage =
                request.withCursor(client.search("strict", request).nextCursor());

        assertThat(client.search("strict", nextPage.withSearchFields(PUBLIC_FIELDS.reversed()))
                        .hits())
                .hasSize(1);
        assertThatThrownBy(() -> client.search("strict", nextPage.withSearchFields(null)))
                .hasMessageContaining("cursor");
        assertThatThrownBy(() -> client.search("strict", request.withSearchFields(List.of("title"))))
                .hasMessageContainingAll("'title'", "'body', 'notes', 'subject'");
        assertThatThrownBy(() -> client.search("strict", request.withSearchFields(List.of())))
                .hasMessageContaining("must name a text field");
        assertThatThrownBy(() -> client.search("strict", request.withMode(SearchMode.VECTOR)))
                .hasMessageContaining("needs the keyword lane");
        assertThatThrownBy(() -> client.search("strict", request.withWeights(new LaneWeights(0, 1))))
                .hasMessageContaining("needs the keyword lane");
        assertThatThrownBy(() -> client.search("plain", request)).hasMessageContaining("has no text fields");
        assertThatThrownBy(() -> client.write("strict", WriteRequest.ofUpserts(List.of(new Document("c", "x")))))
                .hasMessageContainingAll("upserts[0].text", "send 'texts'");
        assertThatThrownBy(() -> writeTexts("plain", Map.of())).hasMessageContaining("send 'text'");
        assertThatThrownBy(() -> writeTexts("strict", Map.of("title", "x"))).hasMessageContaining("names 'title'");
        assertThatThrownBy(() -> writeTexts("strict", Map.of("subject", halfLimit, "body", halfLimit + "x")))
                .hasMessageContaining("the limit is 1048576");
        assertThatThrownBy(() -> client.createCollection("strict", SMALL_SETTINGS.withTextFields(null)))
                .hasMessageContaining("text_fields={body: 1, notes: 7, subject: 3}");
        Map<String, Integer> tooManyFields = IntStream.rangeClosed(1, 17)
                .boxed()
                .collect(Collectors.toMap(number -> "f" + number, number -> number));
        for (Map<String, Integer> weights : List.of(
                Map.<String, Integer>of(),
                Map.of("a", 0),
                Map.of("a", 101),
                Map.of("", 1),
                Map.of("é".repeat(33), 1),
                tooManyFields)) {
            assertThatThrownBy(() -> client.createCollection("invalid", SMALL_SETTINGS.withTextFields(weights)))
                    .hasMessageContainingAll("invalid_request", "'text_fields");
        }
    }

    @Test
    void commandsImportExportAndSearchFields(@TempDir Path directory) throws IOException {
        Path table = Files.writeString(
                directory.resolve("tickets.csv"), "id,SUBJECT,Notes,status\nt-1,Refund please,secret,open\n");
        Path rows = Files.writeString(
                directory.resolve("tickets.ndjson"),
                "{\"id\": \"t-2\", \"texts\": {\"notes\": \"no refund\", \"subject\": null}}\n");
        Path export = directory.resolve("export.ndjson");

        assertThat(runCommand("import", "--collection=imported", rows.toString())
                        .errors())
                .contains("--text-field NAME:WEIGHT");
        runCommand(
                        "import",
                        "--collection=imported",
                        "--partitions=1",
                        "--text-field=subject:3",
                        "--text-field=notes",
                        table.toString())
                .requireSuccess();
        runCommand("import", "--collection=imported", rows.toString()).requireSuccess();
        runCommand("import", "--collection=imported", "--text-field=subject", "--text-field=notes", rows.toString())
                .requireSuccess();
        assertThat(runCommand("import", "--collection=imported", "--text-field=subject:2", table.toString())
                        .errors())
                .contains("exists with text_fields");
        assertThat(runCommand("import", "--collection=imported", "--text-column=subject", table.toString())
                        .errors())
                .contains("name the columns with --text-field");
        runCommand("export", "--collection=imported", export.toString()).requireSuccess();
        runCommand("import", "--collection=copy", export.toString()).requireSuccess();

        assertThat(client.getCollection("copy").textFields()).isEqualTo(Map.of("subject", 3, "notes", 1));
        assertThat(readDocuments("copy", "t-1", "t-2"))
                .containsExactly(
                        Document.ofTexts(
                                "t-1", Map.of("subject", "Refund please", "notes", "secret"), Map.of("status", "open")),
                        Document.ofTexts("t-2", Map.of("notes", "no refund"), Map.of()));
        assertThat(runCommand("search", "--collection=copy", "refund").requireSuccess())
                .contains("subject: Refund please | notes: secret", "t-2");
        assertThat(runCommand("search", "--collection=copy", "--search-field=subject", "--highlight", "refund")
                        .requireSuccess())
                .contains("subject: [Refund] please")
                .doesNotContain("t-2", "secret");
    }

    private static CommandResult runCommand(String name, String... arguments) {
        return CommandResult.runCommand(cluster.getBrokers().getFirst(), name, arguments);
    }

    private static void writeTexts(String collection, Map<String, String> texts) {
        client.write(collection, WriteRequest.ofUpserts(List.of(Document.ofTexts("c", texts, Map.of()))));
    }

    private static List<Document> readDocuments(String collection, String... ids) {
        return client.getDocuments(collection, GetRequest.of(List.of(ids))).documents().stream()
                .map(StoredDocument::toDocument)
                .toList();
    }

    /** Returns up to three pages. */
    private static List<SearchResponse> readPages(String collection, SearchRequest request) {
        List<SearchResponse> pages = new ArrayList<>(List.of(client.search(collection, request)));
        while (pages.size() < 3 && pages.getLast().nextCursor() != null) {
            pages.add(
                    client.search(collection, request.withCursor(pages.getLast().nextCursor())));
        }
        return pages;
    }

    private static SearchRequest generateSearch(Random random) {
        String format = List.of("%s %s", "%s %s", "\"%s %s\"", "%s -%s").get(random.nextInt(4));
        SearchRequest request = SearchRequest.of(format.formatted(generateWords(random, 1), generateWords(random, 1)))
                .withMode(random.nextBoolean() ? SearchMode.KEYWORD : SearchMode.HYBRID)
                .withPhrases(true)
                .withExclusions(true)
                .withRankWindow(12)
                .withExact(true)
                .withExplain(true)
                .withHighlight(HighlightOptions.DEFAULT)
                .withTimeoutMs(TIMEOUT_MS);
        return random.nextBoolean()
                ? request
                : request.withPrefix(random.nextBoolean())
                        .withMatch(List.of(MatchMode.values()).get(random.nextInt(3)))
                        .withCount(true)
                        .withFacets(List.of("group"));
    }

    private static Map<String, String> generateTexts(Random random) {
        Map<String, String> texts = new LinkedHashMap<>();
        for (String name : List.of("subject", "notes", "body")) {
            if (random.nextInt(5) > 0) {
                texts.put(name, generateWords(random, random.nextInt(8)));
            }
        }
        return texts;
    }

    private static String generateWords(Random random, int wordCount) {
        return random.doubles(wordCount)
                .mapToObj(exponent -> "word" + (int) Math.pow(40, exponent))
                .collect(Collectors.joining(" "));
    }

    private static DenseVector generateVector(Random random) {
        return DenseVector.of(random.nextFloat(), random.nextFloat());
    }

    private static Document removeNotes(Document document) {
        Map<String, String> texts = new LinkedHashMap<>(Objects.requireNonNull(document.texts()));
        texts.remove("notes");
        return Document.ofTexts(document.id(), texts, document.attributes()).withVector(document.vector());
    }
}
