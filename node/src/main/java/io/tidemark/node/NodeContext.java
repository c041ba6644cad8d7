package io.tidemark.node;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Throwables;
import com.google.common.net.UrlEscapers;
import com.google.protobuf.Empty;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollChannelOption;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.util.MutableHandlerRegistry;
import io.tidemark.api.cluster.ClusterId;
import io.tidemark.security.NodeCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The process's RPC server and channels. Callbacks run on Netty event loops, so they must not block. */
public final class NodeContext implements AutoCloseable {
    /** The transport buffers up to this much for each call whose receiver requests no message. */
    public static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

    private static final int MAX_MESSAGE_BYTES = Integer.MAX_VALUE;
    private static final int KEEPALIVE_SECONDS = 10;
    /** A name is resolved again only after a connection attempt fails, and a vacated IP address sends no reset. */
    private static final int CONNECT_TIMEOUT_MS = 3_500;

    private static final int TCP_PROBE_INTERVAL_SECONDS = 2;
    /** HTTP/2 interleaves streams only above the socket, so a heartbeat waits for all bytes that the socket holds. */
    private static final long MAX_UNSENT_SOCKET_BYTES = 128 << 10;

    private static final Duration CERTIFICATE_CHECK_TIMEOUT = Duration.ofMinutes(2);

    private final NodeConfig config;
    private final @Nullable NodeCredentials credentials;
    private final MutableHandlerRegistry services = new MutableHandlerRegistry();
    private final RpcNamespace namespace = new RpcNamespace(null);
    private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();
    private final Map<String, ReconnectBackoff> backoffs = new ConcurrentHashMap<>();
    private final UsageCounters usageCounters = new UsageCounters();
    private final Server server;
    private volatile @Nullable ClusterId confirmedClusterId;

    /** Starts listening without credentials, which only a loopback address allows. */
    public NodeContext(NodeConfig config) throws IOException {
        this(config, null);
    }

    /** Starts listening. Calls to a service that is not yet added fail with {@code UNIMPLEMENTED}. */
    public NodeContext(NodeConfig config, @Nullable NodeCredentials credentials) throws IOException {
        this.config = config;
        this.credentials = credentials;
        InetAddress address = ListenAddress.resolveHost(config.host(), credentials != null);
        NettyServerBuilder builder = NettyServerBuilder.forAddress(new InetSocketAddress(address, config.rpcPort()))
                .sslContext(credentials == null ? null : credentials.getRpcServerContext())
                .bossEventLoopGroup(NetworkLoop.getGroup())
                .workerEventLoopGroup(NetworkLoop.getGroup())
                .channelType(NetworkLoop.getServerChannelType())
                .fallbackHandlerRegistry(namespace.restrictServices(services))
                .intercept(RecipientCheck.createServerInterceptor(config.getAddress()))
                .directExecutor()
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .permitKeepAliveTime(1, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true)
                .addStreamTracerFactory(InboundProgress.FACTORY);
        setSocketOptions(builder::withChildOption);
        services.addService(usageCounters);
        this.server = builder.build().start();
        if (credentials != null) {
            checkOwnCertificate();
        }
    }

    public @Nullable NodeCredentials getCredentials() {
        return credentials;
    }

    public UsageCounters getUsageCounters() {
        return usageCounters;
    }

    public NodeConfig getConfig() {
        return config;
    }

    /** From now on, the node calls and serves only nodes of {@code clusterId}. */
    public void bindCluster(ClusterId clusterId) {
        namespace.setClusterId(clusterId);
    }

    /** Makes {@link #markDirectory} write {@code clusterId}, which can no longer change. */
    public void confirmCluster(ClusterId clusterId) {
        confirmedClusterId = clusterId;
    }

    /** Names the cluster in a directory that can be copied or mounted separately. Does nothing until it is confirmed. */
    public void markDirectory(Path directory) throws IOException {
        ClusterId clusterId = confirmedClusterId;
        if (clusterId != null) {
            ClusterIdFile.writeId(Files.createDirectories(directory), clusterId);
        }
    }

    public @Nullable ClusterId findClusterId() {
        return namespace.findClusterId();
    }

    public void addService(BindableService service) {
        services.addService(service);
    }

    /** Returns the shared channel to {@code host:port}. Call it again for each retry: that shortens gRPC's backoff. */
    public ManagedChannel getChannel(String address) {
        ManagedChannel channel = channels.computeIfAbsent(address, key -> openPeerChannel(key, key));
        ReconnectBackoff backoff = backoffs.computeIfAbsent(address, _ -> new ReconnectBackoff());
        ConnectivityState state = channel.getState(false);
        if (state == ConnectivityState.READY || state == ConnectivityState.IDLE) {
            // A channel is idle after it has lost a connection.
            backoff.recordConnection();
        } else if (state == ConnectivityState.TRANSIENT_FAILURE && backoff.tryReset(System.nanoTime())) {
            channel.resetConnectBackoff();
        }
        return channel;
    }

