package io.tidemark.broker.http;

/** A method and path that the broker serves. */
public sealed interface Endpoint permits JsonRoute, BatchRoute, ContentRoute {
    Method method();

    /** Has {@code *} for its third segment if that is a parameter. */
    String path();

    /** Labels the endpoint's metrics, and selects its {@link AccessPolicy}. */
    String operation();
}
