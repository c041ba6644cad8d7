package io.tidemark.broker.api.admin;

import io.helidon.http.Method;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.proto.AcceptLoss;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Command;
import io.tidemark.broker.catalog.Futures;
import io.tidemark.broker.http.Exchange;
import io.tidemark.broker.http.JsonRoute;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.status.DamageWriter;
import java.util.List;
import java.util.Set;

/** The handlers that list lost segments and accept their loss. */
record LossRoutes(ControllerClient controller) {
    List<JsonRoute> listRoutes() {
        return List.of(
                new JsonRoute(Method.GET, "/v1/admin/losses", "list_losses", this::listLosses),
                new JsonRoute(Method.POST, "/v1/admin/accept-loss", "accept_loss", this::acceptLoss));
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

    private JsonBody acceptLoss(Exchange exchange) {
        LossRequest request = LossRequest.parseRequest(exchange.readBody());
        Set<String> repairableNames = DamagedSegment.listRepairableNames(getStatus(exchange));
        Set<String> requestedNames = Set.copyOf(request.segmentNames());
        ClusterView view = controller.getView();
        for (DamagedSegment segment : DamagedSegment.listSegments(view)) {
            String name = segment.info().getName();
            if (!requestedNames.contains(name)) {
                continue;
            }
            if (repairableNames.contains(name)) {
                throw new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        "A node is repairing segment '" + name + "' from its cache; wait, then list the losses again");
            }
            if (request.keepsOlderDocuments() == null
                    && !segment.listUnresolvedSegments(view.getManifest(segment.partition()))
                            .isEmpty()) {
                throw new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        "'older_documents' is required, because it is unknown which documents segment '" + name
                                + "' deleted or replaced; pass delete to remove every candidate, or keep to let them reappear");
            }
        }
        Command command = Command.newBuilder()
                .setAcceptLoss(AcceptLoss.newBuilder()
                        .addAllSegmentNames(request.segmentNames())
                        .setRejectsConflictingChoice(request.keepsOlderDocuments() != null)
                        .setKeepsOlderDocuments(Boolean.TRUE.equals(request.keepsOlderDocuments())))
                .build();
        Futures.awaitController(controller.submitCommand(command), exchange.createDefaultDeadline());
        return json -> json.writeNumberProperty("segment_count", requestedNames.size());
    }

    private ClusterStatus getStatus(Exchange exchange) {
        return Futures.awaitController(controller.getStatus(), exchange.createDefaultDeadline());
    }
}
