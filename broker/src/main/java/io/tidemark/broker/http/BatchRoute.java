package io.tidemark.broker.http;

import io.helidon.http.Method;

/** The endpoint that {@link BatchRunner} answers. */
record BatchRoute(Method method, String path, String operation) implements Endpoint {
    BatchRoute() {
        this(Method.POST, "/v1/batch", "batch");
    }
}
