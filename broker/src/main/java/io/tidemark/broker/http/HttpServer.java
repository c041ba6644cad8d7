package io.tidemark.broker.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.helidon.common.tls.Tls;
import io.helidon.http.DirectHandler;
import io.helidon.http.DirectHandler.EventType;
import io.helidon.http.DirectHandler.TransportResponse;
import io.helidon.http.ServerResponseHeaders;
import io.helidon.http.Status;
import io.helidon.webserver.WebServer;
import io.helidon.webserver.WebServerConfig;
import io.helidon.webserver.http.DirectHandlers;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.admission.MemoryBudget;
import io.tidemark.broker.json.Responses;
import io.tidemark.node.ListenAddress;
import io.tidemark.platform.AcceptQueue;
import io.tidemark.security.NodeCredentials;
import io.tidemark.security.TlsIdentity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.logging.Level;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Helidon listener. */
public final class HttpServer implements AutoCloseable {
    static final int MAX_CONNECTION_COUNT = 16_384;
    /** A connection holds up to about a third of this before its API key is checked: TLS buffers and one request head. */
    private static final long HEAP_BYTES_PER_CONNECTION = 256 << 10;

    private static final int ACCEPT_BACKLOG = 4_096;
    private static final int HEAP_DIVISOR = 3;
    private static final Duration MAX_MEMORY_WAIT = Duration.ofSeconds(5);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);
    /** Referenced so that its level is not lost to garbage collection. */
    private static final java.util.logging.Logger HELIDON_LOGGER = java.util.logging.Logger.getLogger("io.helidon");

    private static final Logger LOGGER = LoggerFactory.getLogger(HttpServer.class);

    private final RequestDispatcher dispatcher;
    private final ConnectionMonitor monitor;
    private final Supplier<WebServerConfig.Builder> configuration;
    private final InetSocketAddress address;
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("http-monitor").daemon().factory());
    private volatile WebServer server;

    @SuppressWarnings("FutureReturnValueIgnored") // close() ends the tasks.
    private HttpServer(
            RequestDispatcher dispatcher,
            Supplier<WebServerConfig.Builder> configuration,
            InetSocketAddress requestedAddress,
            ConnectionMonitor monitor)
            throws IOException {
        this.dispatcher = dispatcher;
        this.monitor = monitor;
        this.configuration = configuration;
        server = startListener(requestedAddress);
        address = new InetSocketAddress(requestedAddress.getAddress(), server.port());
        long intervalMs = ConnectionMonitor.CHECK_INTERVAL_MS;
        scheduler.scheduleWithFixedDelay(monitor::checkConnections, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
        scheduler.scheduleWithFixedDelay(this::reopenClosedPort, 0, 1, TimeUnit.SECONDS);
    }

    /** Serves HTTPS if there are {@code credentials}. */
    public static HttpServer start(
            String host,
            int port,
            @Nullable NodeCredentials credentials,
            List<Endpoint> endpoints,
            Authenticator authenticator,
            BrokerMetrics metrics)
            throws IOException {
        HELIDON_LOGGER.setLevel(Level.WARNING);
        InetAddress address = ListenAddress.resolveHost(host, credentials != null);
        MemoryBudget memoryBudget = new MemoryBudget(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR, MAX_MEMORY_WAIT);
        int maxConnectionCount = getMaxConnectionCount();
        ConnectionMonitor monitor = new ConnectionMonitor(maxConnectionCount, memoryBudget::pollContention);
        RequestDispatcher dispatcher = new RequestDispatcher(
                endpoints,
                authenticator,
                new BrowserGuard(credentials == null),
                memoryBudget,
                maxConnectionCount,
                metrics);
        DirectHandlers.Builder protocolErrorHandlers = DirectHandlers.builder();
        for (EventType type : EventType.values()) {
            protocolErrorHandlers.addHandler(type, HttpServer::describeProtocolError);
        }
        Supplier<WebServerConfig.Builder> configuration = () -> WebServer.builder()
                .protocolsDiscoverServices(false)
                .addConnectionSelector(monitor)
                .update(builder -> {
                    if (credentials != null) {
                        builder.tls(createTls(credentials.getApiIdentity()));
                    }
                })
                .backlog(ACCEPT_BACKLOG)
                .maxTcpConnections(maxConnectionCount)
                .connectionOptions(
                        options -> options.tcpNoDelay(true).socketSendBufferSize(ConnectionMonitor.SEND_BUFFER_BYTES))
                .directHandlers(protocolErrorHandlers.build())
                .shutdownHook(false)
                .shutdownGracePeriod(SHUTDOWN_TIMEOUT)
                .routing(routing -> routing.any(dispatcher));
        return new HttpServer(dispatcher, configuration, new InetSocketAddress(address, port), monitor);
    }

    /** Clients get at most half of the file descriptors; connections to other nodes need the rest. */
    private static int getMaxConnectionCount() {
        long descriptorCount = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        long heapLimit = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION;
        return (int) Math.min(MAX_CONNECTION_COUNT, Math.min(descriptorCount / 2, heapLimit));
    }

    private WebServer startListener(InetSocketAddress listenAddress) throws IOException {
        String message = "Cannot listen on " + listenAddress.getHostString() + ":" + listenAddress.getPort()
                + "; choose a free port";
        WebServer listener = configuration
                .get()
                .address(listenAddress.getAddress())
                .port(listenAddress.getPort())
                .build();
        try {
            listener.start();
        } catch (RuntimeException e) {
            throw new IOException(message, e);
        }
        if (!listener.isRunning()) {
            throw new IOException(message);
        }
        return listener;
    }

    /** Helidon closes its port after one failed {@code accept}, without a callback, and still reports that it runs. */
    private void reopenClosedPort() {
        try {
            new ServerSocket(address.getPort(), 1, address.getAddress()).close();
        } catch (IOException _) {
            // The listener has the port, or there is no free file descriptor yet.
            return;
        }
        try {
            server = startListener(address);
            LOGGER.warn("Reopened {} after a failed accept", address);
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("Cannot reopen {} after a failed accept; retrying", address, e);
        }
    }

    private static Tls createTls(TlsIdentity identity) {
        return Tls.builder()
                .privateKey(identity.privateKey())
                .privateKeyCertChain(identity.chain())
                .enabledProtocols(List.of("TLSv1.3", "TLSv1.2"))
                .build();
    }

    public int getPort() {
        return address.getPort();
    }

    /** From now on {@code /readyz} fails, and each response closes its connection. */
    public void startDraining() {
        dispatcher.startDraining();
    }

    @Override
    public void close() {
        dispatcher.startRefusing();
        monitor.prepareStop();
        scheduler.close();
        try {
            AcceptQueue.drainListener(address);
        } catch (IOException failure) {
            LOGGER.warn("Closing {} may reset connections that have just opened: {}", address, failure.toString());
        }
        server.stop();
    }

    /** Answers a request that Helidon refuses before routing. */
    @SuppressWarnings("UnusedVariable") // DirectHandler fixes the signature.
    private static TransportResponse describeProtocolError(
            DirectHandler.TransportRequest request,
            EventType type,
            Status status,
            ServerResponseHeaders headers,
            String message) {
        TidemarkException failure = type == EventType.INTERNAL_ERROR
                ? RequestDispatcher.createInternalFailure()
                : new TidemarkException(ErrorCode.INVALID_REQUEST, describeRefusal(status));
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        Responses.describeError(failure).writeObject(body);
        return TransportResponse.builder()
                .status(status)
                .headers(headers)
                .header(RequestDispatcher.JSON_CONTENT_TYPE)
                .entity(body.toByteArray())
                .build();
    }

    private static String describeRefusal(Status status) {
        return switch (status.code()) {
            case 414 ->
                "The request line exceeds the limit of " + RequestFramer.MAX_REQUEST_LINE_BYTES
                        + " bytes; shorten the URL";
            case 431 ->
                "The headers exceed the limit of " + RequestFramer.MAX_HEADER_COUNT + " lines or "
                        + RequestFramer.MAX_HEADER_BYTES + " bytes; send fewer";
            case 505 -> "HTTP/1.0 is not supported; use HTTP/1.1";
            default -> "Malformed HTTP request: check the URL's percent escapes, the Host header and the line endings";
        };
    }
}
