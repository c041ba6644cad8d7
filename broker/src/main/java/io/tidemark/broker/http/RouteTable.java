package io.tidemark.broker.http;

import io.micrometer.core.instrument.Timer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the endpoints of a path. */
final class RouteTable {
    private static final List<String> PARAMETER_PREFIXES =
            List.of("/v1/collections/", "/v1/pins/", "/v1/admin/purges/");

    record TimedRoute(Endpoint endpoint, AccessPolicy policy, Timer timer) {}

    /** @param parameter the path segment in place of the endpoints' {@code *}, or the empty string */
    record Match(Map<Method, TimedRoute> routes, String parameter) {}

    private final Map<String, Map<Method, TimedRoute>> routesByPath = new HashMap<>();

    RouteTable(List<Endpoint> endpoints, BrokerMetrics metrics) {
        for (Endpoint endpoint : endpoints) {
            String operation = endpoint.operation();
            routesByPath
                    .computeIfAbsent(endpoint.path(), path -> new LinkedHashMap<>())
                    .put(
                            endpoint.method(),
                            new TimedRoute(
                                    endpoint,
                                    AccessPolicy.forOperation(operation),
                                    metrics.createRequestTimer(operation)));
        }
    }

    Match matchPath(String path) {
        for (String prefix : PARAMETER_PREFIXES) {
            if (path.startsWith(prefix)) {
                int slash = path.indexOf('/', prefix.length());
                int end = slash < 0 ? path.length() : slash;
                return new Match(
                        routesByPath.getOrDefault(prefix + "*" + path.substring(end), Map.of()),
                        path.substring(prefix.length(), end));
            }
        }
        return new Match(routesByPath.getOrDefault(path, Map.of()), "");
    }
}
