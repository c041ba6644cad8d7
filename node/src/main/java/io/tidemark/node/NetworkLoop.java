package io.tidemark.node;

import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.IoEventLoop;
import io.grpc.netty.shaded.io.netty.channel.IoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.IoHandlerFactory;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.SingleThreadIoEventLoop;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.ServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.SocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * One of the daemon threads that serve all sockets of this process, for HTTP and for RPC.
 *
 * <p>A loop with many client requests in flight polls its sockets at intervals, so that their events share one wake-up and
 * one message to each reader. The interval is proportional to the number of those requests, so it limits no client's
 * throughput, and a lightly loaded loop has none. See {@code journal/request-path.md}.
 */
public final class NetworkLoop extends SingleThreadIoEventLoop {
    private static final long INTERVAL_NANOS_PER_REQUEST = 10_000;
    private static final long MAX_INTERVAL_NANOS = 2_000_000;

    /** A shorter interval would be mostly timer slack. */
    private static final int MIN_PACED_REQUEST_COUNT = 16;

    private static final EventLoopGroup GROUP =
            new MultiThreadIoEventLoopGroup(new DefaultThreadFactory("network", true), createIoFactory()) {
                @Override
                protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... arguments) {
                    return new NetworkLoop(this, executor, factory);
                }
            };

    // Confined to this loop.
    private int requestCount;
    private long pollNanos = System.nanoTime();

    private NetworkLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory factory) {
        super(parent, executor, factory);
    }

    /** Every member of the group is a {@link NetworkLoop}. Nobody may shut it down. */
    public static EventLoopGroup getGroup() {
        return GROUP;
    }

    public static IoHandlerFactory createIoFactory() {
        return Epoll.isAvailable()
                ? executor ->
                        new HalfCloseEpollHandler(EpollIoHandler.newFactory().newHandler(executor))
                : NioIoHandler.newFactory();
    }

    public static Class<? extends SocketChannel> getChannelType() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    public static Class<? extends ServerSocketChannel> getServerChannelType() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    static long computeIntervalNanos(int requestCount) {
        return requestCount < MIN_PACED_REQUEST_COUNT
                ? 0
                : Math.min(MAX_INTERVAL_NANOS, requestCount * INTERVAL_NANOS_PER_REQUEST);
    }

    /** Adds {@code delta} to the number of client requests in flight. Only this loop may call it. */
    public void addRequestCount(int delta) {
        requestCount += delta;
    }

    @Override
    protected int runIo() {
        LockSupport.parkNanos(pollNanos + computeIntervalNanos(requestCount) - System.nanoTime());
        pollNanos = System.nanoTime();
        return super.runIo();
    }
}
