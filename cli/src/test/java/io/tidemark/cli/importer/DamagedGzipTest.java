package io.tidemark.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.client.Document;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedGzipTest {
    private static final int MEMBER_COUNT = 3;
    private static final int MEMBER_ROW_COUNT = 500;

    @Test
    void returnsOnlyTheRowsOfIntactMembers(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        List<Document> documents = new ArrayList<>();
        List<Integer> memberStarts = new ArrayList<>();
        ByteArrayOutputStream intact = new ByteArrayOutputStream();
        for (int member = 0; member < MEMBER_COUNT; member++) {
            memberStarts.add(intact.size());
            try (OutputStream output = new GZIPOutputStream(intact)) {
                for (int row = 0; row < MEMBER_ROW_COUNT; row++) {
                    Document document = new Document("t-" + documents.size(), "refund " + random.nextLong());
                    documents.add(document);
                    output.write("{\"id\":\"%s\",\"text\":\"%s\"}\n"
                            .formatted(document.id(), document.text())
                            .getBytes(UTF_8));
                }
            }
        }

        for (int intactCount = 0; intactCount <= MEMBER_COUNT; intactCount++) {
            byte[] content = intact.toByteArray();
            if (intactCount < MEMBER_COUNT) {
                content[memberStarts.get(intactCount) + random.nextInt(2000, 4000)] ^= 1;
            }
            for (String argument : List.of(
                    "-", Files.write(directory.resolve("rows.gz"), content).toString())) {
                List<Document> actual = new ArrayList<>();
                try (ImportInput input = new ImportInput(argument, new ByteArrayInputStream(content))) {
                    Throwable failure = catchThrowable(() -> new DocumentReader(ColumnMapping.DEFAULT, UTF_8)
                            .readOperations(input, operation -> actual.add(operation.document())));

                    assertThat(failure instanceof ImportException)
                            .as("%s", failure)
                            .isEqualTo(intactCount < MEMBER_COUNT);
                }
                assertThat(actual.size()).isEqualTo(intactCount * MEMBER_ROW_COUNT);
                assertThat(documents.subList(0, actual.size())).isEqualTo(actual);
            }
        }
    }
}
