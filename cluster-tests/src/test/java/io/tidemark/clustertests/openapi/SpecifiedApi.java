package io.tidemark.clustertests.openapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.Error;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import io.tidemark.clustertests.TestClients;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Calls a broker by the operation ids of its OpenAPI document, and validates each response against that document. */
final class SpecifiedApi implements AutoCloseable {
    static final JsonMapper JSON = new JsonMapper();
    private static final String DOCUMENT_URI = "urn:tidemark:openapi";
    private static final String JSON_SCHEMA_POINTER = "/content/application~1json/schema";

    /** {@code pointer} locates the operation in the document. */
    record Operation(String method, String path, String pointer) {
        String getRequestPointer() {
            return pointer + "/requestBody" + JSON_SCHEMA_POINTER;
        }
    }

    final JsonNode document;
    final Map<String, Operation> operations = new LinkedHashMap<>();

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final URI broker;
    private final SchemaRegistry registry;

    SpecifiedApi(URI broker) {
        this.broker = broker;
        this.document = JSON.readTree(sendRequest("GET", "/openapi.json", "").body());
        document.get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (operation.has("operationId")) {
                        String pointer = "/paths/" + path.replace("/", "~1") + "/" + method;
                        operations.put(
                                operation.get("operationId").asString(),
                                new Operation(method.toUpperCase(Locale.ROOT), path, pointer));
                    }
                }));
        // The served document allows new response fields. This copy does not, so an undocumented one fails.
        JsonNode closed = document.deepCopy();
        closeObjects(closed);
        this.registry = SchemaRegistry.withDialect(
                Dialects.getOpenApi31(), builder -> builder.schemas(Map.of(DOCUMENT_URI, closed.toString())));
    }

    /** {@code argument} is the path parameter, if the path has one, and then any query string. */
    HttpResponse<String> callOperation(String operationId, String argument, String body) {
        Operation operation = operations.get(operationId);
        int queryStart = argument.contains("?") ? argument.indexOf('?') : argument.length();
        String path = operation.path().replaceAll("\\{.*}", argument.substring(0, queryStart));
        HttpResponse<String> response = sendRequest(operation.method(), path + argument.substring(queryStart), body);
        String pointer =
                response.statusCode() == 200 ? operation.pointer() + "/responses/200" : "/components/responses/Error";
        String contentType =
                response.headers().firstValue("Content-Type").orElseThrow().replaceAll(";.*", "");
        assertThat(document.at(pointer + "/content").propertyNames()).contains(contentType);
        if (contentType.equals("application/json")) {
            assertThat(listErrors(pointer + JSON_SCHEMA_POINTER, JSON.readTree(response.body())))
                    .as("%s %s -> %s", operationId, body, response.body())
                    .isEmpty();
        }
        return response;
    }

    List<Error> listErrors(String schemaPointer, JsonNode value) {
        String fragment = schemaPointer.replace("{", "%7B").replace("}", "%7D");
        return registry.getSchema(SchemaLocation.of(DOCUMENT_URI + "#" + fragment))
                .validate(value);
    }

    JsonNode resolveReference(JsonNode schema) {
        return schema.has("$ref") ? document.at(schema.get("$ref").asString().substring(1)) : schema;
    }

    @Override
    public void close() {
        client.close();
    }

    private HttpResponse<String> sendRequest(String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(broker.resolve(path))
                .timeout(Duration.ofSeconds(60))
                .method(method, BodyPublishers.ofString(body))
                .build();
        return TestClients.sendRequest(client, request);
    }

    private static void closeObjects(JsonNode node) {
        node.forEach(SpecifiedApi::closeObjects);
        if (node instanceof ObjectNode schema && schema.has("properties")) {
            schema.put("additionalProperties", false);
        }
    }
}
