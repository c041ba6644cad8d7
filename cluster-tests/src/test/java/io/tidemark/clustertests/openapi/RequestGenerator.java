package io.tidemark.clustertests.openapi;

import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Generates request bodies from their schemas, with boundary values and an occasional value of the wrong type. */
record RequestGenerator(SpecifiedApi api, Random random) {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final List<String> WORDS =
            List.of("a", "b", "n", "runs", " ", " ", " -", "\"", "“", "東京", "é", "😀", "\0", "\u0301", "ﷺ");
    private static final List<String> FIELDS = List.of("text", "attributes", "attributes.a", "vector");
    private static final List<Double> NUMBERS = List.of(0.0, -0.0, 1.0, 0.25, -3.0, 1e-45, 3.4e38, 1e-300, 1000.0);
    private static final List<String> WRONG_VALUES = List.of("null", "{}", "[]", "\"\"", "-1", "1.5", "true", "1e99");
    private static final int MAX_DEPTH = 12;

    JsonNode generateValue(JsonNode reference, int depth) {
        JsonNode schema = api.resolveReference(reference);
        if (depth > MAX_DEPTH || (depth > 0 && random.nextInt(100) == 0)) {
            return SpecifiedApi.JSON.readTree(pickElement(WRONG_VALUES));
        }
        JsonNode alternatives = schema.get(schema.has("oneOf") ? "oneOf" : "anyOf");
        if (alternatives != null) {
            return generateValue(alternatives.get(random.nextInt(alternatives.size())), depth + 1);
        }
        if (schema.has("enum")) {
            return schema.get("enum").get(random.nextInt(schema.get("enum").size()));
        }
        JsonNode type = schema.get("type");
        return switch ((type.isArray() ? type.get(0) : type).asString()) {
            case "object" -> generateObject(schema, depth);
            case "array" -> generateArray(schema, depth);
            case "string" -> NODES.stringNode(schema.has("pattern") ? pickElement(FIELDS) : generateText());
            case "integer" -> generateInteger(schema);
            case "number" -> NODES.numberNode(pickElement(NUMBERS));
            case "boolean" -> NODES.booleanNode(random.nextInt(4) > 0);
            default -> NODES.nullNode();
        };
    }

    private ObjectNode generateObject(JsonNode schema, int depth) {
        ObjectNode object = NODES.objectNode();
        List<String> required =
                schema.path("required").valueStream().map(JsonNode::asString).toList();
        int sparseness = schema.path("properties").size() > 10 ? 5 : 2;
        schema.path("properties").forEachEntry((name, property) -> {
            // An upsert is valid with only one of text and texts.
            int propertySparseness = name.equals("texts") ? 20 : sparseness;
            if (required.contains(name)
                    || name.equals("query")
                    || name.equals("text")
                    || random.nextInt(propertySparseness) == 0) {
                object.set(name, generateValue(property, depth + 1));
            }
        });
        for (int count = schema.path("additionalProperties").isObject() ? random.nextInt(4) : 0; count > 0; count--) {
            object.set(generateText(), generateValue(schema.get("additionalProperties"), depth + 1));
        }
        return object;
    }

    private ArrayNode generateArray(JsonNode schema, int depth) {
        ArrayNode array = NODES.arrayNode();
        for (int count = random.nextInt(4) > 0 ? 2 : random.nextInt(4); count > 0; count--) {
            array.add(generateValue(schema.get("items"), depth + 1));
        }
        return array;
    }

    private JsonNode generateInteger(JsonNode schema) {
        long minimum = schema.path("minimum").asLong(Long.MIN_VALUE);
        long maximum = schema.path("maximum").asLong(Long.MAX_VALUE);
        return switch (random.nextInt(20)) {
            case 0 -> NODES.numberNode(BigInteger.valueOf(maximum).add(BigInteger.ONE));
            case 1, 2, 3 -> NODES.numberNode(minimum);
            case 4, 5, 6 -> NODES.numberNode(maximum);
            default -> NODES.numberNode(Math.clamp(random.nextInt(20), minimum, maximum));
        };
    }

    private String generateText() {
        return random.ints(random.nextBoolean() ? 1 : random.nextInt(10), 0, WORDS.size())
                .mapToObj(WORDS::get)
                .collect(Collectors.joining());
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
