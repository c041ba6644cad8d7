package io.tidemark.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JsonRangeTest {
    private static final DocumentReader READER = new DocumentReader(ColumnMapping.DEFAULT, StandardCharsets.UTF_8);
    private static final List<String> ROW_FORMATS = List.of(
            "{\"id\": \"%d\", \"text\": \"é }\\n{\"}",
            "{\n\"id\": \"%d\",\n\"attributes\":\n{\"a\": 1}\n,\"text\": \"\"\n}",
            "[\n{\"id\": \"%d\", \"text\": \"\"},\n{\"id\": \"x\", \"text\": \"\"}\n]");

    @TempDir
    Path directory;

    @Test
    void rangesHaveTheRowsAndTheErrorOfTheWholeFile() throws IOException {
        Random random = new Random(1);
        for (int trial = 0; trial < 50; trial++) {
            StringBuilder content = new StringBuilder();
            for (int row = 0; row < 60; row++) {
                content.append(ROW_FORMATS
                                .get(random.nextInt(ROW_FORMATS.size()))
                                .formatted(row))
                        .append(List.of("\n", "\r\n", " ", "\n \n", "\r").get(random.nextInt(5)));
            }
            Path file = Files.writeString(directory.resolve("rows"), content + "{\"id\": tru}");
            List<String> expected = new ArrayList<>();
            Throwable expectedError = catchThrowable(() -> READER.readOperations(
                    file.toString(),
                    Files.newInputStream(file),
                    row -> expected.add(row.document().toString())));

            List<JsonRange> ranges = JsonRange.splitFile(file.toString(), 1 + random.nextInt(200));
            List<String> actual = new ArrayList<>();
            assertThat(ranges).hasSizeGreaterThan(2);
            assertThatThrownBy(() -> {
                        for (JsonRange range : ranges) {
                            READER.readOperations(
                                    range, row -> actual.add(row.document().toString()));
                        }
                    })
                    .hasMessage(expectedError.getMessage());
            // The range with the error is read twice.
            assertThat(actual.subList(0, expected.size())).isEqualTo(expected);
        }
    }
}
