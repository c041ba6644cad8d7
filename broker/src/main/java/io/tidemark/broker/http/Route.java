package io.tidemark.broker.http;

import io.helidon.http.Method;
import io.tidemark.broker.json.JsonBody;
import java.util.List;
import java.util.function.Function;

/**
 * One operation of the API.
 *
 * @param path the path, with {@code *} for its third segment if that is a parameter
 * @param operation the label of the operation's metrics
 * @param parameterNames the query parameters that it accepts
 */
public record Route(
        Method method,
        String path,
        String operation,
        List<String> parameterNames,
        Function<Exchange, JsonBody> handler) {

    Route(Method method, String path, String operation, Function<Exchange, JsonBody> handler) {
        this(method, path, operation, List.of(), handler);
    }
}
