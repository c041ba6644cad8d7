package io.tidemark.broker.json;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.Value;
import io.tidemark.broker.catalog.ClientVectors;
import io.tidemark.broker.search.FieldSelection;
import tools.jackson.core.JsonGenerator;

/** Writes the fields of documents and operations into the generator's current object. */
final class DocumentWriter {
    private DocumentWriter() {}

    /** {@code vectorName} is the property of the document's vector. */
    static void writeDocument(JsonGenerator json, StoredDocument document, FieldSelection fields, String vectorName) {
        writeUtf8Property(json, "id", document.getId());
        if (fields.hasText()) {
            writeUtf8Property(json, "text", document.getText());
        }
        if (fields.hasAttributes()) {
            writeAttributes(json, document.getAttributes(), fields);
        }
        if (fields.hasVector()) {
            writeVector(json, vectorName, document.getVector());
        }
        if (document.hasVersion()) {
            json.writeNumberProperty("version", document.getVersion());
        }
        json.writeNumberProperty("commit_ts", document.getCommitTs());
    }

    /** Writes an upsert, a patch or a delete as it was sent. */
    static void writeOperation(JsonGenerator json, Operation operation) {
        writeUtf8Property(json, "id", operation.getId());
        if (!operation.getIsDelete()) {
            if (!operation.getIsPatch()) {
                writeUtf8Property(json, "text", operation.getText());
            }
            writeAttributes(json, operation.getAttributes(), FieldSelection.ALL);
            writeVector(json, "vector", operation.getVector());
        }
        if (operation.hasVersion()) {
            json.writeNumberProperty("version", operation.getVersion());
        }
    }

    static void writeValue(JsonGenerator json, Value value) {
        switch (value.getKindCase()) {
            case STRING_VALUE -> json.writeString(value.getStringValue());
            case INTEGER_VALUE -> json.writeNumber(value.getIntegerValue());
            case BOOLEAN_VALUE -> json.writeBoolean(value.getBooleanValue());
            case STRING_LIST -> {
                json.writeStartArray();
                value.getStringList().getValuesList().forEach(json::writeString);
                json.writeEndArray();
            }
            case KIND_NOT_SET -> json.writeNull();
        }
    }

    static void writeUtf8Property(JsonGenerator json, String name, ByteString utf8) {
        json.writeName(name);
        writeUtf8(json, utf8);
    }

    static void writeUtf8(JsonGenerator json, ByteString utf8) {
        json.writeUTF8String(utf8.toByteArray(), 0, utf8.size());
    }

    static void writeVector(JsonGenerator json, String name, ByteString vector) {
        if (!vector.isEmpty()) {
            json.writeArrayPropertyStart(name);
            for (float component : ClientVectors.decodeVector(vector)) {
                json.writeNumber(component);
            }
            json.writeEndArray();
        }
    }

    private static void writeAttributes(JsonGenerator json, ByteString attributes, FieldSelection fields) {
        json.writeObjectPropertyStart("attributes");
        for (Attribute attribute : parseAttributes(attributes).getEntriesList()) {
            if (fields.hasAllAttributes() || fields.attributeNames().contains(attribute.getName())) {
                json.writeName(attribute.getName());
                writeValue(json, attribute.getValue());
            }
        }
        json.writeEndObject();
    }

    static Attributes parseAttributes(ByteString attributes) {
        try {
            return Attributes.parseFrom(attributes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A stored document has malformed attributes", e);
        }
    }
}
