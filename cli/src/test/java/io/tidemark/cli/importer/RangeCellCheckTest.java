package io.tidemark.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RangeCellCheckTest {
    private static final ColumnMapping MAPPING = new ColumnMapping(
            "id", List.of("text"), List.of(AttributeColumn.parseOption("tags:list")), List.of(), FeedColumns.NONE);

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
}
