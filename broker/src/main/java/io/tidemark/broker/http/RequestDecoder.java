package io.tidemark.broker.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.DecoderResult;
import io.grpc.netty.shaded.io.netty.handler.codec.http.DefaultLastHttpContent;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpContent;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpDecoderConfig;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpHeaderNames;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpHeaderValues;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpHeaders;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpMessage;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpRequest;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpRequestDecoder;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpUtil;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpVersion;
import io.grpc.netty.shaded.io.netty.handler.codec.http.LastHttpContent;
import io.grpc.netty.shaded.io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.grpc.netty.shaded.io.netty.handler.codec.http.TooLongHttpLineException;
import io.grpc.netty.shaded.io.netty.util.ByteProcessor;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Netty's decoder with the broker's limits. It pauses after each request, so pipelined requests wait in the socket. The cause of
 * every failed {@link DecoderResult} is a {@link FramingException}, and no message follows it. Confined to the event loop.
 */
final class RequestDecoder extends HttpRequestDecoder {
    private static final int MAX_LINE_BYTES = 4 << 10;
    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int MAX_EMPTY_LINE_BYTES = 16;

    /** A parsed header takes far more heap than its line. */
    private static final int MAX_HEADER_COUNT = 128;

    /** A valid chunk size that may exceed Netty's 31 bits. */
    private static final Pattern LARGE_CHUNK_SIZE = Pattern.compile("0*[1-9a-fA-F]\\p{XDigit}{7,14}[ \t;\r]");

    /** The refusal of a request whose end cannot be found. */
    static final class FramingException extends RuntimeException {
        private static final long serialVersionUID = 1;

        final int status;
        final TidemarkException refusal;

        FramingException(int status, String message) {
            this(status, new TidemarkException(ErrorCode.INVALID_REQUEST, message));
        }

        FramingException(TidemarkException refusal) {
            this(refusal.getCode().getHttpStatus(), refusal);
        }

        private FramingException(int status, TidemarkException refusal) {
            super(refusal);
            this.status = status;
            this.refusal = refusal;
        }
    }

    private @Nullable HttpMessage incompleteHead;
    private boolean isPaused;
    private boolean isDiscarding;

