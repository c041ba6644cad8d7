package io.tidemark.broker.api.write;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.IntegerList;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StringList;
import io.tidemark.api.proto.Texts;
import io.tidemark.api.proto.Value;
import io.tidemark.broker.json.FilterParser;
import io.tidemark.broker.json.JsonInput;
import io.tidemark.broker.json.TimeoutScanner;
import io.tidemark.broker.write.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import tools.jackson.core.JsonToken;

/** Parses the body of {@code write}. */
public final class WriteParser {
    public static final int DEFAULT_TIMEOUT_MS = 5_000;
    /** A component can take twice as many bytes in the log as in JSON. */
    private static final int MAX_COMPONENT_COUNT = Limits.MAX_REQUEST_BYTES / Float.BYTES;

    private final JsonInput input;
    private final List<Operation.Builder> operations = new ArrayList<>();
    private final Set<ByteString> ids = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
    private int documentElementCount;
    private int componentCount;

    private WriteParser(JsonInput input) {
        this.input = input;
    }

    public static WriteRequest parseWrite(byte[] body) {
        return parseWrite(body, DEFAULT_TIMEOUT_MS, OptionalLong.empty());
    }

    /** The defaults apply if {@code body} has no {@code timeout_ms} or no earlier {@code commit_deadline_ts}. */
    public static WriteRequest parseWrite(byte[] body, int defaultTimeoutMs, OptionalLong defaultDeadlineTs) {
        return JsonInput.parseBody(
                body, input -> new WriteParser(input).readWrite(defaultTimeoutMs, defaultDeadlineTs));
    }

    /** Returns a timeout that is no shorter than that of the parsed write. */
    public static int scanTimeoutMs(byte[] body, int defaultTimeoutMs) {
        return TimeoutScanner.findTimeoutMs(body, defaultTimeoutMs);
    }

