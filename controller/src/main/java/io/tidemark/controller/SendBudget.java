package io.tidemark.controller;

import java.util.function.BooleanSupplier;

/** Bounds what a stream buffers for a peer that has stopped reading. Not thread-safe. */
final class SendBudget {
    private static final long MAX_BACKLOG_BYTES = 4 << 20;

    private final BooleanSupplier isTransportReady;
    private long backlogBytes;

    SendBudget(BooleanSupplier isTransportReady) {
        this.isTransportReady = isTransportReady;
    }

    /** Returns false if the stream must close. A transport that is ready accepts one message of any size. */
    boolean tryReserveBytes(int byteCount) {
        backlogBytes = isTransportReady.getAsBoolean() ? 0 : backlogBytes + byteCount;
        return backlogBytes <= MAX_BACKLOG_BYTES;
    }
}
