package io.tidemark.cli.bulk;

import io.tidemark.api.cluster.Release;
import io.tidemark.api.proto.LoadStatus;
import io.tidemark.api.proto.UpdateLoad;
import io.tidemark.client.Json;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.util.Base64;
import java.util.Objects;
import java.util.UUID;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The requests of {@code POST /v1/admin/loads}. */
record LoadClient(TidemarkClient client) {
    LoadStatus startLoad(LoadRequest request, LoadInput input) throws IOException {
        ObjectNode start = Json.MAPPER.valueToTree(request.settings());
        start.put("collection", request.collection())
                .put("origin", request.origin())
                .put("replace", request.replaces() || input.isReindex())
                .put("reindex", input.isReindex())
                .put("input_count", request.workerCount())
                // With an id, a retried request finds the collection of the first.
                .put(
                        "load_id",
                        Objects.requireNonNullElseGet(
                                request.loadId(), () -> UUID.randomUUID().toString()));
        return sendRequest(createRequest().set("start", start));
    }

    LoadStatus updateLoad(UpdateLoad update) throws IOException {
        return sendRequest(createRequest().put("update", Base64.getEncoder().encodeToString(update.toByteArray())));
    }

    private static ObjectNode createRequest() {
        return Json.MAPPER.createObjectNode().put("protocol_version", Release.PROTOCOL_VERSION);
    }

    private LoadStatus sendRequest(JsonNode request) throws IOException {
        return LoadStatus.parseFrom(Base64.getDecoder()
                .decode(client.updateLoad(request).required("status").stringValue()));
    }
}
