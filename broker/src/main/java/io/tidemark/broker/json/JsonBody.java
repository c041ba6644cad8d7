package io.tidemark.broker.json;

import java.io.OutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;

/** The fields of a response object. */
public interface JsonBody {
    JsonFactory FACTORY = JsonFactory.builder()
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
            .disable(StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
            .build();

    void writeFields(JsonGenerator json);

    /** Writes the object and a line break, and leaves {@code output} open. */
    default void writeObject(OutputStream output) {
        try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
            json.writeStartObject();
            writeFields(json);
            json.writeEndObject();
            json.writeRaw('\n');
        }
    }
}
