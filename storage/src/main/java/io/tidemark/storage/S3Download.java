package io.tidemark.storage;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * Reads a byte range of one version of an S3 object. The SDK does not retry a response's body, so this stream requests the
 * rest after a failure, until {@link #MAX_EMPTY_RESPONSE_COUNT} consecutive responses have delivered no byte. Not thread-safe.
 */
final class S3Download extends InputStream {
    private static final long UNKNOWN_SIZE = Long.MAX_VALUE;
    private static final int MAX_EMPTY_RESPONSE_COUNT = 3;

    /** Sends a GET with the headers {@code Range} and {@code If-Match}, unless they are null. */
    interface Requester {
        ResponseInputStream<GetObjectResponse> requestObject(@Nullable String range, @Nullable String eTag)
                throws IOException;
    }

    private final Requester requester;
    private final @Nullable String eTag;
    private long offset;
    private long endOffset;
    private @Nullable ResponseInputStream<GetObjectResponse> response;
    private long responseStartOffset;
    private long responseEndOffset;
    private boolean hasDeliveredBytes;
    private int emptyResponseCount;

    private S3Download(Requester requester, @Nullable String eTag, long offset, long endOffset) {
        this.requester = requester;
        this.eTag = eTag;
        this.offset = offset;
        this.endOffset = endOffset;
    }

    static S3Download openObject(Requester requester) throws IOException {
        ResponseInputStream<GetObjectResponse> first = requester.requestObject(null, null);
        long sizeBytes = Objects.requireNonNullElse(first.response().contentLength(), UNKNOWN_SIZE);
        S3Download download = new S3Download(requester, first.response().eTag(), 0, sizeBytes);
        download.response = first;
        download.responseEndOffset = sizeBytes;
        return download;
    }

    /** The stream knows no ETag, so it does not continue after a failure that follows its first byte. */
    static S3Download openRange(Requester requester, long offset, long endOffset) {
        return new S3Download(requester, null, offset, endOffset);
    }

    /** Returns 0 if the server sent no {@code Content-Length}. */
    long getRemainingBytes() {
        return endOffset == UNKNOWN_SIZE ? 0 : endOffset - offset;
    }

    /** Without an ETag, two responses could be of different versions of the object. */
    boolean canRequestRanges() {
        return eTag != null && endOffset != UNKNOWN_SIZE;
    }

    /** Ends this stream at {@code splitOffset}, and returns a stream of the rest. Requires {@link #canRequestRanges}. */
    S3Download splitAt(long splitOffset) {
        S3Download rest = new S3Download(requester, eTag, splitOffset, endOffset);
        endOffset = splitOffset;
        return rest;
    }

    @Override
    public int read() throws IOException {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] buffer, int bufferOffset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        while (offset < endOffset) {
            InputStream content = response == null ? requestRest() : response;
            try {
                int byteCount = content.read(buffer, bufferOffset, (int) Math.min(length, endOffset - offset));
                if (byteCount < 0 && endOffset != UNKNOWN_SIZE) {
                    throw new EOFException("the response ended early");
                }
                offset += Math.max(byteCount, 0);
                hasDeliveredBytes |= byteCount > 0;
                return byteCount;
            } catch (IOException | SdkException failure) {
                close();
                emptyResponseCount = offset == responseStartOffset ? emptyResponseCount + 1 : 0;
                boolean canContinue = hasDeliveredBytes ? canRequestRanges() : endOffset != UNKNOWN_SIZE;
                if (!canContinue || emptyResponseCount == MAX_EMPTY_RESPONSE_COUNT) {
                    throw new IOException(
                            "The download stopped at byte " + offset + ": " + failure.getMessage(), failure);
                }
            }
        }
        return -1;
    }

    private InputStream requestRest() throws IOException {
        String range = offset + "-" + (endOffset - 1);
        ResponseInputStream<GetObjectResponse> rest = requester.requestObject("bytes=" + range, eTag);
        GetObjectResponse headers = rest.response();
        // HTTP permits a server to ignore Range.
        if ((eTag != null && !eTag.equals(headers.eTag()))
                || !String.valueOf(headers.contentRange()).startsWith("bytes " + range + "/")) {
            rest.abort();
            throw new IOException("The request for bytes %s of ETag %s returned Content-Range %s of ETag %s"
                    .formatted(range, eTag, headers.contentRange(), headers.eTag()));
        }
        response = rest;
        responseStartOffset = offset;
        responseEndOffset = endOffset;
        return rest;
    }

    @Override
    public void close() throws IOException {
        ResponseInputStream<GetObjectResponse> last = response;
        response = null;
        if (last != null && offset == responseEndOffset) {
            last.close();
        } else if (last != null) {
            // Closing would read the rest of the response, to reuse the connection.
            last.abort();
        }
    }
}
