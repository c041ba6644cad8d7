package io.tidemark.broker.warmup;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.Value;
import io.tidemark.broker.json.DocumentWriter;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.Responses;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import tools.jackson.core.JsonGenerator;

/**
 * Derives request bodies from a stored document, so that a warm-up meets the collection's own term frequencies and
 * attribute types. The JIT discards compiled code at each branch that it has not seen, so the bodies vary in shape.
 */
public final class SampleRequests {
    private static final Splitter WORD_SPLITTER =
            Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();
    private static final int TIMEOUT_MS = 10_000;
    private static final int LIMIT = 10;
    private static final int MAX_TEXT_BYTES = 1024;
    private static final int MAX_SHORT_QUERY_WORD_COUNT = 8;
    // One of this many searches has the feature.
    private static final int LONG_QUERY_INTERVAL = 16;
    private static final int FILTER_INTERVAL = 2;
    private static final int COMPOUND_FILTER_INTERVAL = 4;

    private SampleRequests() {}

    /** Returns a hybrid search. The same {@code seed} gives the same search, as a cursor requires. */
    public static byte[] createSearch(StoredDocument document, long seed, JsonBody extraFields) {
        RandomGenerator random = new SplittableRandom(seed);
        List<Attribute> attributes = DocumentWriter.parseAttributes(document.getAttributes()).getEntriesList().stream()
                .filter(attribute -> hasOperand(attribute.getValue()))
                .toList();
        return encodeBody(json -> {
            json.writeStringProperty("query", selectWords(document, random));
            DocumentWriter.writeVector(json, "vector", document.getVector());
            if (random.nextBoolean()) {
                json.writeObjectPropertyStart("weights");
                json.writeNumberProperty("vector", 1.0);
                json.writeEndObject();
            }
            if (!attributes.isEmpty() && random.nextInt(FILTER_INTERVAL) == 0) {
                json.writeName("filter");
                writeFilter(json, attributes, random);
            }
            json.writeNumberProperty("timeout_ms", TIMEOUT_MS);
            if (random.nextBoolean()) {
                json.writeStringProperty("mode", "hybrid");
                json.writeNumberProperty("limit", LIMIT);
            }
            extraFields.writeFields(json);
        });
    }

    /** Returns a write that upserts {@code document}. */
    public static byte[] createWrite(StoredDocument document) {
        Operation upsert = Operation.newBuilder()
                .setId(document.getId())
                .setText(document.getText())
                .setAttributes(document.getAttributes())
                .setVector(document.getVector())
                .build();
        return encodeBody(json -> Responses.writeObjects(
                json, "upserts", List.of(upsert), operation -> DocumentWriter.writeOperation(json, operation)));
    }

    private static String selectWords(StoredDocument document, RandomGenerator random) {
        ByteString utf8 = TextFields.joinFields(document.getText());
        String text = utf8.substring(0, Math.min(MAX_TEXT_BYTES, utf8.size())).toStringUtf8();
        List<String> words = WORD_SPLITTER.splitToList(text);
        if (words.isEmpty() || random.nextInt(LONG_QUERY_INTERVAL) == 0) {
            return text;
        }
        int start = random.nextInt(words.size());
        int end = Math.min(words.size(), start + 1 + random.nextInt(MAX_SHORT_QUERY_WORD_COUNT));
        return String.join(" ", words.subList(start, end));
    }

    private static boolean hasOperand(Value value) {
        return value.hasStringList()
                ? value.getStringList().getValuesCount() > 0
                : value.getKindCase() != Value.KindCase.KIND_NOT_SET;
    }

    private static void writeFilter(JsonGenerator json, List<Attribute> attributes, RandomGenerator random) {
        if (random.nextInt(COMPOUND_FILTER_INTERVAL) != 0) {
            writeCondition(json, attributes, random);
            return;
        }
        json.writeStartObject();
        if (random.nextBoolean()) {
            json.writeName("not");
            writeCondition(json, attributes, random);
        } else {
            json.writeArrayPropertyStart(random.nextBoolean() ? "and" : "or");
            writeCondition(json, attributes, random);
            writeCondition(json, attributes, random);
            json.writeEndArray();
        }
        json.writeEndObject();
    }

    private static void writeCondition(JsonGenerator json, List<Attribute> attributes, RandomGenerator random) {
        Attribute attribute = attributes.get(random.nextInt(attributes.size()));
        Value value = attribute.getValue();
        json.writeStartObject();
        json.writeStringProperty("field", attribute.getName());
        if (value.hasIntegerValue() && random.nextBoolean()) {
            json.writeName(random.nextBoolean() ? "gte" : "lt");
        } else {
            json.writeName(value.hasStringList() ? "in" : "eq");
        }
        DocumentWriter.writeValue(json, value);
        json.writeEndObject();
    }

    private static byte[] encodeBody(JsonBody body) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        body.writeObject(output);
        return output.toByteArray();
    }
}
