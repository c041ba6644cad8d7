package io.tidemark.cli.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.DenseVector;
import io.tidemark.client.Document;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentReaderTest {
    private static final String CSV = "id,text,team\n1,\"café, open\",app\n2,refund,\n";
    private static final List<Document> EXPECTED =
            List.of(new Document("1", "café, open", Map.of("team", "app")), new Document("2", "refund"));

    private static List<Document> readDocuments(ColumnMapping mapping, byte[] bytes) {
        List<Document> documents = new ArrayList<>();
        new DocumentReader(mapping, UTF_8)
                .readOperations(
                        "file", new ByteArrayInputStream(bytes), operation -> documents.add(operation.document()));
        return documents;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                CSV,
                "[Support] March\n" + CSV,
                "\uFEFFID;Text;team\r\n\r\n1;café, open;app\r\n;;\r\n2;refund;\r\n",
                "Ticket export\n\nid\ttext\tteam\t\n1\tcafé, open\tapp\t\n2\trefund\t\t",
                "id, text, team\n1, \"café, open\", app\nid,text,team\n2, refund,\n",
                "\uFEFF\r\n{\"id\":\"1\",\"text\":\"café, open\",\"attributes\":{\"team\":\"app\"}}\r\n\r\n{\"id\":\"2\",\"text\":\"refund\",\"attributes\":null}",
                "[{\"id\":1,\n\"Text\":\"café, open\",\"team\":\"app\"},\n{\"id\":2,\"text\":\"refund\",\"team\":null}]"
            })
    void readsTheSameDocumentsFromEveryLayout(String content) {
        assertThat(readDocuments(ColumnMapping.DEFAULT, content.getBytes(UTF_8)))
                .isEqualTo(EXPECTED);
    }

    @Test
    void readsGzipAndRefusesATruncatedFile() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
            output.write(CSV.getBytes(UTF_16));
        }

        assertThat(readDocuments(ColumnMapping.DEFAULT, bytes.toByteArray())).isEqualTo(EXPECTED);
        assertThatThrownBy(() ->
                        readDocuments(ColumnMapping.DEFAULT, Arrays.copyOf(bytes.toByteArray(), bytes.size() - 12)))
                .isInstanceOf(ImportException.class);
    }

    @Test
    void refusesBytesOfAnotherEncoding() {
        assertThatThrownBy(() -> readDocuments(ColumnMapping.DEFAULT, CSV.getBytes(ISO_8859_1)))
                .hasMessageContaining("--encoding");
    }

    @Test
    void readsRepeatedColumnsAsLists() {
        ColumnMapping mapping =
                new ColumnMapping("id", List.of("summary", "comment"), List.of(), List.of("watcher"), FeedColumns.NONE);
        String content = """
                id,Summary,Labels,Labels,Comment,Comment,Watcher,Watcher
                1,a,x,y,b,c,p,q
                2,d,,"y, z",,,,
                3,e,,,f,,,
                """;

        assertThat(readDocuments(mapping, content.getBytes(UTF_8)))
                .containsExactly(
                        new Document("1", "a\n\nb\n\nc", Map.of("Labels", List.of("x", "y"))),
                        new Document("2", "d", Map.of("Labels", List.of("y, z"))),
                        new Document("3", "e\n\nf"));
    }

    @ParameterizedTest
    @ValueSource(strings = {CSV, "{\"id\":1,\"text\":\"\",\"attributes\":{\"team\":\"app\"}}"})
    void refusesAnIgnoredColumnThatNoRowHas(String content) {
        assertThatThrownBy(() -> readWithoutColumn("taem", content))
                .hasMessageContainingAll("--ignore-column", "[taem]", "team]");
    }

    @Test
    void readsAWholePipeAfterFindingAnIgnoredFieldInALateRow() throws IOException {
        String rows = "{\"id\":1,\"text\":\"\"}\n".repeat(20_000);

        assertThat(readWithoutColumn("TEAM", rows + "{\"id\":1,\"text\":\"\",\"team\":1}" + rows))
                .hasSize(40_001)
                .allMatch(new Document("1", "")::equals);
        assertThat(readWithoutColumn("team", "[]")).isEmpty();
    }

    private static List<Document> readWithoutColumn(String column, String content) throws IOException {
        DocumentReader reader = new DocumentReader(
                new ColumnMapping("id", List.of("text"), List.of(), List.of(column), FeedColumns.NONE), UTF_8);
        List<Document> documents = new ArrayList<>();
        try (ImportInput input = new ImportInput("-", new ByteArrayInputStream(content.getBytes(UTF_8)))) {
            reader.checkColumns(List.of(input), List.of(), /* isStream= */ false);
            reader.readOperations("file", input.openStream(), operation -> documents.add(operation.document()));
        }
        return documents;
    }

    @Test
    void mapsAndConvertsColumns() {
        ColumnMapping mapping = new ColumnMapping(
                "key",
                List.of("title", "body"),
                Stream.of("priority:integer", "open:boolean", "tags:list")
                        .map(AttributeColumn::parseOption)
                        .toList(),
                List.of("note"),
                FeedColumns.NONE);
        String content = "Key,Title,Body,Priority,Open,Tags,Note,zip\nk,a,b,-3.0,YES,\"x, y\",private,007\n";

        assertThat(readDocuments(mapping, content.getBytes(UTF_8)))
                .containsExactly(new Document(
                        "k", "a\n\nb", Map.of("priority", -3L, "open", true, "tags", List.of("x", "y"), "zip", "007")));
        assertThatThrownBy(() ->
                        readDocuments(mapping, content.replace("-3.0", "1.000").getBytes(UTF_8)))
                .hasMessageStartingWith("file:2: attribute 'priority' is \"1.000\"");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2026-03-04T17:20:00Z",
                "2026-03-04 17:20",
                "2026-03-04T19:20:00.000+0200",
                "2026-03-04 12:20:00-05",
                "2026/3/4 17:20:00 UTC",
                "04/Mar/26 5:20 PM",
                "04/MAR/2026 17:20",
                "Wed, 4 Mar 2026 17:20:00 GMT",
                "March 4, 2026, 5:20pm",
                "2026-03-04 22:50:00 +05:30"
            })
    void readsEveryUnambiguousDateSpelling(String date) {
        assertThat(Timestamps.parseEpochMs(date))
                .hasValue(Instant.parse("2026-03-04T17:20:00Z").toEpochMilli());
        assertThat(Timestamps.parseEpochMs("1-Jan-70")).hasValue(0);
    }

    @Test
    void mapsVersionsAndVectors() {
        ColumnMapping mapping = new ColumnMapping(
                "id", List.of("text"), List.of(), List.of(), new FeedColumns("revision", "embedding", "deleted"));
        Document expected = new Document("a", "t").withVersion(7L).withVector(DenseVector.of(0.5f, -1e-3f));
        String header = "id;text;Revision;embedding;deleted\n";
        for (String content : List.of(
                header + "a;t;7;[0.5, -1e-3];",
                header + "a;t;7.0;\"[ .5\n -0.001]\";no",
                "{\"id\":\"a\",\"text\":\"t\",\"revision\":7,\"embedding\":[0.5,-1e-3]}")) {
            assertThat(readDocuments(mapping, content.getBytes(UTF_8))).containsExactly(expected);
        }
        for (String row : List.of(
                "a;t;;1;",
                "a;t;-1;1;",
                "a;t;03/04/2026;1;",
                "a;t;2026-02-30;1;",
                "a;t;9223372036854775808;1;",
                "a;t;1;0,5 0,1;",
                "a;t;1;1e39;",
                "a;t;1;[0.1 ... 0.2];",
                "a;t;1;1;maybe")) {
            assertThatThrownBy(() -> readDocuments(mapping, (header + row).getBytes(UTF_8)))
                    .as(row)
                    .hasMessageStartingWith("file:2: '");
        }
    }

    @Test
    void damagedFilesFailOnlyWithALocation() {
        ColumnMapping feed = new ColumnMapping(
                "id",
                List.of("text"),
                List.of(AttributeColumn.parseOption("at:timestamp")),
                List.of(),
                new FeedColumns("v", "e", "d"));
        Map<String, ColumnMapping> samples = new TreeMap<>(Map.of(
                "id,text,v,e,d,at\na,b,1,\"[1, 2]\",no,04/Mar/98 5:20 PM\n", feed,
                "{\"id\":1,\"text\":\"b\",\"v\":1,\"e\":[1,2],\"d\":0,\"at\":\"2026-03-04\"}", feed,
                "{\"tidemark_export\":{\"format\":1,\"settings\":{}}}\n{\"id\":\"a\",\"text\":\"\",\"vector\":[1]}\n1\n",
                        ColumnMapping.DEFAULT));
        List<String> insertions =
                List.of("", "null", "{}", "[]", "\"", ",", "\n", "-", "e999999999", "+999999999", "\\ud800", "true");
        Random random = new Random(1);
        samples.forEach((sample, mapping) -> {
            int failureCount = 0;
            for (int trial = 0; trial < 5000; trial++) {
                int start = random.nextInt(sample.length());
                String content = new StringBuilder(sample)
                        .replace(start, start + random.nextInt(5), insertions.get(random.nextInt(insertions.size())))
                        .toString();
                try {
                    readDocuments(mapping, content.getBytes(UTF_8));
                } catch (ImportException failure) {
                    assertThat(failure).as(content).hasMessageStartingWith("file");
                    failureCount++;
                }
            }
            assertThat(failureCount).isPositive();
        });
    }

    static Stream<Arguments> listBadFiles() {
        String valid = "{\"id\":\"a\",\"text\":\"\"}\n\n";
        String export = "{\"tidemark_export\":{\"format\":1,\"settings\":{}}}\n";
        return Stream.of(
                Arguments.of(export + valid, "file:2: the export is truncated"),
                Arguments.of(export + valid + "{\"id\":", "file:4: the export is damaged"),
                Arguments.of(
                        export + valid + "{\"tidemark_export_end\":{\"document_count\":2}}",
                        "file:4: the export was edited"),
                Arguments.of(export.replace("1", "2"), "file:1: this version reads only"),
                Arguments.of("PK\3\4", "file: this is a spreadsheet"),
                Arguments.of(
                        "id,id,text\n1,2,a\n", "file:2: 'id' must be a non-empty string or an integer, in one column"),
                Arguments.of("key,body\n1,a\n", "file: none of the first 50 lines"),
                Arguments.of("id,text\n1,\"a\nb\"\n\n2,a,b\n", "file:5: cell 3 has no column name"),
                Arguments.of("id,text\n1,a\nTotal\n", "file:3: the row ends before the column 'text'"),
                Arguments.of("id,text\n1,a\n2,\"b\n3,c\n", "file:3: a quoted cell is malformed"),
                Arguments.of("id,text\n,a\n", "file:2: 'id' must be a non-empty"),
                Arguments.of(valid + "{\"id\":\"b\"\n" + valid, "file:3: invalid JSON"),
                Arguments.of(valid + "{\"id\":\"b\"}", "file:3: there is no field 'text'"),
                Arguments.of(
                        valid + "{\"id\":\"b\",\"text\":\"\",\"price\":[1.5]}", "file:3: attribute 'price' is [1.5]"),
                Arguments.of(valid + "{\"id\":\"" + "x".repeat(513) + "\",\"text\":\"\"}", "file:3: the id's size"));
    }

    @ParameterizedTest
    @MethodSource("listBadFiles")
    void namesTheLineOfABadRow(String content, String expectedMessage) {
        assertThatThrownBy(() -> readDocuments(ColumnMapping.DEFAULT, content.getBytes(UTF_8)))
                .hasMessageStartingWith(expectedMessage);
    }
}
