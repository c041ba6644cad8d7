package io.tidemark.broker.http;

import io.tidemark.api.CollectionNames;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.security.Access;
import io.tidemark.security.ApiKey;

/** What an operation requires of an API key. */
record AccessPolicy(Access access, Scope scope) {
    enum Scope {
        /** No key is needed. */
        PUBLIC,
        /** Any key of the access level; the handler limits the result to what belongs to the key. */
        KEY,
        /** The key must cover the collection in the path. */
        COLLECTION,
        /** The key must cover every collection. */
        CLUSTER
    }

    /** The only table of permissions. An operation that it omits is open to cluster administrators only. */
    static AccessPolicy forOperation(String operation) {
        return switch (operation) {
            case "healthz", "readyz", "openapi", "console" -> new AccessPolicy(Access.MONITOR, Scope.PUBLIC);
            case "status", "metrics" -> new AccessPolicy(Access.MONITOR, Scope.CLUSTER);
            case "list_pins", "list_usage" -> new AccessPolicy(Access.MONITOR, Scope.KEY);
            case "get_usage" -> new AccessPolicy(Access.MONITOR, Scope.COLLECTION);
            case "batch", "list_collections", "create_pin", "renew_pin", "release_pin" ->
                new AccessPolicy(Access.READ, Scope.KEY);
            case "get_collection", "search", "get", "scan", "changes" ->
                new AccessPolicy(Access.READ, Scope.COLLECTION);
            case "write" -> new AccessPolicy(Access.WRITE, Scope.COLLECTION);
            case "create_collection",
                    "drop_collection",
                    "post_drop",
                    "replace_collection",
                    "create_hidden_collection",
                    "renew_hidden_collection" -> new AccessPolicy(Access.ADMIN, Scope.COLLECTION);
            default -> new AccessPolicy(Access.ADMIN, Scope.CLUSTER);
        };
    }

    /** Runs before any lookup, so that a refusal does not reveal whether a collection exists. */
    void checkKey(ApiKey key, String pathParameter) {
        if (scope == Scope.COLLECTION) {
            checkCoverage(key, pathParameter);
        }
        if (scope == Scope.CLUSTER && !key.coversAllCollections()) {
            throw createFailure(key, "covers only some collections, but this operation concerns the whole cluster");
        }
        if (!key.access().includesAccess(access)) {
            throw createFailure(
                    key,
                    "has " + key.access().getWireName() + " access, but this operation needs " + access.getWireName());
        }
    }

    /** A key covers the hidden collections that are built for its collections. */
    static void checkCoverage(ApiKey key, String collectionName) {
        if (!key.coversCollection(CollectionNames.getBaseName(collectionName))) {
            throw createFailure(key, "does not cover the collection '" + collectionName + "'");
        }
    }

    private static TidemarkException createFailure(ApiKey key, String cause) {
        return new TidemarkException(ErrorCode.FORBIDDEN, "The API key '" + key.name() + "' " + cause);
    }
}
