package io.tidemark.broker.http;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpContent;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpHeaderNames;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpRequest;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpUtil;
import io.grpc.netty.shaded.io.netty.handler.codec.http.LastHttpContent;
import io.tidemark.broker.http.RequestDecoder.FramingException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A bounded pipe that carries the body of one request from the event loop to the request's thread. */
final class RequestBody extends InputStream {
    /** A refused body up to this size is discarded, so that its sender can read the error instead of a reset. */
    private static final long MAX_DISCARDED_BYTES = 1L << 30;

    /** The limit before the first read, for which no memory is reserved. One socket read can exceed either limit. */
    private static final int MIN_BUFFER_LIMIT_BYTES = 8 << 10;

    private static final int MAX_BUFFER_LIMIT_BYTES = 256 << 10;
    private static final byte[] NO_BYTES = {};

    private final ClientConnection connection;
    private final OptionalLong declaredLength;
    private volatile boolean isAwaitingInput;

    @GuardedBy("this")
    private byte[] buffer = NO_BYTES;

    @GuardedBy("this")
    private int start;

    @GuardedBy("this")
    private int end;

    @GuardedBy("this")
    private int bufferLimitBytes = MIN_BUFFER_LIMIT_BYTES;

    @GuardedBy("this")
    private int maxBufferLimitBytes = MAX_BUFFER_LIMIT_BYTES;

    @GuardedBy("this")
    private long receivedBytes;

    @GuardedBy("this")
    private @Nullable FramingException failure;

    @GuardedBy("this")
    private boolean isContinuePending;

    @GuardedBy("this")
    private boolean isComplete;

    @GuardedBy("this")
    private boolean isInputEnded;

    RequestBody(HttpRequest head, ClientConnection connection) {
        this.connection = connection;
        if (head.decoderResult().cause() instanceof FramingException cause) {
            failure = cause;
            declaredLength = OptionalLong.empty();
            return;
        }
        declaredLength = head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)
                ? OptionalLong.empty()
                : OptionalLong.of(HttpUtil.getContentLength(head, 0L));
        isContinuePending = declaredLength.orElse(1) > 0 && HttpUtil.is100ContinueExpected(head);
        checkLength(declaredLength.orElse(0));
    }

    private synchronized void checkLength(long sizeBytes) {
        if (sizeBytes > MAX_DISCARDED_BYTES) {
            failure = new FramingException(BodyReader.createPayloadFailure());
        }
    }

    /** Returns nothing for a chunked body. */
    OptionalLong getDeclaredLength() {
        return declaredLength;
    }

    boolean isAwaitingInput() {
        return isAwaitingInput;
    }

    /** Returns true once all bytes have arrived. */
    synchronized boolean isComplete() {
        return isComplete;
    }

    synchronized boolean isConsumed() {
        return isComplete && start == end;
    }

    synchronized boolean isFull() {
        return !isComplete && end - start >= bufferLimitBytes;
    }

    /** Returns false if the body may never end. A client that was not sent its 100 Continue may or may not send it. */
    synchronized boolean isDiscardable() {
        return failure == null && !isContinuePending && (isComplete || !isInputEnded);
    }

    synchronized void addContent(HttpContent content) {
        ByteBuf bytes = content.content();
        int length = bytes.readableBytes();
        if (end + length > buffer.length) {
            int size = end - start;
            byte[] target = size + length <= buffer.length ? buffer : new byte[Math.max(size + length, 2 * size)];
            System.arraycopy(buffer, start, target, 0, size);
            buffer = target;
            start = 0;
            end = size;
        }
        bytes.readBytes(buffer, end, length);
        end += length;
        receivedBytes += length;
        checkLength(receivedBytes);
        if (content.decoderResult().cause() instanceof FramingException cause) {
            failure = cause;
        }
        isComplete = failure == null && content instanceof LastHttpContent;
        wakeReader();
    }

    /** Lets the caller read on without a reservation. */
    synchronized void limitBuffer() {
        maxBufferLimitBytes = MIN_BUFFER_LIMIT_BYTES;
    }

    synchronized void discardBytes() {
        start = end;
    }

    synchronized void endInput() {
        isInputEnded = true;
        wakeReader();
    }

    private synchronized void wakeReader() {
        if (isAwaitingInput) {
            isAwaitingInput = false;
            notifyAll();
        }
    }

    @Override
    public int read() throws IOException {
        byte[] bytes = readNBytes(1);
        return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    /** The caller must have reserved twice the larger of {@code length} and the bytes so far, which this pipe may buffer. */
    @Override
    public synchronized int read(byte[] bytes, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        while (start == end && !isComplete && failure == null) {
            awaitInput(length);
        }
        if (failure != null) {
            throw failure;
        }
        isContinuePending = false;
        int byteCount = Math.min(length, end - start);
        System.arraycopy(buffer, start, bytes, offset, byteCount);
        start += byteCount;
        if (isConsumed()) {
            buffer = NO_BYTES;
            start = 0;
            end = 0;
        }
        return byteCount == 0 ? -1 : byteCount;
    }

    @SuppressWarnings("WaitNotInLoop") // The caller has the loop.
    private synchronized void awaitInput(int length) throws IOException {
        if (isInputEnded) {
            throw new EOFException("The connection ended inside a request body");
        }
        bufferLimitBytes = Math.clamp(Math.max(length, receivedBytes), MIN_BUFFER_LIMIT_BYTES, maxBufferLimitBytes);
        connection.requestInput(isContinuePending);
        isContinuePending = false;
        isAwaitingInput = true;
        try {
            wait();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
