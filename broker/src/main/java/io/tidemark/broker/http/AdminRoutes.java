package io.tidemark.broker.http;

import io.helidon.http.Method;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Command;
import io.tidemark.broker.catalog.Futures;
import io.tidemark.broker.catalog.PinService;
import io.tidemark.broker.fanout.ReaderPool;
import io.tidemark.broker.json.AdminParser;
import io.tidemark.broker.json.AdminParser.PinRequest;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.Responses;
import io.tidemark.broker.json.StatusResponse;
import io.tidemark.broker.snapshot.SnapshotSelector;
import java.util.List;

/** The handlers for operators: status, probes, indexing control and pins. */
public record AdminRoutes(ControllerClient controller, ReaderPool readers, SnapshotSelector selector, PinService pins) {
    public List<Route> listRoutes() {
        return List.of(
                new Route(Method.GET, "/healthz", "healthz", exchange -> describeProbe("alive")),
                new Route(Method.GET, "/readyz", "readyz", exchange -> checkReady()),
                new Route(Method.GET, "/v1/status", "status", this::getStatus),
                new Route(Method.POST, "/v1/admin/indexing", "set_indexing", this::setIndexing),
                new Route(Method.GET, "/v1/pins", "list_pins", this::listPins),
                new Route(Method.POST, "/v1/pins", "create_pin", this::createPin),
                new Route(Method.PUT, "/v1/pins/*", "renew_pin", this::renewPin),
                new Route(Method.DELETE, "/v1/pins/*", "release_pin", this::releasePin));
    }

    private static JsonBody describeProbe(String status) {
        return json -> json.writeStringProperty("status", status);
    }

    private JsonBody checkReady() {
        selector.checkReady();
        return describeProbe("ready");
    }

    private JsonBody getStatus(Exchange exchange) {
        ClusterStatus status = Futures.awaitController(controller.getStatus(), exchange.createDefaultDeadline());
        return new StatusResponse(status, controller.getView(), readers);
    }

    private JsonBody setIndexing(Exchange exchange) {
        boolean isPaused = AdminParser.parseIndexingPaused(exchange.readBody());
        Command command = Command.newBuilder().setSetIndexingPaused(isPaused).build();
        Futures.awaitController(controller.submitCommand(command), exchange.createDefaultDeadline());
        return json -> json.writeBooleanProperty("paused", isPaused);
    }

    private JsonBody listPins(Exchange exchange) {
        return Responses.describePins(pins.listPins(exchange.createDefaultDeadline()));
    }

    private JsonBody createPin(Exchange exchange) {
        PinRequest request = AdminParser.parsePin(exchange.readBody());
        return Responses.describePin(
                pins.createPin(request.snapshotTs(), request.ttlMs(), exchange.createDefaultDeadline()));
    }

    private JsonBody renewPin(Exchange exchange) {
        long ttlMs = AdminParser.parsePinRenewal(exchange.readBody());
        return Responses.describePin(pins.renewPin(exchange.pathParameter(), ttlMs, exchange.createDefaultDeadline()));
    }

    private JsonBody releasePin(Exchange exchange) {
        pins.releasePin(exchange.pathParameter(), exchange.createDefaultDeadline());
        return json -> json.writeStringProperty("pin_id", exchange.pathParameter());
    }
}
