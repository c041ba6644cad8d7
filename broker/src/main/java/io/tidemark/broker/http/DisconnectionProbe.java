package io.tidemark.broker.http;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelOutboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelPromise;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells a client that has closed its connection from one that has only ended its output, and still waits. TCP shows the
 * difference only after a write, which a closed socket answers with a reset. So this handler sends the first bytes of the next
 * response early, and removes them from that response. Confined to the event loop.
 */
final class DisconnectionProbe extends ChannelOutboundHandlerAdapter {
    /** Every response starts with it. */
    private static final byte[] PREFIX = "HTTP".getBytes(StandardCharsets.US_ASCII);

    private static final long BYTE_INTERVAL_MS = 80;

    private final CompletableFuture<Boolean> isClientWaiting;
    private int sentByteCount;

    /** Starts when it is added to a pipeline, between the socket and the HTTP encoder, before the response has begun. */
    DisconnectionProbe(CompletableFuture<Boolean> isClientWaiting) {
        this.isClientWaiting = isClientWaiting;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        sendByte(context);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        isClientWaiting.complete(false);
    }

    private void sendByte(ChannelHandlerContext context) {
        if (isClientWaiting.isDone()) {
            return;
        }
        var _ = context.writeAndFlush(Unpooled.wrappedBuffer(PREFIX, sentByteCount++, 1))
                .addListener(write -> {
                    if (!write.isSuccess() || sentByteCount == PREFIX.length) {
                        isClientWaiting.complete(write.isSuccess());
                    } else {
                        var _ = context.executor()
                                .schedule(() -> sendByte(context), BYTE_INTERVAL_MS, TimeUnit.MILLISECONDS);
                    }
                });
    }

    /** The encoder's first buffer has the whole head of the response. */
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        var _ = context.write(((ByteBuf) message).skipBytes(sentByteCount), promise);
        context.pipeline().remove(this);
    }
}
