package io.tidemark.broker.http;

import io.tidemark.broker.json.JsonBody;
import java.util.List;
import java.util.function.Function;

/**
 * An operation of the API that returns JSON.
 *
 * @param parameterNames the query parameters that it accepts
 */
public record JsonRoute(
        Method method, String path, String operation, List<String> parameterNames, Function<Exchange, JsonBody> handler)
        implements Endpoint {

    public JsonRoute(Method method, String path, String operation, Function<Exchange, JsonBody> handler) {
        this(method, path, operation, List.of(), handler);
    }
}
