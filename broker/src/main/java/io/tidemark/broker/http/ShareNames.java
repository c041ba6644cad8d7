package io.tidemark.broker.http;

import com.google.common.collect.Iterables;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.Collection;
import io.tidemark.broker.http.RouteTable.TimedRoute;
import io.tidemark.security.ApiKey;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Selects the share of the broker's memory, permits and parser threads that a request counts towards. A request takes these
 * before its collection is resolved, so no share is named by a path parameter that the client can choose freely.
 *
 * @param nextNameFinder returns the first collection's name that follows its argument, or the empty string
 */
public record ShareNames(Predicate<String> isExistingCollection, UnaryOperator<String> nextNameFinder) {
    /** No collection's name starts with a slash. */
    private static final String ABSENT_COLLECTION_PREFIX = "/absent/";

    public static ShareNames forView(ClusterView view) {
        return new ShareNames(
                name -> view.findCollection(name) != null,
                name -> Iterables.getFirst(view.listCollections(name), Collection.getDefaultInstance())
                        .getName());
    }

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

    /** For a request without an existing collection: the first one that its key lists by name or prefix, or else one share for the key. */
    String selectKeyShare(ApiKey key) {
        return key.collectionPatterns().stream()
                .flatMap(pattern -> findFirstMatch(pattern).stream())
                .findFirst()
                .orElse(ABSENT_COLLECTION_PREFIX + key.name());
    }

    /** A key for all collections has no others to protect, so its requests are charged to none of them. */
    private Optional<String> findFirstMatch(String pattern) {
        if (!pattern.endsWith("*") || pattern.equals(ApiKey.ALL_COLLECTIONS)) {
            return Optional.of(pattern).filter(isExistingCollection);
        }
        String prefix = pattern.substring(0, pattern.length() - 1);
        String name = isExistingCollection.test(prefix) ? prefix : nextNameFinder.apply(prefix);
        return name.startsWith(prefix) ? Optional.of(CollectionNames.getBaseName(name)) : Optional.empty();
    }
}
