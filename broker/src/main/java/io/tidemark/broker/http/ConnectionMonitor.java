package io.tidemark.broker.http;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Limits;
import io.tidemark.broker.http.ClientConnection.State;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Tracks the open connections, and disconnects stalled clients. A slow client is disconnected
 * only while others need its memory or its connection. Time is counted in checks, so a pause of the broker is not charged
 * to its clients. See journal/stalled-clients.md.
 */
final class ConnectionMonitor {
    static final long CHECK_INTERVAL_MS = 100;

    /** Linux doubles this, and wakes a blocked write once a third is free. Its default of up to 4 MiB hides seconds of progress. */
    static final int SEND_BUFFER_BYTES = 192 << 10;

    /** A client's receive window reopens in steps, so a download may get this far ahead of the minimum rate. */
    private static final long MAX_CREDIT_MS = 2_000;

    private static final long TRANSFER_TIMEOUT_MS = 60_000;
    private static final long IDLE_TIMEOUT_MS = 300_000;
    private static final long MIN_CONTENDED_BYTES_PER_MS = 256;
    /** How far a transfer may fall behind {@link #MIN_CONTENDED_BYTES_PER_MS}; half of a read's default timeout. */
    private static final long MAX_CONTENDED_LAG_MS = 500;

    private static final int SPARE_CONNECTION_DIVISOR = 8;

    private static final long STOP_TIMEOUT_MS = Limits.MAX_TIMEOUT_MS + 5_000;
    private static final long STOP_POLL_INTERVAL_MS = 10;

    private final Map<ClientConnection, Progress> connections = new ConcurrentHashMap<>();
    private final int maxConnectionCount;
    private final BooleanSupplier contentionPoll;

    /** @param contentionPoll tells whether a request has lacked memory since its last call */
    ConnectionMonitor(int maxConnectionCount, BooleanSupplier contentionPoll) {
        this.maxConnectionCount = maxConnectionCount;
        this.contentionPoll = contentionPoll;
    }

    /** One thread calls this every {@link #CHECK_INTERVAL_MS}. */
    void checkConnections() {
        boolean isContended = contentionPoll.getAsBoolean();
        connections.values().forEach(progress -> progress.checkProgress(isContended));
        int excessCount = connections.size() - (maxConnectionCount - maxConnectionCount / SPARE_CONNECTION_DIVISOR);
        if (excessCount > 0) {
            connections.values().stream()
                    .filter(progress -> progress.silenceMs > 0)
                    .sorted(Comparator.comparingLong(progress -> -progress.silenceMs))
                    .limit(excessCount)
                    .forEach(progress -> progress.connection.closeInState(progress.state));
        }
    }

    void addConnection(ClientConnection connection) {
        connections.put(connection, new Progress(connection));
    }

    void removeConnection(ClientConnection connection) {
        connections.remove(connection);
    }

    /** Waits for the requests in flight, and closes all connections. The port must be closed. */
    void finishConnections() {
        for (long waitedMs = 0;
                waitedMs < STOP_TIMEOUT_MS && !connections.isEmpty();
                waitedMs += STOP_POLL_INTERVAL_MS) {
            connections.keySet().forEach(ClientConnection::closeIfIdle);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(STOP_POLL_INTERVAL_MS));
        }
        connections.keySet().forEach(ClientConnection::abortConnection);
    }

    private static final class Progress {
        final ClientConnection connection;
        State state = State.PROCESSING;
        long transferredBytes;
        long silenceMs;
        long lagMs;

        Progress(ClientConnection connection) {
            this.connection = connection;
        }

        void checkProgress(boolean isContended) {
            State previousState = state;
            state = connection.getState();
            long newBytes = connection.getTransferredBytes() - transferredBytes;
            transferredBytes += newBytes;
            boolean isSilent = newBytes == 0 && state == previousState && state != State.PROCESSING;
            silenceMs = isSilent ? silenceMs + CHECK_INTERVAL_MS : 0;
            long deliveredBytes = connection.getResponseBytes() - 2L * SEND_BUFFER_BYTES;
            long maxCreditMs = Math.clamp(deliveredBytes / MIN_CONTENDED_BYTES_PER_MS, 0, MAX_CREDIT_MS);
            long chargedMs = state == State.TRANSFERRING ? lagMs + CHECK_INTERVAL_MS : Math.min(0, lagMs);
            lagMs = Math.max(-maxCreditMs, chargedMs - newBytes / MIN_CONTENDED_BYTES_PER_MS);
            if (silenceMs >= (state == State.IDLE ? IDLE_TIMEOUT_MS : TRANSFER_TIMEOUT_MS)
                    || (isContended && lagMs >= MAX_CONTENDED_LAG_MS)) {
                connection.closeInState(state);
            }
        }
    }
}
