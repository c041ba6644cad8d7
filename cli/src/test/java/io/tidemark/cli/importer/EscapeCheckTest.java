package io.tidemark.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EscapeCheckTest {
    @ParameterizedTest
    @ValueSource(strings = {"first\\nsecond", "a\\tb", "a\\vb", "a\\fb", "a\\0b", "C:\\\\Users", "\\N"})
    void refusesAnAmbiguousFileUnlessTheRuleIsExplicit(String cell) throws IOException {
        String content = "id\ttext\n1\tplain\n2\t" + cell + "\n";

        assertThatThrownBy(() -> readRows(content, Quoting.CHECKED))
                .hasMessageContainingAll("dump.tsv:3", "--quoting backslash");
        for (Quoting quoting : List.of(Quoting.BACKSLASH, Quoting.RFC4180, Quoting.NONE)) {
            assertThat(readRows(content, quoting)).hasSize(2);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,text\n1,a\n2,first\\nsecond\n",
                "id\ttext\n1\tC:\\new\\Files\n2\tC:\\new\n",
                "id\ttext\n1\t\"first\nsecond\"\n2\tC:\\new\n"
            })
    void acceptsAFileThatCannotHaveEscapes(String content) throws IOException {
        assertThat(readRows(content, Quoting.CHECKED)).hasSize(2);
    }

    private static List<Row> readRows(String content, Quoting quoting) throws IOException {
        List<Row> rows = new ArrayList<>();
        CsvRowReader.readRows(
                "dump.tsv", new BufferedReader(new StringReader(content)), List.of("id", "text"), quoting, rows::add);
        return rows;
    }
}
