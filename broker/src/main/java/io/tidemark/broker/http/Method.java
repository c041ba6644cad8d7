package io.tidemark.broker.http;

import org.jspecify.annotations.Nullable;

/** The HTTP methods that endpoints have. */
public enum Method {
    GET,
    PUT,
    POST,
    DELETE;

    /** Returns the method of the endpoint that serves a request with the method {@code name}. */
    static @Nullable Method findByName(String name) {
        return switch (name) {
            case "GET", "HEAD" -> GET;
            case "PUT" -> PUT;
            case "POST" -> POST;
            case "DELETE" -> DELETE;
            default -> null;
        };
    }
}
