package io.tidemark.broker.api.admin;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.api.admin.AdminParser.PinRequest;
import io.tidemark.broker.catalog.PinService;
import io.tidemark.broker.http.Authenticator;
import io.tidemark.broker.http.Exchange;
import io.tidemark.broker.http.JsonRoute;
import io.tidemark.broker.http.Method;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.Responses;
import io.tidemark.security.Access;
import io.tidemark.security.ApiKey;
import java.util.List;

/** The handlers under {@code /v1/pins}. A pin's id ends with the id of the API key that created it. */
public record PinRoutes(PinService pins) {
    public List<JsonRoute> listRoutes() {
        return List.of(
                new JsonRoute(Method.GET, "/v1/pins", "list_pins", this::listPins),
                new JsonRoute(Method.POST, "/v1/pins", "create_pin", this::createPin),
                new JsonRoute(Method.PUT, "/v1/pins/*", "renew_pin", Exchange.DEADLINE_PARAMETERS, this::renewPin),
                new JsonRoute(
                        Method.DELETE, "/v1/pins/*", "release_pin", Exchange.DEADLINE_PARAMETERS, this::releasePin));
    }

    private JsonBody listPins(Exchange exchange) {
        ApiKey key = exchange.key();
        return Responses.describePins(pins.listPins(exchange.createDefaultDeadline()).stream()
                .filter(pin -> key.coversAllCollections() || pin.getPinId().endsWith(getOwnerSuffix(key)))
                .toList());
    }

    private JsonBody createPin(Exchange exchange) {
        PinRequest request = AdminParser.parsePin(exchange.readBody());
        return Responses.describePin(pins.createPin(
                request.snapshotTs(),
                request.ttlMs(),
                request.holdsChanges().orElse(false),
                getOwnerSuffix(exchange.key()),
                exchange.createChangeDeadline()));
    }

    private JsonBody renewPin(Exchange exchange) {
        String pinId = getOwnedPinId(exchange);
        long ttlMs = AdminParser.parsePinRenewal(exchange.readBody());
        return Responses.describePin(
                pins.renewPin(pinId, ttlMs, exchange.getCommitDeadlineTs(), exchange.createChangeDeadline()));
    }

    private JsonBody releasePin(Exchange exchange) {
        String pinId = getOwnedPinId(exchange);
        pins.releasePin(pinId, exchange.getCommitDeadlineTs(), exchange.createChangeDeadline());
        return json -> json.writeStringProperty("pin_id", pinId);
    }

    private static String getOwnedPinId(Exchange exchange) {
        ApiKey key = exchange.key();
        boolean isClusterAdmin = key.access() == Access.ADMIN && key.coversAllCollections();
        if (!isClusterAdmin && !exchange.pathParameter().endsWith(getOwnerSuffix(key))) {
            throw new TidemarkException(
                    ErrorCode.FORBIDDEN, "The pin was not created with the API key '" + key.name() + "'");
        }
        return exchange.pathParameter();
    }

    private static String getOwnerSuffix(ApiKey key) {
        return key.equals(Authenticator.LOOPBACK_KEY) ? "" : "-" + key.getId();
    }
}
