package io.tidemark.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFutureListener;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.SimpleChannelInboundHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.grpc.netty.shaded.io.netty.handler.codec.http.FullHttpResponse;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpHeaderNames;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpHeaderValues;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpObject;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpRequest;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpResponseStatus;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpVersion;
import java.net.URI;
import java.util.Objects;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection to the monitor port. It closes after its first response, so no client keeps it idle. */
final class MonitorConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(MonitorConnection.class);
    private static final String TEXT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    record Response(int status, String text) {}

    private final Channel channel;
    private final BiConsumer<String, MonitorConnection> router;
    private boolean hasRequest;

    /** @param router gets the request's path on the event loop */
    MonitorConnection(Channel channel, BiConsumer<String, MonitorConnection> router) {
        this.channel = channel;
        this.router = router;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (hasRequest || !(message instanceof HttpRequest request)) {
            return;
        }
        hasRequest = true;
        // The end of the input would close the connection before a computed response.
        channel.config().setAutoRead(false);
        if (request.decoderResult().isFailure()) {
            sendResponse(new Response(400, "Malformed HTTP request\n"));
        } else {
            router.accept(Objects.requireNonNullElse(URI.create(request.uri()).getPath(), ""), this);
        }
    }

    /** The causes are a reset connection and a malformed URL. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("A connection to the monitor port failed", cause);
        var _ = context.close();
    }

    /** The task leaves the queue of {@code executor} with its connection, so the limit on connections bounds that queue. */
    void computeResponse(ThreadPoolExecutor executor, Supplier<Response> source) {
        Runnable task = () -> {
            try {
                sendResponse(source.get());
            } catch (RuntimeException e) {
                LOG.error("A request to the monitor port failed", e);
                sendResponse(new Response(500, "The node failed unexpectedly; see its log\n"));
            }
        };
        executor.execute(task);
        var _ = channel.closeFuture().addListener(_ -> executor.remove(task));
    }

    void sendResponse(Response response) {
        FullHttpResponse message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()),
                Unpooled.wrappedBuffer(response.text().getBytes(UTF_8)));
        message.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, TEXT_TYPE)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, message.content().readableBytes());
        var _ = channel.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE);
    }
}
