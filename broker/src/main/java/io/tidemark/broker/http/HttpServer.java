package io.tidemark.broker.http;

import io.helidon.common.tls.Tls;
import io.helidon.http.DirectHandler;
import io.helidon.http.DirectHandler.EventType;
import io.helidon.http.DirectHandler.TransportResponse;
import io.helidon.http.ServerResponseHeaders;
import io.helidon.http.Status;
import io.helidon.webserver.WebServer;
import io.helidon.webserver.http.DirectHandlers;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.admission.MemoryBudget;
import io.tidemark.broker.json.Responses;
import io.tidemark.node.ListenAddress;
import io.tidemark.node.NodeConfig;
import io.tidemark.security.NodeCredentials;
import io.tidemark.security.TlsIdentity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** The Helidon listener. */
public final class HttpServer implements AutoCloseable {
    /** A refused body up to this size is discarded, so that its sender can read the 413 instead of a reset. */
    private static final long MAX_DISCARDED_BYTES = 4L * Limits.MAX_REQUEST_BYTES;

    static final int MAX_CONNECTION_COUNT = 16_384;
    private static final int ACCEPT_BACKLOG = 4_096;
    private static final int HEAP_DIVISOR = 3;
    private static final Duration MAX_MEMORY_WAIT = Duration.ofSeconds(5);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);
    /** Referenced so that its level is not lost to garbage collection. */
    private static final Logger HELIDON_LOGGER = Logger.getLogger("io.helidon");

    private final WebServer server;
    private final RequestDispatcher dispatcher;

    private HttpServer(WebServer server, RequestDispatcher dispatcher) {
        this.dispatcher = dispatcher;
        this.server = server;
    }

    /** Serves HTTPS if there are {@code credentials}. */
    public static HttpServer start(
            NodeConfig config,
            @Nullable NodeCredentials credentials,
            List<Endpoint> endpoints,
            Authenticator authenticator,
            BrokerMetrics metrics)
            throws IOException {
        HELIDON_LOGGER.setLevel(Level.WARNING);
        String host = config.host();
        int port = config.httpPort();
        InetAddress address = ListenAddress.resolveHost(host, credentials != null);
        RequestDispatcher dispatcher = new RequestDispatcher(
                endpoints,
                authenticator,
                new BrowserGuard(credentials == null),
                new MemoryBudget(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR, MAX_MEMORY_WAIT),
                metrics);
        DirectHandlers.Builder protocolErrorHandlers = DirectHandlers.builder();
        for (EventType type : EventType.values()) {
            protocolErrorHandlers.addHandler(type, HttpServer::describeProtocolError);
        }
        WebServer server = WebServer.builder()
                .address(address)
                .port(port)
                .update(builder -> {
                    if (credentials != null) {
                        builder.tls(createTls(credentials.getApiIdentity()));
                    }
                })
                .backlog(ACCEPT_BACKLOG)
                .maxTcpConnections(MAX_CONNECTION_COUNT)
                .maxPayloadSize(MAX_DISCARDED_BYTES)
                .connectionOptions(options -> options.tcpNoDelay(true))
                .directHandlers(protocolErrorHandlers.build())
                .shutdownHook(false)
                .shutdownGracePeriod(SHUTDOWN_TIMEOUT)
                .routing(routing -> routing.any(dispatcher))
                .build();
        try {
            server.start();
        } catch (RuntimeException e) {
            throw new IOException("Cannot listen on " + host + ":" + port + "; choose a free port", e);
        }
        if (!server.isRunning()) {
            throw new IOException("Cannot listen on " + host + ":" + port + "; choose a free port");
        }
        return new HttpServer(server, dispatcher);
    }

    private static Tls createTls(TlsIdentity identity) {
        return Tls.builder()
                .privateKey(identity.privateKey())
                .privateKeyCertChain(identity.chain())
                .enabledProtocols(List.of("TLSv1.3", "TLSv1.2"))
                .build();
    }

    public int getPort() {
        return server.port();
    }

    /** From now on {@code /readyz} fails, and each response closes its connection. */
    public void startDraining() {
        dispatcher.startDraining();
    }

    @Override
    public void close() {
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
        TidemarkException failure;
        if (status.code() == ErrorCode.PAYLOAD_TOO_LARGE.getHttpStatus()) {
            failure = BodyReader.createPayloadFailure();
        } else if (type == EventType.INTERNAL_ERROR) {
            failure = RequestDispatcher.createInternalFailure();
        } else {
            failure = new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "Malformed HTTP request: "
                            + Objects.requireNonNullElse(message, "check the URL's percent escapes"));
        }
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        Responses.describeError(failure).writeObject(body);
        return TransportResponse.builder()
                .status(status)
                .headers(headers)
                .header(RequestDispatcher.JSON_CONTENT_TYPE)
                .entity(body.toByteArray())
                .build();
    }
}
