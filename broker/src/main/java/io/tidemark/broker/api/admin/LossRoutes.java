package io.tidemark.broker.api.admin;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.broker.catalog.Futures;
import io.tidemark.broker.http.Exchange;
import io.tidemark.broker.http.JsonRoute;
import io.tidemark.broker.http.Method;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.status.DamageWriter;
import java.util.List;

/** The handler that lists lost segments. */
record LossRoutes(ControllerClient controller) {
    List<JsonRoute> listRoutes() {
        return List.of(new JsonRoute(Method.GET, "/v1/admin/losses", "list_losses", this::listLosses));
    }

    private JsonBody listLosses(Exchange exchange) {
        ClusterStatus status = getStatus(exchange);
        ClusterView view = controller.getView();
        return DamageWriter.describeLosses(
                DamagedSegment.listSegments(view).stream()
                        .filter(DamagedSegment::isLost)
                        .toList(),
                view,
                status);
    }

    private ClusterStatus getStatus(Exchange exchange) {
        return Futures.awaitController(controller.getStatus(), exchange.createDefaultDeadline());
    }
}
