package io.tidemark.broker.http;

/** The endpoint that {@link BatchRunner} answers. */
record BatchRoute(Method method, String path, String operation) implements Endpoint {
    BatchRoute() {
        this(Method.POST, "/v1/batch", "batch");
    }
}
