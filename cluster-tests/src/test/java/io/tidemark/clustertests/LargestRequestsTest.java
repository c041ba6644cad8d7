package io.tidemark.clustertests;

import static io.tidemark.clustertests.LargestRequests.ATTRIBUTE_PREFIX;
import static io.tidemark.clustertests.LargestRequests.MAX_CONDITION_COUNT;
import static io.tidemark.clustertests.LargestRequests.MAX_SELECTED_FIELD_COUNT;
import static io.tidemark.clustertests.LargestRequests.UNLIMITED_STRING_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import io.tidemark.api.Limits;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Fails for a field of openapi.json that {@link LargestRequests} lacks, or has below its limit. A field's name is that of its schema,
 * the path in that schema, and its type. Its size is a number's value, 1 for true, or a count of bytes, elements or entries.
 */
class LargestRequestsTest {
    private static final JsonMapper MAPPER = JsonMapper.shared();
    private static final String KEY_SUFFIX = ".<key>:string";

    /** Their values come from the cluster, so {@link LimitsTest} adds them. */
    private static final Set<String> ISSUED_PROPERTIES = Set.of("min_ts", "snapshot_ts", "cursor");

    /** The limits of docs/api.md that the schemas do not have. */
    private static final Map<String, Integer> DOCUMENTED_LIMITS = Map.ofEntries(
            entry("Attributes:object", Limits.MAX_ATTRIBUTE_COUNT),
            entry("Attributes" + KEY_SUFFIX, Limits.MAX_ATTRIBUTE_NAME_BYTES),
            entry("Attributes.*:array", Limits.MAX_ARRAY_ELEMENT_COUNT),
            entry("Attributes.*[]:string", UNLIMITED_STRING_BYTES),
            entry("Boost.field:string", Limits.MAX_ATTRIBUTE_NAME_BYTES),
            entry("Bound:string", UNLIMITED_STRING_BYTES),
            entry("Facet.field:string", Limits.MAX_ATTRIBUTE_NAME_BYTES),
            entry("Filter.and:array", MAX_CONDITION_COUNT - 1),
            entry("Filter.field:string", Limits.MAX_ATTRIBUTE_NAME_BYTES),
            entry("Filter.in:array", Limits.MAX_FILTER_VALUE_COUNT),
            entry("Filter.or:array", MAX_CONDITION_COUNT - 1),
            entry("GetRequest.fields:array", MAX_SELECTED_FIELD_COUNT),
            entry("GetRequest.fields[]:string", ATTRIBUTE_PREFIX.length() + Limits.MAX_ATTRIBUTE_NAME_BYTES),
            entry("GetRequest.ids:array", Limits.MAX_OPERATION_COUNT),
            entry("Scalar:string", UNLIMITED_STRING_BYTES),
            entry("SearchRequest.collapse:string", Limits.MAX_ATTRIBUTE_NAME_BYTES),
            entry("SearchRequest.facets:array", LargestRequests.MAX_FACET_COUNT),
            entry("SearchRequest.facets[]:string", Limits.MAX_ATTRIBUTE_NAME_BYTES),
            entry("SearchRequest.fields:array", MAX_SELECTED_FIELD_COUNT),
            entry("SearchRequest.fields[]:string", ATTRIBUTE_PREFIX.length() + Limits.MAX_ATTRIBUTE_NAME_BYTES),
            entry("SearchRequest.query:string", Limits.MAX_QUERY_BYTES),
            entry("SearchRequest.search_fields:array", Limits.MAX_TEXT_FIELD_COUNT),
            entry("SearchRequest.search_fields[]:string", Limits.MAX_TEXT_FIELD_NAME_BYTES),
            entry("SearchRequest.synonyms[][]:string", LargestRequests.MAX_SYNONYM_BYTES),
            entry("Sort.field:string", Limits.MAX_ATTRIBUTE_NAME_BYTES),
            entry("Texts" + KEY_SUFFIX, Limits.MAX_TEXT_FIELD_NAME_BYTES),
            entry("Texts.*:string", Limits.MAX_TEXT_BYTES),
            entry("Upsert.text:string", Limits.MAX_TEXT_BYTES),
            entry("WriteRequest.deletes:array", Limits.MAX_OPERATION_COUNT),
            entry("WriteRequest.patches:array", Limits.MAX_OPERATION_COUNT),
            entry("WriteRequest.upserts:array", Limits.MAX_OPERATION_COUNT));

    private final JsonNode document;
    private final Set<String> visitedReferences = new HashSet<>();

    /** Null if no limit is known, and {@link Long#MIN_VALUE} if any value suffices. */
    private final Map<String, @Nullable Long> limits = new TreeMap<>();

    private final Map<String, Long> sentSizes = new HashMap<>();

    LargestRequestsTest() throws IOException {
        document = MAPPER.readTree(Resources.toString(Resources.getResource("io/tidemark/broker/openapi.json"), UTF_8));
    }

    @Test
    void everyFieldIsSentAtItsLimit() {
        assertThat(listUncoveredFields()).isEmpty();
        assertThat(limits).containsKeys(DOCUMENTED_LIMITS.keySet().toArray(String[]::new));
    }

    @Test
    void newOptionAndRaisedLimitAreReported() {
        ObjectNode properties = document.withObject("/components/schemas/SearchRequest/properties");
        properties.putObject("post_filter").put("$ref", "#/components/schemas/Filter");
        properties.putObject("language").put("type", "string");
        properties.withObject("/boosts").put("maxItems", 17);

        assertThat(listUncoveredFields())
                .containsExactly(
                        "SearchRequest.boosts:array is sent with 16 of 17",
                        "SearchRequest.language is not sent",
                        "SearchRequest.language:string has no known limit",
                        "SearchRequest.post_filter is not sent");
    }

