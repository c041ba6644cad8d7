package io.tidemark.client;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** One broker's idle connections, and whether it has recently failed to respond. */
final class BrokerEndpoint implements AutoCloseable {
    private static final long EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** A restarted broker is slow until its JIT has compiled the request path, so its share grows over this time. */
    private static final long SLOW_START_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Longer than a broker keeps its port open after it has announced its stop. */
    private static final long STOP_NANOS = TimeUnit.SECONDS.toNanos(5);

    static final Duration MAX_SILENCE = Duration.ofMillis(100);

    /** Calls avoid a broker for this multiple of the time that it took to refuse one, which bounds the time lost to it. */
    private static final int UNAVAILABILITY_FACTOR = 10;

    /** In the order in which calls prefer brokers. */
    enum Health {
        READY,
        SILENT,
        UNAVAILABLE,
        DOWN
    }

    private final URI uri;
    private final Deque<BrokerConnection> idleConnections = new ConcurrentLinkedDeque<>();
    private volatile boolean isClosed;

    // Guarded by this.
    private int pendingCount;
    private boolean isFailing;
    private long silentSinceNanos;
    private long excludedUntilNanos = System.nanoTime() - SLOW_START_NANOS;
    private long stoppingUntilNanos = System.nanoTime();
    private long unavailableUntilNanos = System.nanoTime();

    BrokerEndpoint(URI uri) {
        if (uri.getHost() == null
                || !List.of("http", "https").contains(String.valueOf(uri.getScheme()))
                || !uri.getRawPath().matches("/*")
                || uri.getRawQuery() != null
                || uri.getRawFragment() != null) {
            throw new IllegalArgumentException("broker URL must look like http://HOST:PORT, but is " + uri);
        }
        this.uri = uri;
    }

    /** Returns whether requests are encrypted or stay on this machine. No name is resolved. */
    boolean isConfidential() {
        return uri.getScheme().equals("https") || uri.getHost().matches("(?i)localhost|127(\\.\\d+){3}|\\[::1]");
    }

    URI getUri() {
        return uri;
    }

    /** Returns a connection that the caller must release or close. */
    BrokerConnection acquireConnection(ClientOptions options) throws IOException {
        if (isClosed) {
            throw new IllegalStateException("the client is closed");
        }
        for (BrokerConnection idle = idleConnections.pollFirst(); idle != null; idle = idleConnections.pollFirst()) {
            if (idle.isReusable()) {
                return idle;
            }
            idle.close();
        }
        return new BrokerConnection(uri, options);
    }

    void releaseConnection(BrokerConnection connection) {
        idleConnections.addFirst(connection);
        if (isClosed) {
            close();
        }
    }

    /** Each call is followed by one of {@link #endRequest}. */
    synchronized void beginRequest() {
        if (pendingCount++ == 0) {
            silentSinceNanos = System.nanoTime();
        }
    }

    /** A batch ends only with its slowest call, which can take longer than {@link #MAX_SILENCE} on a healthy broker. */
    synchronized void recordResponseStart() {
        silentSinceNanos = System.nanoTime();
    }

    synchronized void recordStopAnnouncement() {
        stoppingUntilNanos = System.nanoTime() + STOP_NANOS;
        excludedUntilNanos = stoppingUntilNanos;
    }

    synchronized boolean isStopping() {
        return System.nanoTime() - stoppingUntilNanos < 0;
    }

    /** A broker that is cut off from the cluster responds, but only with 503 or 504 at the end of each request's timeout. */
    synchronized void recordStatus(int status, long elapsedNanos) {
        long nowNanos = System.nanoTime();
        long untilNanos = nowNanos + UNAVAILABILITY_FACTOR * elapsedNanos;
        if (status == 200) {
            unavailableUntilNanos = nowNanos;
        } else if ((status == 503 || status == 504) && untilNanos - unavailableUntilNanos > 0) {
            unavailableUntilNanos = untilNanos;
        }
    }

    synchronized Health getHealth() {
        boolean isExcluded = isExcluded();
        if (isExcluded && (isFailing || isStopping())) {
            return Health.DOWN;
        }
        if (System.nanoTime() - unavailableUntilNanos < 0) {
            return Health.UNAVAILABLE;
        }
        return isExcluded ? Health.SILENT : Health.READY;
    }

    synchronized void endRequest(boolean hasResponse) {
        pendingCount--;
        isFailing = !hasResponse;
        if (hasResponse) {
            silentSinceNanos = System.nanoTime();
        } else {
            excludedUntilNanos = System.nanoTime() + EXCLUSION_NANOS;
        }
    }

    /**
     * A paused broker fails no request until its timeout, so silence excludes it too. After a failure it gets one
     * request at a time until it responds.
     */
    private boolean isExcluded() {
        long nowNanos = System.nanoTime();
        return nowNanos - excludedUntilNanos < 0
                || (pendingCount > 0 && (isFailing || nowNanos - silentSinceNanos > MAX_SILENCE.toNanos()));
    }

    /** Returns true with a probability that falls to zero after a failure. */
    synchronized boolean isWarmingUp() {
        return System.nanoTime() - excludedUntilNanos
                < ThreadLocalRandom.current().nextLong(SLOW_START_NANOS);
    }

    @Override
    public void close() {
        isClosed = true;
        for (BrokerConnection idle = idleConnections.pollFirst(); idle != null; idle = idleConnections.pollFirst()) {
            idle.close();
        }
    }
}
