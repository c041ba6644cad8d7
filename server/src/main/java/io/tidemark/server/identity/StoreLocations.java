package io.tidemark.server.identity;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import io.tidemark.api.proto.ObjectStoreBinding;
import io.tidemark.node.NodeConfig;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import java.util.function.Supplier;

/** Compares {@code --object-store} with the location that the controllers have recorded. */
final class StoreLocations {
    private static final Supplier<String> S3_ENDPOINT = Suppliers.memoize(ObjectStore::describeS3Endpoint);

    private StoreLocations() {}

    /** Any other location is a copy of the store, or another path to it. */
    static boolean isBound(NodeConfig config, ObjectStoreBinding binding) {
        return normalizeLocation(config.objectStore()).equals(normalizeLocation(binding.getLocation()))
                && isBoundEndpoint(config, binding);
    }

    /** Release 0.5.0 recorded only {@code AWS_ENDPOINT_URL}, and earlier ones nothing. An indexer completes such a binding. */
    private static boolean isBoundEndpoint(NodeConfig config, ObjectStoreBinding binding) {
        return !binding.hasEndpoint()
                || binding.getEndpoint().equals(getEndpoint(config))
                || (binding.getEndpoint().isEmpty()
                        && System.getenv().getOrDefault("AWS_ENDPOINT_URL", "").isBlank());
    }

    /** Returns the S3 endpoint without scheme and credentials, {@code AWS}, or an empty string for a directory. */
    static String getEndpoint(NodeConfig config) {
        return config.objectStore().contains("://") ? S3_ENDPOINT.get() : "";
    }

    static String describeLocation(ObjectStoreBinding binding) {
        return binding.getLocation()
                + (binding.getEndpoint().isEmpty() ? "" : " (endpoint " + binding.getEndpoint() + ")");
    }

    static String normalizeLocation(String location) {
        return location.contains("://")
                ? CharMatcher.is('/').trimTrailingFrom(location)
                : Path.of(location).toAbsolutePath().normalize().toString();
    }
}
