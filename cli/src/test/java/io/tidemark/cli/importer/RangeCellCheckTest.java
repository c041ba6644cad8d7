package io.tidemark.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testsupport.ExpectedFailure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RangeCellCheckTest {
    private static final ColumnMapping MAPPING = new ColumnMapping(
            "id", List.of("text"), List.of(AttributeColumn.parseOption("tags:list")), List.of(), FeedColumns.NONE);

    private static final String LATE_VECTOR_CSV = "id,text,tags\na,x,4\nb,x,1:3\nc,x,7\nd,x,\"c(1, 5)\"\n";

    private static List<Object> readLists(String firstCell, String secondCell) {
        String content = "id,text,Tags\na,1:3,\"" + firstCell + "\"\nb,c(1),\"" + secondCell + "\"\n";
        List<Object> lists = new ArrayList<>();
        new DocumentReader(MAPPING, UTF_8)
                .readOperations(
                        "file",
                        new ByteArrayInputStream(content.getBytes(UTF_8)),
                        operation ->
                                lists.addAll(operation.document().attributes().values()));
        return lists;
    }

    @Test
    void refusesARangeBeforeOrAfterAnRVector() {
        assertThatThrownBy(() -> readLists("1:3", "c(1, 5)")).hasMessageContainingAll("file:2", "a range");
        assertThatThrownBy(() -> readLists("integer(0)", "2:-1")).hasMessageContainingAll("file:3", "a range");
    }

    @Test
    void keepsTimesAndRatios() {
        assertThat(readLists("16:9", "1:3, 10:30")).containsExactly(List.of("16:9"), List.of("1:3", "10:30"));
        assertThat(readLists("09:30", "c(1, 5)")).containsExactly(List.of("09:30"), List.of("1", "5"));
    }

    @Test
    void stopsBeforeARangeThatPrecedesTheFirstVectorOfAFile(@TempDir Path directory) throws IOException {
        assertThat(readIdsBeforeRefusal(createFile(directory, LATE_VECTOR_CSV), "rows.csv:3"))
                .containsExactly("a");
    }

    @Test
    void importsARatioBeforeAnUnreadableRow(@TempDir Path directory) throws IOException {
        assertThat(readIdsBeforeRefusal(createFile(directory, "id,text,tags\na,x,16:9\nb,x\n"), "rows.csv:3"))
                .containsExactly("a");
    }

    @Test
    @ExpectedFailure(bug = "clients/import_range_row_blocks_resume", message = "ids before the range")
    void stopsBeforeARangeThatPrecedesTheFirstVectorOfAPipe() {
        ImportInput pipe = new ImportInput("-", new ByteArrayInputStream(LATE_VECTOR_CSV.getBytes(UTF_8)));

        assertThat(readIdsBeforeRefusal(pipe, "<stdin>:3", "imported as one string", "<stdin>:5", "checkpoint"))
                .as("ids before the range")
                .containsExactly("a");
    }

    private static ImportInput createFile(Path directory, String content) throws IOException {
        return new ImportInput(
                Files.writeString(directory.resolve("rows.csv"), content).toString(), InputStream.nullInputStream());
    }

    private static List<String> readIdsBeforeRefusal(ImportInput input, String... messageParts) {
        List<String> ids = new ArrayList<>();
        assertThatThrownBy(() -> new DocumentReader(MAPPING, UTF_8)
                        .readOperations(input, operation -> ids.add(operation.getId())))
                .hasMessageContainingAll(messageParts);
        return ids;
    }
}
