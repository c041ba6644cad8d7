package io.tidemark.benchmarks.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.benchmarks.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevisingSourceTest {
    @Test
    void laterPassesChangeOnlyTextsThatTheFirstPassChanged(@TempDir Path directory) throws IOException {
        Workload workload = new Workload(directory);
        Files.writeString(workload.getQueriesFile(), "{\"collection\":\"c\",\"query\":\"q\"}");
        Files.writeString(workload.getLoadFile(), "{\"collection\":\"c\",\"id\":\"a\",\"text\":\"x\"}");
        Files.writeString(workload.getWritesFile(), """
                {"collection":"c","upserts":[{"id":"b","text":"x"}]}
                {"collection":"c","upserts":[{"id":"a","text":"x"}]}
                """);
        try (RevisingSource source = new RevisingSource(workload)) {
            assertThat(Stream.generate(() ->
                                    source.readWrite().upserts().getFirst().text())
                            .limit(6))
                    .containsExactly("x", "x", "x 1", "x", "x 2", "x");
        }
    }
}
