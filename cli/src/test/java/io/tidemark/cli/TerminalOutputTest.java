package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Hit;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TerminalOutputTest {
    @Test
    void printsEachHitOnOneLineWithoutControlCharacters() {
        StringWriter output = new StringWriter();
        Hit hit = new Hit("t\n1", 1, 0.5f, "a\u001b[2J\r\nb", Map.of(), new Hit.LaneEntry(2, 1), null);

        TerminalOutput.printHits(new PrintWriter(output), List.of(hit));

        assertThat(output.toString().lines())
                .containsExactly("ID   SCORE   KEYWORD  VECTOR  TEXT", "t 1  0.5000  #2       -       a [2J b");
    }
}
