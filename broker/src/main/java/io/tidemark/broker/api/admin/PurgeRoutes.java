package io.tidemark.broker.api.admin;

import com.google.common.primitives.Longs;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.ErasureStatus;
import io.tidemark.broker.catalog.Commands;
import io.tidemark.broker.catalog.Futures;
import io.tidemark.broker.http.Exchange;
import io.tidemark.broker.http.JsonRoute;
import io.tidemark.broker.http.Method;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.Responses;
import java.util.List;

/** The handlers under {@code /v1/admin/purges}. The controller holds each purge, so any broker can report on it. */
record PurgeRoutes(ControllerClient controller) {
    List<JsonRoute> listRoutes() {
        return List.of(
                new JsonRoute(Method.POST, "/v1/admin/purges", "start_purge", this::startPurge),
                new JsonRoute(Method.GET, "/v1/admin/purges/*", "get_purge", this::getPurge));
    }

    private JsonBody startPurge(Exchange exchange) {
        String name = Exchange.checkCollectionName(AdminParser.parsePurge(exchange.readBody()));
        Command command = Command.newBuilder().setStartPurge(name).build();
        CommandResult result = Commands.commitCommand(
                controller, command, exchange.getCommitDeadlineTs(), exchange.createChangeDeadline());
        return json -> {
            json.writeNumberProperty("purge_ts", result.getTs());
            json.writeBooleanProperty("collection_known", result.hasCollection());
        };
    }

    private JsonBody getPurge(Exchange exchange) {
        Long purgeTs = Longs.tryParse(exchange.pathParameter());
        if (purgeTs == null) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "The path must end with the purge_ts that POST /v1/admin/purges returned");
        }
        ErasureStatus purge = Futures.awaitController(controller.getPurge(purgeTs), exchange.createDefaultDeadline());
        return json -> {
            json.writeNumberProperty("purge_ts", purge.getTs());
            json.writeBooleanProperty("complete", purge.getBlockersCount() == 0);
            Responses.writeBlockers(json, "blockers", purge);
        };
    }
}
