package io.tidemark.broker.http;

import io.helidon.webserver.CloseConnectionException;
import io.tidemark.broker.admission.CarrierThreads;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** Tells {@link ConnectionMonitor} whether the thread of one connection waits for its client, and how much it transfers. */
final class ClientConnection {
    /** Bound in each connection's thread. */
    static final ScopedValue<ClientConnection> CURRENT = ScopedValue.newInstance();

    /** Bounds one socket write, so that the progress of a large one is visible. */
    private static final int MAX_WRITE_BYTES = 64 << 10;

    /** Lets a client finish a request that it has begun, because a reset would discard the refusal. */
    private static final Duration REFUSAL_LINGER = Duration.ofMillis(500);

    enum State {
        /** Waits for the headers of a request. */
        IDLE,
        PROCESSING,
        /** Reads a request body or writes a response. */
        TRANSFERRING,
        CLOSED
    }

    interface Transfer {
        /** Returns the number of bytes, or -1 at the end of the input. */
        int transferBytes() throws IOException;
    }

    private final RequestFramer framer;
    private final Thread thread = Thread.currentThread();
    private final AtomicReference<State> state = new AtomicReference<>(State.IDLE);
    private volatile long transferredBytes;
    private final AtomicLong responseBytes = new AtomicLong();

    ClientConnection(RequestFramer framer) {
        this.framer = framer;
    }

    RequestFramer getFramer() {
        return framer;
    }

    State getState() {
        return state.get();
    }

    long getTransferredBytes() {
        return transferredBytes;
    }

    /** Returns the bytes of the current streamed response that the socket has accepted. */
    long getResponseBytes() {
        return responseBytes.get();
    }

    /** Throws if the monitor has closed the connection. */
    void enterState(State next) {
        if (next == State.IDLE) {
            responseBytes.set(0);
        }
        State current = state.get();
        if (current == State.CLOSED || !state.compareAndSet(current, next)) {
            throw new CloseConnectionException("The client stalled");
        }
    }

    /** Interrupts the connection's thread, which closes its socket, unless it has left {@code expected}. */
    void closeInState(State expected) {
        if (state.compareAndSet(expected, State.CLOSED)) {
            thread.interrupt();
        }
    }

    /** A request may already be on its way, so its refusal precedes the close. Does not block. */
    void closeIfAwaitingRequest() {
        if (framer.cancelNextRequest()) {
            Thread.startVirtualThread(framer::sendStopRefusal);
            CompletableFuture.delayedExecutor(REFUSAL_LINGER.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(thread::interrupt);
        }
    }

    /** Only the connection's thread may call it. */
    int runTransfer(Transfer transfer) throws IOException {
        enterState(State.TRANSFERRING);
        int byteCount = transfer.transferBytes();
        long previousBytes = transferredBytes;
        transferredBytes = previousBytes + Math.max(0, byteCount);
        enterState(State.PROCESSING);
        // The socket of a fast client never blocks.
        CarrierThreads.yieldAfterBytes(previousBytes, transferredBytes);
        return byteCount;
    }

    InputStream monitorInput(InputStream input) {
        return new InputStream() {
            @Override
            public int read() throws IOException {
                byte[] bytes = readNBytes(1);
                return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
            }

            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                return runTransfer(() -> input.read(bytes, offset, length));
            }

            @Override
            public void close() throws IOException {
                input.close();
            }
        };
    }

    OutputStream monitorOutput(OutputStream output) {
        return new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (int writtenBytes = 0; writtenBytes < length; ) {
                    int start = offset + writtenBytes;
                    int byteCount = Math.min(MAX_WRITE_BYTES, length - writtenBytes);
                    writtenBytes += runTransfer(() -> {
                        output.write(bytes, start, byteCount);
                        responseBytes.addAndGet(byteCount);
                        return byteCount;
                    });
                }
            }

            @Override
            public void flush() throws IOException {
                runTransfer(() -> {
                    output.flush();
                    return 0;
                });
            }

            @Override
            public void close() throws IOException {
                runTransfer(() -> {
                    output.close();
                    return 0;
                });
            }
        };
    }
}