    RequestDecoder() {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(Integer.MAX_VALUE));
    }

    /** Continues with the next request, which it may pass on before it returns. */
    void resumeDecoding(ChannelHandlerContext context) {
        isPaused = false;
        if (actualReadableBytes() > 0) {
            try {
                channelRead(context, Unpooled.EMPTY_BUFFER);
                channelReadComplete(context);
            } catch (Exception e) {
                context.fireExceptionCaught(e);
            }
        }
    }

    /** Returns whether input follows the complete current request, other than the empty lines that RFC 9112 allows there. */
    boolean hasWaitingRequest() {
        return isPaused
                && (actualReadableBytes() > MAX_EMPTY_LINE_BYTES
                        || internalBuffer().forEachByte(ByteProcessor.FIND_NON_CRLF) >= 0);
    }

    void discardInput() {
        isDiscarding = true;
    }

    @Override
    protected HttpMessage createMessage(String[] requestLine) throws Exception {
        HttpMessage head = super.createMessage(requestLine);
        incompleteHead = head;
        return head;
    }

    /** RFC 9112, section 6.3. The superclass gives 8 bytes of the next request to a GET with two obsolete WebSocket keys. */
    @Override
    protected boolean isContentAlwaysEmpty(HttpMessage head) {
        return !head.headers().contains(HttpHeaderNames.CONTENT_LENGTH)
                && !head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) throws Exception {
        if (isDiscarding) {
            input.skipBytes(input.readableBytes());
            return;
        }
        if (isPaused) {
            if (hasWaitingRequest()) {
                context.channel().config().setAutoRead(false);
            }
            return;
        }
        int start = input.readerIndex();
        super.decode(context, input, messages);
        if (messages.isEmpty()
                && incompleteHead != null
                && incompleteHead.headers().size() > MAX_HEADER_COUNT) {
            messages.add(incompleteHead);
        } else if (incompleteHead == null
                && input.readerIndex() == start
                && input.readableBytes() > MAX_LINE_BYTES + 2) {
            // The superclass has the higher limit of the headers for a trailer's line.
            LastHttpContent trailer = new DefaultLastHttpContent();
            trailer.setDecoderResult(DecoderResult.failure(new TooLongHttpLineException()));
            messages.add(trailer);
            input.skipBytes(input.readableBytes());
        }
        for (int index = 0; index < messages.size(); index++) {
            if (messages.get(index) instanceof HttpRequest head) {
                incompleteHead = null;
                // HttpUtil.getContentLength would report those 8 bytes.
                head.headers().remove(HttpHeaderNames.SEC_WEBSOCKET_KEY1);
                FramingException failure = findFailure(head);
                if (failure != null) {
                    head.setDecoderResult(DecoderResult.failure(failure));
                    isDiscarding = true;
                }
            } else if (messages.get(index) instanceof HttpContent content) {
                isPaused = content instanceof LastHttpContent;
                if (content.decoderResult().isFailure()) {
                    String line =
                            input.toString(start, Math.min(MAX_LINE_BYTES, input.writerIndex() - start), US_ASCII);
                    content.setDecoderResult(DecoderResult.failure(describeChunkFailure(line)));
                    isDiscarding = true;
                }
            }
        }
    }

    /** The superclass would read on while this decoder is paused. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
        context.fireChannelReadComplete();
    }

    /** At the end of the input, the superclass would drop the pipelined requests. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        context.fireUserEventTriggered(event);
    }

    private static @Nullable FramingException findFailure(HttpRequest head) {
        Throwable cause = head.decoderResult().cause();
        HttpHeaders headers = head.headers();
        if (cause instanceof TooLongHttpLineException) {
            return new FramingException(
                    414, "The request line exceeds the limit of " + MAX_LINE_BYTES + " bytes; shorten the URL");
        }
        if (cause instanceof TooLongHttpHeaderException || headers.size() > MAX_HEADER_COUNT) {
            return new FramingException(
                    431,
                    "The headers exceed the limit of " + MAX_HEADER_COUNT + " lines or " + MAX_HEADER_BYTES
                            + " bytes; send fewer");
        }
        if (cause != null) {
            return createMalformedFailure(
                    "check the request line and the line endings, and send one Content-Length or Transfer-Encoding");
        }
        if (!head.protocolVersion().equals(HttpVersion.HTTP_1_1)) {
            return new FramingException(505, head.protocolVersion() + " is not supported; use HTTP/1.1");
        }
        List<String> hosts = headers.getAll(HttpHeaderNames.HOST);
        if (hosts.size() != 1 || hosts.getFirst().isEmpty()) {
            return createMalformedFailure("send one Host header");
        }
        boolean isChunked = headers.contains(HttpHeaderNames.TRANSFER_ENCODING);
        if (isChunked
                && !HttpHeaderValues.CHUNKED.contentEqualsIgnoreCase(
                        String.join(",", headers.getAll(HttpHeaderNames.TRANSFER_ENCODING)))) {
            return createMalformedFailure("send either Content-Length or 'Transfer-Encoding: chunked'");
        }
        if (headers.contains(HttpHeaderNames.CONTENT_ENCODING)
                && (isChunked || HttpUtil.getContentLength(head, 0L) > 0)
                && !headers.getAll(HttpHeaderNames.CONTENT_ENCODING).stream()
                        .allMatch(HttpHeaderValues.IDENTITY::contentEqualsIgnoreCase)) {
            return createMalformedFailure("send the body without a Content-Encoding");
        }
        return null;
    }

    private static FramingException describeChunkFailure(String line) {
        return LARGE_CHUNK_SIZE.matcher(line).lookingAt()
                ? new FramingException(BodyReader.createPayloadFailure())
                : createMalformedFailure("a chunk must start with its size in hexadecimal digits, and its data and"
                        + " each line of at most " + MAX_LINE_BYTES + " bytes must end with CRLF");
    }

    static FramingException createMalformedFailure(String problem) {
        return new FramingException(400, "Malformed HTTP request: " + problem);
    }
}
