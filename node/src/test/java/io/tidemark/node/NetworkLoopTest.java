package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.shaded.io.netty.bootstrap.ServerBootstrap;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.FixedRecvByteBufAllocator;
import io.grpc.netty.shaded.io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NetworkLoopTest {
    @Test
    void delaysNoRequestAtLightLoadAndAtMostTwoMillisecondsAtAnyLoad() {
        assertThat(NetworkLoop.computeIntervalNanos(15)).isZero();
        assertThat(NetworkLoop.computeIntervalNanos(100)).isPositive();
        assertThat(NetworkLoop.computeIntervalNanos(Integer.MAX_VALUE)).isBetween(1L, 2_000_000L);
    }

    @Test
    void readsOnlyOnDemandAfterThePeerHasClosedItsSide() throws Exception {
        BlockingQueue<Integer> readSizes = new LinkedBlockingQueue<>();
        CompletableFuture<Channel> accepted = new CompletableFuture<>();
        Channel listener = new ServerBootstrap()
                .group(NetworkLoop.getGroup())
                .channel(NetworkLoop.getServerChannelType())
                .childOption(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(64))
                .childHandler(new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    public void channelActive(ChannelHandlerContext context) {
                        accepted.complete(context.channel());
                    }

                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                        readSizes.add(bytes.readableBytes());
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel();
        try (Socket client = new Socket()) {
            client.connect(listener.localAddress());
            client.getOutputStream().write(new byte[1_000]);
            client.shutdownOutput();
            Channel channel = accepted.get(30, TimeUnit.SECONDS);
            for (int count = 0; count < 3; count++) {
                channel.read();
                assertThat(readSizes.poll(30, TimeUnit.SECONDS)).isEqualTo(64);
                assertThat(readSizes.poll(50, TimeUnit.MILLISECONDS)).isNull();
            }
            var _ = channel.close().sync();
        } finally {
            var _ = listener.close().sync();
        }
    }
}
