package io.tidemark.broker.api.admin;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Command;
import io.tidemark.broker.catalog.Commands;
import io.tidemark.broker.catalog.Futures;
import io.tidemark.broker.http.Exchange;
import io.tidemark.broker.http.JsonRoute;
import io.tidemark.broker.http.Method;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.status.StatusResponse;
import io.tidemark.query.route.ReaderPool;
import java.util.ArrayList;
import java.util.List;

/** The handlers for operators: status, probes, indexing control and topology. */
public record AdminRoutes(
        ControllerClient controller, ReaderPool readers, Runnable readinessCheck, Runnable brokerReadinessCheck) {
    public List<JsonRoute> listRoutes() {
        List<JsonRoute> routes = new ArrayList<>(List.of(
                new JsonRoute(Method.GET, "/healthz", "healthz", exchange -> describeProbe("alive")),
                new JsonRoute(Method.GET, "/readyz", "readyz", List.of("scope"), this::checkReady),
                new JsonRoute(Method.GET, "/v1/status", "status", this::getStatus),
                new JsonRoute(
                        Method.POST,
                        "/v1/admin/indexing",
                        "set_indexing",
                        Exchange.DEADLINE_PARAMETERS,
                        this::setIndexing)));
        routes.addAll(new BackupRoutes(controller).listRoutes());
        routes.addAll(new LoadRoutes(controller).listRoutes());
        routes.addAll(new TopologyRoutes(controller).listRoutes());
        routes.addAll(new PurgeRoutes(controller).listRoutes());
        routes.addAll(new LossRoutes(controller).listRoutes());
        return routes;
    }

    private static JsonBody describeProbe(String status) {
        return json -> json.writeStringProperty("status", status);
    }

    private JsonBody checkReady(Exchange exchange) {
        List<String> scope = exchange.queryParameters().getOrDefault("scope", List.of("cluster"));
        if (scope.equals(List.of("cluster"))) {
            readinessCheck.run();
        } else if (scope.equals(List.of("broker"))) {
            brokerReadinessCheck.run();
        } else {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST, "Parameter 'scope' must be cluster or broker, but is " + scope);
        }
        return describeProbe("ready");
    }

    private JsonBody getStatus(Exchange exchange) {
        ClusterStatus status = Futures.awaitController(controller.getStatus(), exchange.createDefaultDeadline());
        return new StatusResponse(status, controller.getView(), readers);
    }

    private JsonBody setIndexing(Exchange exchange) {
        boolean isPaused = AdminParser.parseIndexingPaused(exchange.readBody());
        Command command = Command.newBuilder().setSetIndexingPaused(isPaused).build();
        Commands.commitCommand(controller, command, exchange.getCommitDeadlineTs(), exchange.createChangeDeadline());
        return json -> json.writeBooleanProperty("paused", isPaused);
    }
}
