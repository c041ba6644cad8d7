package io.tidemark.broker.http;

import com.google.common.base.Suppliers;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.function.Supplier;

/** A GET endpoint that returns bytes and ignores query parameters. */
public record ContentRoute(String path, String operation, String contentType, Supplier<byte[]> content)
        implements Endpoint {
    /** Serves a class path resource, which is read at the first request. */
    public static ContentRoute forResource(String path, String operation, String contentType, String resourceName) {
        URL resource = Resources.getResource(resourceName);
        return new ContentRoute(path, operation, contentType, Suppliers.memoize(() -> readResource(resource)));
    }

    @Override
    public Method method() {
        return Method.GET;
    }

    private static byte[] readResource(URL resource) {
        try {
            return Resources.toByteArray(resource);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
