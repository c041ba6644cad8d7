package io.tidemark.cli.cluster;

import io.tidemark.platform.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads and writes records as snake_case JSON files. */
final class JsonFiles {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .build();

    private JsonFiles() {}

    static <T> T readFile(Path path, Class<T> type) {
        return MAPPER.readValue(path, type);
    }

    static void writeAtomically(Path path, Object value) throws IOException {
        DurableFiles.replaceContent(path, MAPPER.writeValueAsBytes(value));
    }
}
