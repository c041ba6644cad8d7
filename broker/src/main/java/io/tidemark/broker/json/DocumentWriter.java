package io.tidemark.broker.json;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.tidemark.api.CopiedRows;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.Texts;
import io.tidemark.api.proto.Value;
import io.tidemark.broker.catalog.ClientVectors;
import io.tidemark.broker.search.FieldSelection;
import java.io.IOException;
import java.util.function.Predicate;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;

/** Writes the fields of documents and operations into the generator's current object. */
public final class DocumentWriter {
    // The names that every hit has are encoded once.
    private static final SerializedString ID = new SerializedString("id");
    private static final SerializedString TEXT = new SerializedString("text");
    private static final SerializedString ATTRIBUTES = new SerializedString("attributes");
    private static final SerializedString COMMIT_TS = new SerializedString("commit_ts");

    private DocumentWriter() {}

    /** {@code vectorName} is the property of the document's vector. {@code document} has only the selected attributes. */
    public static void writeDocument(
            JsonGenerator json, StoredDocument document, FieldSelection fields, String vectorName) {
        writeUtf8(json.writeName(ID), document.getId());
        if (fields.hasAllText()) {
            writeText(json, document.getText());
        } else if (fields.hasText()) {
            writeTexts(json, document.getText(), fields.textNames()::contains);
        }
        if (fields.hasAttributes()) {
            writeAttributes(json, document.getAttributes());
        }
        if (fields.hasVector()) {
            writeVector(json, vectorName, document.getVector());
        }
        if (document.hasVersion()) {
            json.writeNumberProperty("version", document.getVersion());
        }
        json.writeName(COMMIT_TS).writeNumber(CopiedRows.getClientCommitTs(document));
    }

    /** Writes an upsert, a patch or a delete as it was sent. */
    public static void writeOperation(JsonGenerator json, Operation operation) {
        writeUtf8Property(json, "id", operation.getId());
        if (!operation.getIsDelete()) {
            if (!operation.getIsPatch()) {
                writeText(json, operation.getText());
            }
            writeAttributes(json, CopiedRows.removePrefix(operation.getAttributes()));
            writeVector(json, "vector", operation.getVector());
        }
        if (operation.hasVersion()) {
            json.writeNumberProperty("version", operation.getVersion());
        }
        if (operation.hasIfCommitTs()) {
            json.writeNumberProperty("if_commit_ts", operation.getIfCommitTs());
        }
    }

    private static void writeText(JsonGenerator json, ByteString storedText) {
        if (TextFields.hasFields(storedText)) {
            writeTexts(json, storedText, _ -> true);
        } else {
            writeUtf8(json.writeName(TEXT), storedText);
        }
    }

    private static void writeTexts(JsonGenerator json, ByteString storedText, Predicate<String> isSelected) {
        json.writeObjectPropertyStart("texts");
        for (Texts.Entry field : TextFields.listFields(storedText)) {
            if (!field.getName().isEmpty() && isSelected.test(field.getName())) {
                writeUtf8Property(json, field.getName(), field.getText());
            }
        }
        json.writeEndObject();
    }

    public static void writeValue(JsonGenerator json, Value value) {
        switch (value.getKindCase()) {
            case STRING_VALUE -> json.writeString(value.getStringValue());
            case INTEGER_VALUE -> json.writeNumber(value.getIntegerValue());
            case BOOLEAN_VALUE -> json.writeBoolean(value.getBooleanValue());
            case STRING_LIST -> {
                json.writeStartArray();
                value.getStringList().getValuesList().forEach(json::writeString);
                json.writeEndArray();
            }
            case DECIMAL_VALUE -> json.writeNumber(value.getDecimalValue());
            case INTEGER_LIST -> {
                json.writeStartArray();
                for (long element : value.getIntegerList().getValuesList()) {
                    json.writeNumber(element);
                }
                json.writeEndArray();
            }
            case KIND_NOT_SET -> json.writeNull();
        }
    }

    public static void writeUtf8Property(JsonGenerator json, String name, ByteString utf8) {
        json.writeName(name);
        writeUtf8(json, utf8);
    }

    static void writeUtf8(JsonGenerator json, ByteString utf8) {
        json.writeUTF8String(utf8.toByteArray(), 0, utf8.size());
    }

    public static void writeVector(JsonGenerator json, String name, ByteString vector) {
        if (!vector.isEmpty()) {
            json.writeArrayPropertyStart(name);
            for (float component : ClientVectors.decodeVector(vector)) {
                json.writeNumber(component);
            }
            json.writeEndArray();
        }
    }

    /** Reads the message in place: parsed, it can be 17 times as large, and a slow client would keep it on the heap. */
    private static void writeAttributes(JsonGenerator json, ByteString attributes) {
        json.writeName(ATTRIBUTES).writeStartObject();
        try {
            byte[] bytes = attributes.toByteArray();
            CodedInputStream input = CodedInputStream.newInstance(bytes);
            while (input.readTag() != 0) {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                writeAttribute(json, input, bytes);
                input.popLimit(outerLimit);
            }
        } catch (IOException e) {
            throw new IllegalStateException("A stored document has malformed attributes", e);
        }
        json.writeEndObject();
    }

    /** {@code input} reads {@code bytes}, and is limited to one attribute. Protobuf serializes the name before the value. */
    private static void writeAttribute(JsonGenerator json, CodedInputStream input, byte[] bytes) throws IOException {
        boolean hasName = WireFormat.getTagFieldNumber(input.readTag()) == Attribute.NAME_FIELD_NUMBER;
        json.writeName(hasName ? input.readString() : "");
        int valueTag = hasName ? input.readTag() : input.getLastTag();
        int valueLength = valueTag == 0 ? 0 : input.readRawVarint32();
        int valueStart = input.getTotalBytesRead();
        switch (WireFormat.getTagFieldNumber(input.readTag())) {
            case Value.STRING_VALUE_FIELD_NUMBER -> copyString(json, input, bytes);
            case Value.INTEGER_VALUE_FIELD_NUMBER -> json.writeNumber(input.readSInt64());
            case Value.BOOLEAN_VALUE_FIELD_NUMBER -> json.writeBoolean(input.readBool());
            case Value.STRING_LIST_FIELD_NUMBER -> {
                // The list ends where the attribute does.
                var _ = input.readRawVarint32();
                json.writeStartArray();
                while (input.readTag() != 0) {
                    copyString(json, input, bytes);
                }
                json.writeEndArray();
            }
            default -> {
                writeValue(json, Value.parser().parseFrom(bytes, valueStart, valueLength));
                input.skipRawBytes(valueStart + valueLength - input.getTotalBytesRead());
            }
        }
        if (!input.isAtEnd()) {
            throw new InvalidProtocolBufferException("An attribute has a field after its value");
        }
    }

    private static void copyString(JsonGenerator json, CodedInputStream input, byte[] bytes) throws IOException {
        int length = input.readRawVarint32();
        input.skipRawBytes(length);
        json.writeUTF8String(bytes, input.getTotalBytesRead() - length, length);
    }

    public static Attributes parseAttributes(ByteString attributes) {
        try {
            return Attributes.parseFrom(attributes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A stored document has malformed attributes", e);
        }
    }
}
