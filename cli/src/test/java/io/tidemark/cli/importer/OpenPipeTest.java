package io.tidemark.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import from a pipe that stays open writes its rows or fails, without waiting for further input. */
@Timeout(20)
class OpenPipeTest {
    private static final DocumentReader READER = new DocumentReader(
            new ColumnMapping("id", List.of("text"), List.of(), List.of(), new FeedColumns(null, null, "deleted")),
            UTF_8);

    private Pipe pipe;

    @BeforeEach
    void openPipe() throws IOException {
        pipe = Pipe.open();
    }

    @AfterEach
    void closePipe() throws IOException {
        pipe.sink().close();
        pipe.source().close();
    }

    private ImportInput createInput(String content) throws IOException {
        pipe.sink().write(ByteBuffer.wrap(content.getBytes(UTF_8)));
        return new ImportInput("-", Channels.newInputStream(pipe.source()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"id\":\"a\",\"text\":\"refund\",\"deleted\":false}\n{\"id\":\"b\",\"deleted\":true}\n",
                "id,text,deleted\na,refund,false\nb,,true\n",
                "id,text,deleted\r\na,refund,false\r\nb,,\"true\"\r\n"
            })
    void sendsAllRowsThatHaveArrivedAndReportsTheirFailure(String content) throws IOException {
        List<String> ids = new ArrayList<>();
        OperationSink sink = new OperationSink() {
            @Override
            public void addOperation(Operation operation) {
                ids.add(operation.getId());
            }

            @Override
            public void sendBufferedOperations() {
                if (ids.size() == 2) {
                    throw new ImportException("batch", "refused " + ids);
                }
            }
        };
        try (ImportInput input = createInput(content)) {
            READER.checkColumns(List.of(input), List.of(), /* isStream= */ true);

            assertThatThrownBy(() -> READER.readOperations(input, sink))
                    .isInstanceOf(ImportException.class)
                    .hasMessage("batch: refused [a, b]");
        }
    }

    @Test
    void refusesANamedFieldThatTheFirstRowLacks() throws IOException {
        try (ImportInput input = createInput("{\"id\":\"a\",\"text\":\"a refund for the order\"}\n")) {
            assertThatThrownBy(() -> READER.checkColumns(List.of(input), List.of(), /* isStream= */ true))
                    .hasMessageContainingAll("[deleted]", "--optional-column");
        }
    }
}
