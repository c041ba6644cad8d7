package io.tidemark.server.identity;

import com.google.common.base.CharMatcher;
import io.tidemark.api.proto.ObjectStoreBinding;
import io.tidemark.node.NodeConfig;
import java.nio.file.Path;

/** Compares {@code --object-store} with the location that the controllers have recorded. */
final class StoreLocations {
    private StoreLocations() {}

    /** Any other location is a copy of the store, or another path to it. */
    static boolean isBound(NodeConfig config, ObjectStoreBinding binding) {
        return normalizeLocation(config.objectStore()).equals(normalizeLocation(binding.getLocation()))
                && (!binding.hasEndpoint() || binding.getEndpoint().equals(getEndpoint(config)));
    }

    /** Returns the S3 endpoint without scheme and credentials, or an empty string for AWS and for a directory. */
    static String getEndpoint(NodeConfig config) {
        String url = config.objectStore().contains("://") ? System.getenv().getOrDefault("AWS_ENDPOINT_URL", "") : "";
        return url.strip().replaceAll("^[^/]*//([^/]*@)?|/+$", "");
    }

    static String describeLocation(ObjectStoreBinding binding) {
        return binding.getLocation()
                + (binding.getEndpoint().isEmpty() ? "" : " (AWS_ENDPOINT_URL " + binding.getEndpoint() + ")");
    }

    static String normalizeLocation(String location) {
        return location.contains("://")
                ? CharMatcher.is('/').trimTrailingFrom(location)
                : Path.of(location).toAbsolutePath().normalize().toString();
    }
}
