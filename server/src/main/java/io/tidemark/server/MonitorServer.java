package io.tidemark.server;

import io.grpc.netty.shaded.io.netty.bootstrap.ServerBootstrap;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.ChannelInitializer;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpServerCodec;
import io.tidemark.server.MonitorConnection.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code --monitor-port} from before the roles start until the process ends. It reveals nothing about collections.
 *
 * <p>The port has no key, so no client may keep a probe from its response: a new connection displaces the oldest, and each path
 * has its own thread. These are platform threads, because virtual ones would wait behind a busy broker's requests.
 */
final class MonitorServer {
    static final int MAX_CONNECTION_COUNT = 256;

    private static final long CONNECTION_TIMEOUT_SECONDS = 20;
    private static final ThreadFactory THREADS =
            Thread.ofPlatform().daemon().name("monitor-", 0).factory();

    private final NodeMetrics metrics = new NodeMetrics();
    private final ThreadPoolExecutor readinessThread = createExecutor();
    private final ThreadPoolExecutor metricsThread = createExecutor();
    /** Oldest first. Confined to the event loop. */
    private final SequencedSet<Channel> connections = new LinkedHashSet<>();

    private volatile Supplier<@Nullable NodeHealth> healthSource = () -> null;
    private int port;

    private MonitorServer() {}

    static MonitorServer start(InetAddress address, int port) throws IOException {
        MonitorServer monitor = new MonitorServer();
        EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, THREADS, NioIoHandler.newFactory());
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        monitor.acceptConnection(channel);
                    }
                })
                .bind(address, port)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            var _ = eventLoop.shutdownGracefully();
            throw new IOException(
                    "Cannot listen on --monitor-port " + port + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        monitor.port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
        return monitor;
    }

    int getPort() {
        return port;
    }

    /** @param healthSource returns null while the node starts */
    void setHealthSource(Supplier<@Nullable NodeHealth> healthSource) {
        this.healthSource = healthSource;
    }

    private static ThreadPoolExecutor createExecutor() {
        return new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), THREADS);
    }

    private void acceptConnection(Channel channel) {
        if (connections.size() == MAX_CONNECTION_COUNT) {
            var _ = connections.removeFirst().close();
        }
        connections.add(channel);
        Future<?> timeout = channel.eventLoop()
                .schedule(
                        () -> {
                            var _ = channel.close();
                        },
                        CONNECTION_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
        var _ = channel.closeFuture().addListener(_ -> {
            connections.remove(channel);
            timeout.cancel(false);
        });
        channel.pipeline().addLast(new HttpServerCodec(), new MonitorConnection(channel, this::routeRequest));
    }

    private void routeRequest(String path, MonitorConnection connection) {
        switch (path) {
            case "/healthz" -> connection.sendResponse(new Response(200, "ok\n"));
            case "/readyz" -> connection.computeResponse(readinessThread, this::describeReadiness);
            case "/metrics" ->
                connection.computeResponse(
                        metricsThread, () -> new Response(200, metrics.scrapeMetrics(healthSource.get())));
            default ->
                connection.sendResponse(new Response(404, "Unknown path; expected /healthz, /readyz or /metrics\n"));
        }
    }

    private Response describeReadiness() {
        NodeHealth health = healthSource.get();
        List<String> problems = health == null ? List.of("The node is starting") : health.listProblems();
        return problems.isEmpty()
                ? new Response(200, "ready\n")
                : new Response(503, String.join("\n", problems) + "\n");
    }
}
