package io.tidemark.broker.api.admin;

import io.tidemark.api.Limits;
import io.tidemark.broker.http.Exchange;
import io.tidemark.broker.http.JsonRoute;
import io.tidemark.broker.http.Method;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.JsonInput;
import io.tidemark.broker.write.ReindexStep;
import io.tidemark.query.Deadline;
import java.util.List;

/** The handler that {@code tidemark reindex} calls after its bulk load, until the copy is published. */
public record ReindexRoutes(ReindexStep.Services services) {
    private record Request(String copyName, ReindexStep.Position position) {}

    public List<JsonRoute> listRoutes() {
        return List.of(new JsonRoute(Method.POST, "/v1/admin/reindex", "advance_reindex", this::advanceReindex));
    }

    private JsonBody advanceReindex(Exchange exchange) {
        Request request = JsonInput.parseBody(exchange.readBody(), ReindexRoutes::readRequest);
        Deadline deadline = new Deadline(System.nanoTime(), Limits.MAX_TIMEOUT_MS);
        ReindexStep.Result result = new ReindexStep(
                        services, request.copyName(), request.position(), deadline, exchange.memory())
                .runStep();
        return json -> {
            json.writeNumberProperty("through_ts", result.position().throughTs());
            json.writeNumberProperty("operation_count", result.position().operationCount());
            json.writeNumberProperty("round_ms", result.roundDuration().toMillis());
            json.writeBooleanProperty("reached_end", result.hasReachedEnd());
            json.writeNumberProperty("latest_ts", result.latestTs());
            json.writeBooleanProperty("held_writes", result.hasHeldWrites());
            json.writeNumberProperty("published_ts", result.publishedTs());
        };
    }

    private static Request readRequest(JsonInput input) {
        String copyName = null;
        long afterTs = 0;
        int operationCount = 0;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "copy" -> copyName = Exchange.checkHiddenOrVisibleName(input.readString());
                case "after_ts" -> afterTs = input.readInteger(1, JsonInput.MAX_TIMESTAMP);
                case "operation_count" -> operationCount = input.readOptionalInteger(0, Integer.MAX_VALUE, 0);
                default -> throw input.refuseField("copy, after_ts or operation_count");
            }
        }
        if (copyName == null || afterTs == 0) {
            throw JsonInput.createFailure("'copy' and 'after_ts' are required; use `tidemark reindex`");
        }
        return new Request(copyName, new ReindexStep.Position(afterTs, operationCount));
    }
}
