package io.tidemark.storage;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;

/**
 * Fails a request that transfers nothing for {@code idleTimeout}; a slow transfer may take any time. A socket has a
 * timeout for reads only, so a timer aborts a request whose body the server has stopped reading.
 */
final class IdleTimeoutHttpClient implements SdkHttpClient {
    /** Above the number of threads that use the store, so that none waits for a connection. */
    private static final int MAX_CONNECTION_COUNT = 1024;

    private static final int CHECKS_PER_TIMEOUT = 10;

    private final Duration idleTimeout;
    private final SdkHttpClient delegate;
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("s3-timeout").daemon().factory());

    IdleTimeoutHttpClient(Duration idleTimeout) {
        this.idleTimeout = idleTimeout;
        delegate = Apache5HttpClient.builder()
                .socketTimeout(idleTimeout)
                .maxConnections(MAX_CONNECTION_COUNT)
                .expectContinueEnabled(false)
                .build();
        timer.setRemoveOnCancelPolicy(true);
        // A thread that is started on demand would inherit the priority of a background thread.
        timer.prestartCoreThread();
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        return new MonitoredRequest(request);
    }

    @Override
    public void close() {
        timer.shutdownNow();
        delegate.close();
    }

    private final class MonitoredRequest implements ExecutableHttpRequest {
        private final ExecutableHttpRequest request;
        private volatile long progressNanos = System.nanoTime();
        private volatile boolean hasTimedOut;

        MonitoredRequest(HttpExecuteRequest original) {
            HttpExecuteRequest.Builder copy = HttpExecuteRequest.builder().request(original.httpRequest());
            original.contentStreamProvider()
                    .ifPresent(body -> copy.contentStreamProvider(() -> trackProgress(body.newStream())));
            request = delegate.prepareRequest(copy.build());
        }

        private InputStream trackProgress(InputStream body) {
            return new FilterInputStream(body) {
                @Override
                public int read(byte[] buffer, int offset, int length) throws IOException {
                    progressNanos = System.nanoTime();
                    return super.read(buffer, offset, length);
                }
            };
        }

        @Override
        public HttpExecuteResponse call() throws IOException {
            long intervalNanos = idleTimeout.toNanos() / CHECKS_PER_TIMEOUT;
            Future<?> checks =
                    timer.scheduleWithFixedDelay(this::abortIfIdle, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
            try {
                return request.call();
            } catch (IOException | RuntimeException failure) {
                if (hasTimedOut) {
                    throw new SocketTimeoutException(
                            "The request timed out after " + idleTimeout.toMillis() + " ms without progress");
                }
                throw failure;
            } finally {
                checks.cancel(false);
            }
        }

        private void abortIfIdle() {
            if (System.nanoTime() - progressNanos >= idleTimeout.toNanos()) {
                hasTimedOut = true;
                abort();
            }
        }

        @Override
        public void abort() {
            request.abort();
        }
    }
}
