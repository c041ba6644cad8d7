package io.tidemark.broker.http;

import io.tidemark.api.CollectionNames;
import io.tidemark.broker.http.RouteTable.TimedRoute;
import io.tidemark.security.ApiKey;
import java.util.function.Predicate;

/**
 * Selects the share of the broker's memory, permits and parser threads that a request counts towards. A request takes these
 * before its collection is resolved, so no share is named by a path parameter that the client can choose freely.
 */
record ShareNames(Predicate<String> isExistingCollection) {
    /** No collection's name starts with a slash. */
    private static final String ABSENT_COLLECTION_PREFIX = "/absent/";

    /** A hidden collection uses the share of its base name. */
    String selectShare(TimedRoute route, String pathParameter, ApiKey key) {
        if (route.policy().scope() != AccessPolicy.Scope.COLLECTION) {
            boolean isLimitedKey = route.policy().scope() == AccessPolicy.Scope.KEY && !key.coversAllCollections();
            return isLimitedKey ? selectKeyShare(key) : route.endpoint().path();
        }
        String baseName = CollectionNames.getBaseName(pathParameter);
        return isExistingCollection.test(baseName) || isExistingCollection.test(pathParameter)
                ? baseName
                : selectKeyShare(key);
    }

    /** For a request without an existing collection: the first one that its key lists by name, or else one share for the key. */
    String selectKeyShare(ApiKey key) {
        return key.collectionPatterns().stream()
                .filter(isExistingCollection)
                .findFirst()
                .orElse(ABSENT_COLLECTION_PREFIX + key.name());
    }
}
