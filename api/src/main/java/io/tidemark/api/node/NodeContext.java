package io.tidemark.api.node;

import io.grpc.BindableService;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.util.MutableHandlerRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The process's RPC server and channels. Callbacks run on Netty event loops, so they must not block. */
public final class NodeContext implements AutoCloseable {
    private static final int MAX_MESSAGE_BYTES = Integer.MAX_VALUE;
    private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;
    private static final int KEEPALIVE_SECONDS = 10;

    private final NodeConfig config;
    private final MutableHandlerRegistry services = new MutableHandlerRegistry();
    private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();
    private final Server server;

    /** Starts listening. Calls to a service that is not yet added fail with {@code UNIMPLEMENTED}. */
    public NodeContext(NodeConfig config) throws IOException {
        this.config = config;
        this.server = NettyServerBuilder.forAddress(new InetSocketAddress(config.host(), config.rpcPort()))
                .fallbackHandlerRegistry(services)
                .directExecutor()
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .permitKeepAliveTime(1, TimeUnit.SECONDS)
                .build()
                .start();
    }

    public NodeConfig getConfig() {
        return config;
    }

    public void addService(BindableService service) {
        services.addService(service);
    }

    /** Returns the shared channel to {@code host:port}. Call it again for each retry: that skips gRPC's backoff. */
    public ManagedChannel getChannel(String address) {
        ManagedChannel channel = channels.computeIfAbsent(address, NodeContext::openChannel);
        if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
            channel.resetConnectBackoff();
        }
        return channel;
    }

    public static ManagedChannel openChannel(String address) {
        return NettyChannelBuilder.forTarget("dns:///" + address)
                .usePlaintext()
                .proxyDetector(target -> null)
                .disableServiceConfigLookUp()
                .directExecutor()
                .disableRetry()
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .build();
    }

    @Override
    public void close() {
        server.shutdownNow();
        channels.values().forEach(ManagedChannel::shutdownNow);
    }
}