    private WriteRequest readWrite(int defaultTimeoutMs, OptionalLong defaultDeadlineTs) {
        int timeoutMs = defaultTimeoutMs;
        OptionalLong commitDeadlineTs = OptionalLong.empty();
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "upserts" -> readOperations(this::readUpsert);
                case "deletes" -> readOperations(this::readDelete);
                case "patches" -> readOperations(this::readPatch);
                case "timeout_ms" -> timeoutMs = input.readOptionalInteger(1, Limits.MAX_TIMEOUT_MS, defaultTimeoutMs);
                case "commit_deadline_ts" -> commitDeadlineTs = input.readOptionalLong(0, JsonInput.MAX_TIMESTAMP);
                default -> throw input.refuseField("upserts, deletes, patches, timeout_ms or commit_deadline_ts");
            }
        }
        OptionalLong earliestDeadlineTs = LongStream.concat(commitDeadlineTs.stream(), defaultDeadlineTs.stream())
                .min();
        return new WriteRequest(operations, timeoutMs, earliestDeadlineTs);
    }

    private void readOperations(Supplier<Operation.Builder> operationReader) {
        if (input.isNull()) {
            return;
        }
        input.requireArray();
        while (input.advanceElement()) {
            if (operations.size() == Limits.MAX_OPERATION_COUNT) {
                throw JsonInput.createFailure("'upserts', 'deletes' and 'patches' have more than the limit of "
                        + Limits.MAX_OPERATION_COUNT + " operations; split the write");
            }
            operations.add(operationReader.get());
        }
    }

    private Operation.Builder readUpsert() {
        input.requireObject();
        Operation.Builder operation = Operation.newBuilder();
        boolean hasText = false;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "id" -> operation.setId(readDistinctId());
                case "text", "texts" -> {
                    if (input.isNull()) {
                        continue;
                    }
                    if (hasText) {
                        throw input.refuseValue("cannot be combined with '" + (name.equals("text") ? "texts" : "text")
                                + "'; send 'texts' if the collection has text_fields, and otherwise 'text'");
                    }
                    operation.setText(name.equals("text") ? input.readUtf8(Limits.MAX_TEXT_BYTES) : readTexts());
                    hasText = true;
                }
                case "attributes" -> operation.setAttributes(input.isNull() ? ByteString.EMPTY : readAttributes(false));
                case "version" -> readVersion(operation);
                case "vector" -> operation.setVector(readVector());
                default -> throw input.refuseField("id, text, texts, attributes, version or vector");
            }
        }
        requireId(operation);
        if (!hasText) {
            throw input.refuseValue("lacks 'text'; an upsert replaces the whole document, so pass \"\" for no text,"
                    + " or 'texts' if the collection has text_fields");
        }
        return operation;
    }

    /** Returns stored text whose fields have no numbers or weights yet. A null is an absent field. */
    private ByteString readTexts() {
        input.requireObject();
        List<Texts.Entry> fields = new ArrayList<>();
        int totalBytes = 0;
        int fieldCount = 0;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            if (++fieldCount > Limits.MAX_TEXT_FIELD_COUNT) {
                throw input.refuseValue(
                        "exceeds the limit of " + Limits.MAX_TEXT_FIELD_COUNT + " text fields; remove some");
            }
            if (input.isNull()) {
                continue;
            }
            ByteString text = input.readUtf8(Limits.MAX_TEXT_BYTES);
            totalBytes += text.size();
            if (totalBytes > Limits.MAX_TEXT_BYTES) {
                throw input.refuseValue("brings the document's texts to " + totalBytes + " bytes, but the limit is "
                        + Limits.MAX_TEXT_BYTES + "; shorten them");
            }
            fields.add(Texts.Entry.newBuilder().setName(name).setText(text).build());
        }
        return TextFields.encodeFields(fields);
    }

    private Operation.Builder readDelete() {
        Operation.Builder operation = Operation.newBuilder().setIsDelete(true);
        if (input.getToken() == JsonToken.VALUE_STRING) {
            return operation.setId(readDistinctId());
        }
        if (input.getToken() != JsonToken.START_OBJECT) {
            throw input.refuseType("a string, or an object with id and version or if_commit_ts");
        }
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "id" -> operation.setId(readDistinctId());
                case "version" -> readVersion(operation);
                case "if_commit_ts" -> readCondition(operation);
                default -> throw input.refuseField("id, version or if_commit_ts");
            }
        }
        requireId(operation);
        if (operation.hasVersion() && operation.hasIfCommitTs()) {
            throw input.refuseValue("has both 'version' and 'if_commit_ts'; pass only one");
        }
        return operation;
    }

    private Operation.Builder readPatch() {
        input.requireObject();
        Operation.Builder operation = Operation.newBuilder();
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "id" -> operation.setId(readDistinctId());
                case "attributes" -> operation.setIsPatch(true).setAttributes(readAttributes(true));
                case "vector" -> operation.setVector(readVector());
                case "if_commit_ts" -> readCondition(operation);
                default ->
                    throw input.refuseField(
                            "id, attributes, vector or if_commit_ts; use an upsert to change anything else");
            }
        }
        requireId(operation);
        if (!operation.getIsPatch() && operation.getVector().isEmpty()) {
            throw input.refuseValue(
                    "lacks 'attributes' or 'vector'; name the attributes to set, with null for those to remove");
        }
        return operation.setIsPatch(true);
    }

    private void requireId(Operation.Builder operation) {
        if (operation.getId().isEmpty()) {
            throw input.refuseValue("lacks 'id'; every document needs one");
        }
    }

    private void readVersion(Operation.Builder operation) {
        input.readOptionalLong(0, Long.MAX_VALUE).ifPresent(operation::setVersion);
    }

    /** A null is refused: a client that has lost the timestamp must not get an unconditional operation. */
    private void readCondition(Operation.Builder operation) {
        operation.setIfCommitTs(input.readInteger(0, JsonInput.MAX_TIMESTAMP));
    }

    private ByteString readVector() {
        ByteString vector = input.readOptionalVector();
        componentCount += vector.size() / Float.BYTES;
        if (componentCount > MAX_COMPONENT_COUNT) {
            throw input.refuseValue(
                    "exceeds the limit of " + MAX_COMPONENT_COUNT + " vector components in a write; split the write");
        }
        return vector;
    }

    private ByteString readDistinctId() {
        ByteString id = input.readId();
        if (!ids.add(id)) {
            throw input.refuseValue(
                    "repeats the id " + JsonInput.quoteText(id.toStringUtf8()) + "; an id may appear once in a write");
        }
        return id;
    }

    /** In a patch, a null becomes an entry without a value, which removes the attribute. */
    private ByteString readAttributes(boolean isPatch) {
        input.requireObject();
        Attributes.Builder attributes = Attributes.newBuilder();
        documentElementCount = 0;
        int attributeCount = 0;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            if (++attributeCount > Limits.MAX_ATTRIBUTE_COUNT) {
                throw input.refuseValue("exceeds the limit of " + Limits.MAX_ATTRIBUTE_COUNT
                        + " attributes in a document; remove some");
            }
            input.measureUtf8(name);
            if (!input.isNull()) {
                attributes.addEntries(Attribute.newBuilder().setName(name).setValue(readAttributeValue()));
            } else if (isPatch) {
                attributes.addEntries(Attribute.newBuilder().setName(name));
            }
        }
        return attributes.build().toByteString();
    }

    private Value readAttributeValue() {
        if (input.getToken() != JsonToken.START_ARRAY) {
            return FilterParser.readScalar(
                    input, "a string, a number, a boolean, an array of strings or of integers, or null");
        }
        StringList.Builder strings = StringList.newBuilder();
        IntegerList.Builder integers = IntegerList.newBuilder();
        while (input.advanceElement()) {
            if (++documentElementCount > Limits.MAX_ARRAY_ELEMENT_COUNT) {
                throw input.refuseValue("exceeds the limit of " + Limits.MAX_ARRAY_ELEMENT_COUNT
                        + " array elements in a document; remove some");
            }
            // The first element decides the type of the array.
            if (integers.getValuesCount() > 0
                    || (strings.getValuesCount() == 0 && input.getToken().isNumeric())) {
                integers.addValues(input.readInteger(Long.MIN_VALUE, Long.MAX_VALUE));
            } else {
                strings.addValues(input.readString());
            }
        }
        return integers.getValuesCount() > 0
                ? Value.newBuilder().setIntegerList(integers).build()
                : Value.newBuilder().setStringList(strings).build();
    }
}
