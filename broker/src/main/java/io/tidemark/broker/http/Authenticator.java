package io.tidemark.broker.http;

import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpHeaderNames;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpHeaders;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.security.Access;
import io.tidemark.security.ApiKey;
import io.tidemark.security.ApiKeyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the API key of a request. One thread reloads the keys while any number authenticate. */
public final class Authenticator {
    /** The caller of a broker that has no credentials. */
    public static final ApiKey LOOPBACK_KEY =
            new ApiKey("loopback", Access.ADMIN, List.of(ApiKey.ALL_COLLECTIONS), "0".repeat(64));
    /** The caller of a route that needs no key. */
    static final ApiKey ANONYMOUS_KEY =
            new ApiKey("anonymous", Access.MONITOR, List.of(ApiKey.ALL_COLLECTIONS), "0".repeat(64));

    private static final Logger LOGGER = LoggerFactory.getLogger(Authenticator.class);
    private static final String SCHEME = "Bearer ";

    private final @Nullable Path path;
    private volatile Map<String, ApiKey> keysByHash = Map.of();
    private ApiKeyFile appliedFile = ApiKeyFile.EMPTY;
    private ApiKeyFile lastReadFile = ApiKeyFile.EMPTY;

    /** @param path the API key file, or null to allow every request */
    public Authenticator(@Nullable Path path) throws IOException {
        this.path = path;
        if (path != null) {
            lastReadFile = ApiKeyFile.readFile(path);
            applyFile(lastReadFile);
        }
    }

    /** Accepts only {@code secret}, which may read and write every collection. */
    static Authenticator forSecret(String secret) throws IOException {
        ApiKey key = new ApiKey("private", Access.WRITE, List.of(ApiKey.ALL_COLLECTIONS), ApiKey.hashSecret(secret));
        Authenticator authenticator = new Authenticator(null);
        authenticator.keysByHash = Map.of(key.secretHash(), key);
        return authenticator;
    }

    /**
     * Applies the file once two consecutive calls have read the same content, so that a copy in progress refuses no
     * valid key. An unreadable file or line grants nothing: the previous keys might include a revoked one.
     */
    public void reloadKeys() {
        if (path == null) {
            return;
        }
        ApiKeyFile file;
        try {
            file = ApiKeyFile.readFile(path);
        } catch (IOException e) {
            file = new ApiKeyFile(List.of(), List.of(), List.of(e.toString()));
        }
        if (file.equals(lastReadFile) && !file.equals(appliedFile)) {
            applyFile(file);
        }
        lastReadFile = file;
    }

    ApiKey authenticateRequest(HttpHeaders headers) {
        if (path == null && keysByHash.isEmpty()) {
            return LOOPBACK_KEY;
        }
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        if (!authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw new TidemarkException(
                    ErrorCode.UNAUTHORIZED, "This cluster needs an API key; send 'Authorization: Bearer KEY'");
        }
        // The lookup's timing can reveal only part of a hash, which does not help to find a secret.
        ApiKey key = keysByHash.get(
                ApiKey.hashSecret(authorization.substring(SCHEME.length()).strip()));
        if (key == null) {
            throw new TidemarkException(ErrorCode.UNAUTHORIZED, "The API key is unknown or was revoked");
        }
        return key;
    }

    private void applyFile(ApiKeyFile file) {
        Map<String, ApiKey> keys = new HashMap<>();
        file.keys().forEach(key -> keys.put(key.secretHash(), key));
        keysByHash = keys;
        appliedFile = file;
        file.errors().forEach(error -> LOGGER.error("Ignoring unreadable API keys: {}", error));
        LOGGER.info("Loaded {} API keys from {}", keys.size(), path);
    }
}