    /** Makes later calls resolve {@code address} again, and use a new connection. Running calls keep theirs. */
    public void reconnectChannel(String address) {
        Objects.requireNonNull(channels.get(address)).enterIdle();
    }

    private ManagedChannel openPeerChannel(String recipient, String connectionAddress) {
        return configureChannel(connectionAddress, credentials)
                .intercept(namespace, new RecipientCheck(recipient, () -> reconnectChannel(recipient)))
                .build();
    }

    /** Sends later calls for {@code address} to {@code proxyAddress}, and cancels the running ones. */
    @VisibleForTesting
    public void redirectChannel(String address, String proxyAddress) {
        ManagedChannel previous = channels.put(address, openPeerChannel(address, proxyAddress));
        if (previous != null) {
            previous.shutdownNow();
        }
    }

    /** Opens a plaintext channel. */
    public static ManagedChannel openChannel(String address) {
        return openChannel(address, null);
    }

    /** With credentials, the peer must have a certificate of this cluster for the host in {@code address}. */
    public static ManagedChannel openChannel(String address, @Nullable NodeCredentials credentials) {
        return configureChannel(address, credentials).build();
    }

    private static NettyChannelBuilder configureChannel(String address, @Nullable NodeCredentials credentials) {
        NettyChannelBuilder builder = NettyChannelBuilder.forTarget(
                "dns:///" + UrlEscapers.urlPathSegmentEscaper().escape(address));
        setSocketOptions(builder::withOption);
        return (credentials == null ? builder.usePlaintext() : builder.sslContext(credentials.getRpcClientContext()))
                .eventLoopGroup(NetworkLoop.getGroup())
                .channelType(NetworkLoop.getChannelType())
                .proxyDetector(target -> null)
                .disableServiceConfigLookUp()
                .directExecutor()
                .disableRetry()
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                // A connection has no calls during its handshake, which gRPC does not otherwise bound.
                .keepAliveWithoutCalls(true)
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
    }

    private interface OptionSetter {
        <T> void setOption(ChannelOption<T> option, T value);
    }

    /** gRPC pings at most every 10 s. TCP probes find a peer that has lost the connection sooner. */
    private static void setSocketOptions(OptionSetter setter) {
        if (Epoll.isAvailable()) {
            setter.setOption(ChannelOption.SO_KEEPALIVE, true);
            setter.setOption(EpollChannelOption.TCP_KEEPIDLE, TCP_PROBE_INTERVAL_SECONDS);
            setter.setOption(EpollChannelOption.TCP_KEEPINTVL, TCP_PROBE_INTERVAL_SECONDS);
            setter.setOption(EpollChannelOption.TCP_KEEPCNT, KEEPALIVE_SECONDS / TCP_PROBE_INTERVAL_SECONDS);
            setter.setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_SOCKET_BYTES);
        }
    }

    /** Calls this node as a peer would, so that a wrong host name, authority or expiry fails at start-up. */
    private void checkOwnCertificate() throws IOException {
        ManagedChannel channel = openChannel(NodeAddresses.formatAddress(config.host(), server.getPort()), credentials);
        try {
            MethodDescriptor.Marshaller<Empty> marshaller = ProtoUtils.marshaller(Empty.getDefaultInstance());
            ClientCalls.blockingUnaryCall(
                    channel,
                    MethodDescriptor.newBuilder(marshaller, marshaller)
                            .setType(MethodDescriptor.MethodType.UNARY)
                            .setFullMethodName("tidemark.Probe/CheckCertificate")
                            .build(),
                    CallOptions.DEFAULT.withDeadlineAfter(CERTIFICATE_CHECK_TIMEOUT),
                    Empty.getDefaultInstance());
        } catch (StatusRuntimeException e) {
            // No service has that method, so this status shows that the handshake succeeded.
            if (e.getStatus().getCode() != Status.Code.UNIMPLEMENTED) {
                close();
                throw new IOException(
                        "Other nodes would refuse node.pem at host " + config.host() + " ("
                                + Throwables.getRootCause(e).getMessage()
                                + "); run `tidemark credentials issue-certificate` for that host",
                        e);
            }
        } finally {
            channel.shutdownNow();
        }
    }

    @Override
    public void close() {
        server.shutdownNow();
        channels.values().forEach(ManagedChannel::shutdownNow);
    }
}
