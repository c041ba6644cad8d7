package io.tidemark.client;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;

/** One broker's idle connections, and whether it has recently failed to respond. */
final class BrokerEndpoint implements AutoCloseable {
    private static final long EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final URI uri;
    private final Deque<BrokerConnection> idleConnections = new ConcurrentLinkedDeque<>();
    private volatile long excludedUntilNanos = System.nanoTime();
    private volatile boolean isClosed;

    BrokerEndpoint(URI uri) {
        if (uri.getHost() == null || !List.of("http", "https").contains(String.valueOf(uri.getScheme()))) {
            throw new IllegalArgumentException("broker URL must look like http://HOST:PORT, but is " + uri);
        }
        this.uri = uri;
    }

    URI getUri() {
        return uri;
    }

    /** Returns a connection that the caller must release or close. */
    BrokerConnection acquireConnection(Duration connectTimeout) throws IOException {
        if (isClosed) {
            throw new IllegalStateException("the client is closed");
        }
        for (BrokerConnection idle = idleConnections.pollFirst(); idle != null; idle = idleConnections.pollFirst()) {
            if (idle.isReusable()) {
                return idle;
            }
            idle.close();
        }
        return new BrokerConnection(uri, connectTimeout);
    }

    void releaseConnection(BrokerConnection connection) {
        idleConnections.addFirst(connection);
        if (isClosed) {
            close();
        }
    }

    void recordFailure() {
        excludedUntilNanos = System.nanoTime() + EXCLUSION_NANOS;
    }

    boolean isExcluded() {
        return System.nanoTime() - excludedUntilNanos < 0;
    }

    @Override
    public void close() {
        isClosed = true;
        for (BrokerConnection idle = idleConnections.pollFirst(); idle != null; idle = idleConnections.pollFirst()) {
            idle.close();
        }
    }
}
