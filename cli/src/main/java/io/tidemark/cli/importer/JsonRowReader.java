package io.tidemark.cli.importer;

import io.tidemark.client.Json;
import java.io.IOException;
import java.io.Reader;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ValueNode;

/** Streams JSON objects: one on each line, pretty-printed, or the elements of an array. */
final class JsonRowReader {
    private static final JsonMapper MAPPER = Json.MAPPER
            .rebuild()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private JsonRowReader() {}

    /** Creates numbers whose text is that of the input, where {@link BigDecimal} would turn 0.00000012 into 1.2E-7. */
    @SuppressWarnings("serial") // Never serialized.
    private static final class VerbatimNumberFactory extends JsonNodeFactory {
        private final JsonParser parser;

        VerbatimNumberFactory(JsonParser parser) {
            this.parser = parser;
        }

        @Override
        public ValueNode numberNode(BigDecimal value) {
            String text = parser.getString();
            return new DecimalNode(value) {
                @Override
                public String asString() {
                    return text;
                }
            };
        }
    }

    static void readRows(String fileName, Reader reader, Consumer<Row> sink) throws IOException {
        // The first line of the object that is being read, or 0 between objects.
        long lineNumber = 0;
        try (JsonParser parser = MAPPER.createParser(reader)) {
            ObjectReader treeReader = MAPPER.reader(new VerbatimNumberFactory(parser));
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.START_ARRAY || token == JsonToken.END_ARRAY) {
                    continue;
                }
                lineNumber = parser.currentTokenLocation().getLineNr();
                if (token != JsonToken.START_OBJECT) {
                    throw new ImportException(
                            fileName + ":" + lineNumber, "expected a JSON object with an id and text");
                }
                Map<String, JsonNode> fields = new LinkedHashMap<>();
                treeReader.readTree(parser).forEachEntry(fields::put);
                sink.accept(new Row(fileName, lineNumber, fields));
                lineNumber = 0;
            }
        } catch (JacksonException exception) {
            if (exception.getCause() instanceof IOException cause) {
                throw cause;
            }
            if (lineNumber == 0 && exception.getLocation() != null) {
                lineNumber = exception.getLocation().getLineNr();
            }
            throw new ImportException(fileName + ":" + lineNumber, "invalid JSON: " + exception.getOriginalMessage());
        }
    }
}
