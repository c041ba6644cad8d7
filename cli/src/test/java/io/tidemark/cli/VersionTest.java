package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class VersionTest {
    @Test
    void commandLineSpecificationAndPythonClientNameOneRelease() throws IOException {
        StringWriter output = new StringWriter();
        Main.createCommandLine("").setOut(new PrintWriter(output)).execute("--version");
        String version = output.toString().replace("Tidemark", "").strip();

        assertThat(version).matches("\\d+\\.\\d+\\.\\d+");
        assertThat(Path.of("../clients/python/pyproject.toml")).content().contains("\nversion = \"" + version + "\"\n");
        try (InputStream specification = Main.class.getResourceAsStream("/io/tidemark/broker/openapi.json")) {
            assertThat(Json.MAPPER.readTree(specification).at("/info/version").asString())
                    .isEqualTo(version);
        }
    }
}