    private List<String> listUncoveredFields() {
        Map<String, JsonNode> schemas = new HashMap<>();
        for (JsonNode operation : document.get("paths").findParents("operationId")) {
            String operationId = operation.get("operationId").asString();
            JsonNode schema = operation.at("/requestBody/content/application~1json/schema");
            if (!schema.isMissingNode()
                    && (operation.at("/tags/0").asString().equals("documents")
                            || operationId.equals("create_collection"))) {
                schemas.put(operationId, schema);
                addLimits(operationId, schema);
            }
        }
        for (LargestRequests.Request request :
                Iterables.concat(LargestRequests.listOptionRequests(), LargestRequests.listDocumentRequests())) {
            addSizes(request.operationId(), schemas.get(request.operationId()), MAPPER.valueToTree(request.body()));
        }
        return limits.entrySet().stream()
                .flatMap(field -> Stream.ofNullable(describeGap(field.getKey(), field.getValue())))
                .toList();
    }

    private @Nullable String describeGap(String name, @Nullable Long limit) {
        Long size = sentSizes.get(name);
        if (limit == null) {
            return name + " has no known limit";
        }
        if (size == null) {
            return name + " is not sent";
        }
        return size < limit ? name + " is sent with " + size + " of " + limit : null;
    }

    private void addLimits(String name, JsonNode schema) {
        if (schema.has("$ref")) {
            if (visitedReferences.add(schema.get("$ref").asString())) {
                addLimits(getReferencedName(schema), resolveReference(schema));
            }
            return;
        }
        listAlternatives(schema).forEach(alternative -> addLimits(name, alternative));
        String type = getType(schema);
        if (type.isEmpty() || type.equals("null")) {
            return;
        }
        limits.put(name + ":" + type, findLimit(name + ":" + type, type, schema));
        schema.path("properties").forEachEntry((property, propertySchema) -> {
            if (!ISSUED_PROPERTIES.contains(property)) {
                limits.put(name + "." + property, Long.MIN_VALUE);
                addLimits(name + "." + property, propertySchema);
            }
        });
        if (schema.path("additionalProperties").isObject()) {
            limits.put(name + KEY_SUFFIX, findLimit(name + KEY_SUFFIX, "string", schema.path("propertyNames")));
            addLimits(name + ".*", schema.get("additionalProperties"));
        }
        if (schema.has("items")) {
            addLimits(name + "[]", schema.get("items"));
        }
    }

    private static @Nullable Long findLimit(String name, String type, JsonNode schema) {
        for (String keyword : List.of("maximum", "maxLength", "maxItems", "maxProperties")) {
            if (schema.has(keyword)) {
                return schema.get(keyword).asLong();
            }
        }
        if (type.equals("boolean")) {
            return 1L;
        }
        if (type.equals("integer") || type.equals("number") || schema.has("enum") || schema.has("properties")) {
            return Long.MIN_VALUE;
        }
        Integer documented = DOCUMENTED_LIMITS.get(name);
        return documented == null ? null : documented.longValue();
    }

    private void addSizes(String name, JsonNode schema, JsonNode value) {
        if (schema.has("$ref")) {
            addSizes(getReferencedName(schema), resolveReference(schema), value);
            return;
        }
        listAlternatives(schema).forEach(alternative -> addSizes(name, alternative, value));
        String type = getType(schema);
        Long size = switch (type) {
            case "string" -> value.isString() ? countBytes(value.asString()) : null;
            case "integer" -> value.isIntegralNumber() ? value.asLong() : null;
            case "number" -> value.isNumber() ? (long) value.asDouble() : null;
            case "boolean" -> value.isBoolean() ? (long) Boolean.compare(value.asBoolean(), false) : null;
            case "array" -> value.isArray() ? (long) value.size() : null;
            case "object" -> value.isObject() ? (long) value.size() : null;
            default -> null;
        };
        if (size == null) {
            return;
        }
        sentSizes.merge(name + ":" + type, size, Math::max);
        if (value.isArray()) {
            value.forEach(element -> addSizes(name + "[]", schema.get("items"), element));
        }
        value.forEachEntry((property, propertyValue) -> {
            if (schema.path("properties").has(property)) {
                sentSizes.put(name + "." + property, 0L);
                addSizes(name + "." + property, schema.get("properties").get(property), propertyValue);
            } else if (schema.path("additionalProperties").isObject()) {
                sentSizes.merge(name + KEY_SUFFIX, countBytes(property), Math::max);
                addSizes(name + ".*", schema.get("additionalProperties"), propertyValue);
            }
        });
    }

    private static long countBytes(String text) {
        return text.getBytes(UTF_8).length;
    }

    private static Stream<JsonNode> listAlternatives(JsonNode schema) {
        return Stream.of("oneOf", "anyOf", "allOf").map(schema::path).flatMap(JsonNode::valueStream);
    }

    /** Of several types, the others are null. */
    private static String getType(JsonNode schema) {
        JsonNode type = schema.path("type");
        return (type.isArray() ? type.get(0) : type).asString("");
    }

    private static String getReferencedName(JsonNode schema) {
        return schema.get("$ref").asString().replace("#/components/schemas/", "");
    }

    private JsonNode resolveReference(JsonNode schema) {
        return document.at(schema.get("$ref").asString().substring(1));
    }
}
