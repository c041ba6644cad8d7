package io.tidemark.testsupport;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** A slow or interrupted link to a loopback port. Thread-safe. */
public final class TcpProxy implements Closeable {
    private static final int RECEIVE_BUFFER_BYTES = 128 << 10;

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger stallCount = new AtomicInteger();
    private final int targetPort;
    private volatile long bytesPerSecond = Long.MAX_VALUE;
    private volatile boolean isDropping;
    private volatile boolean isDroppingRequests;

    public TcpProxy(String targetAddress) throws IOException {
        targetPort = URI.create("tcp://" + targetAddress).getPort();
        // The kernel would otherwise queue megabytes ahead of the rate limit.
        listener.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
        executor.execute(this::acceptConnections);
    }

    public String getAddress() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    /** Limits each direction of each connection. */
    public void setBytesPerSecond(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** While {@code isDropping}, connections are accepted and stay open, but their bytes are discarded. */
    public void setDropping(boolean isDropping) {
        this.isDropping = isDropping;
    }

    /** Like {@link #setDropping}, but only for the bytes that clients send. */
    public void setDroppingRequests(boolean isDroppingRequests) {
        this.isDroppingRequests = isDroppingRequests;
    }

    /** The open connections pass nothing from now on, not even their end, as if a machine hung. Later ones work. */
    public void stallConnections() {
        stallCount.incrementAndGet();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                executor.execute(() -> serveConnection(client));
            }
        } catch (IOException | RejectedExecutionException _) {
            // The proxy was closed.
        }
    }

    private void serveConnection(Socket client) {
        int initialStallCount = stallCount.get();
        BooleanSupplier isStalled = () -> stallCount.get() != initialStallCount;
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            executor.execute(() -> relayBytes(server, client, () -> isDropping, isStalled));
            relayBytes(client, server, () -> isDropping || isDroppingRequests, isStalled);
        } catch (IOException | RejectedExecutionException _) {
            // The client sees a closed connection.
        }
    }

    private void relayBytes(Socket source, Socket target, BooleanSupplier shouldDrop, BooleanSupplier isStalled) {
        try (source;
                target) {
            copyBytes(source, target, () -> shouldDrop.getAsBoolean() || isStalled.getAsBoolean());
            if (isStalled.getAsBoolean()) {
                Thread.sleep(Long.MAX_VALUE);
            }
        } catch (IOException | InterruptedException _) {
            // Both ends see a closed connection.
        }
    }

    private void copyBytes(Socket source, Socket target, BooleanSupplier shouldDrop) throws InterruptedException {
        byte[] buffer = new byte[16 << 10];
        try {
            target.setTcpNoDelay(true);
            for (int byteCount; (byteCount = source.getInputStream().read(buffer)) >= 0; ) {
                if (!shouldDrop.getAsBoolean()) {
                    target.getOutputStream().write(buffer, 0, byteCount);
                    Thread.sleep(Duration.ofSeconds(byteCount).dividedBy(bytesPerSecond));
                }
            }
        } catch (IOException _) {
            // A reset ends the copy as a close does.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        executor.shutdownNow();
    }
}
