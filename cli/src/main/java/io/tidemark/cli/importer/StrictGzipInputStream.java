package io.tidemark.cli.importer;

import com.google.common.io.ByteStreams;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Returns the content of a gzip file up to any damage, and then fails. The JDK's reader would take a damaged header of any
 * member but the first for the end of the file. As in gzip(1), only zero bytes may follow the last member.
 */
final class StrictGzipInputStream extends InputStream {
    /** Supports marks, so that a member's reader leaves it at the member's end. */
    private final BufferedInputStream input;

    private final @Nullable StrictGzipInputStream lookahead;
    private GzipCompressorInputStream member;
    private @Nullable IOException failure;

    /** Damage can change the bytes before the failure, because a member's checksum is at its end. */
    StrictGzipInputStream(BufferedInputStream input) throws IOException {
        this.input = input;
        lookahead = null;
        member = new GzipCompressorInputStream(input);
    }

    /**
     * Returns no byte of a member before its checksum has matched.
     *
     * @param copy has at least the bytes that were read from {@code original}
     */
    StrictGzipInputStream(BufferedInputStream original, InputStream copy) throws IOException {
        input = new BufferedInputStream(copy);
        lookahead = new StrictGzipInputStream(original);
        lookahead.member.transferTo(OutputStream.nullOutputStream());
        member = new GzipCompressorInputStream(input);
    }

    @Override
    public int read() throws IOException {
        byte[] buffer = new byte[1];
        return ByteStreams.read(this, buffer, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        while (failure == null) {
            GzipCompressorInputStream current = member;
            long startCount = current.getBytesRead();
            try {
                int count = current.read(buffer, offset, length);
                if (count >= 0 || !openNextMember()) {
                    return count;
                }
            } catch (IOException exception) {
                failure = exception;
                if (current.getBytesRead() > startCount) {
                    return (int) (current.getBytesRead() - startCount);
                }
            }
        }
        throw failure;
    }

    private boolean openNextMember() throws IOException {
        if (lookahead != null) {
            if (!lookahead.openNextMember()) {
                return false;
            }
            lookahead.member.transferTo(OutputStream.nullOutputStream());
        }
        input.mark(1);
        int next = input.read();
        if (next > 0) {
            input.reset();
            member = new GzipCompressorInputStream(input);
            return true;
        }
        while (next == 0) {
            next = input.read();
        }
        if (next > 0) {
            throw new IOException("zero bytes interrupt the gzip data, so the file is damaged");
        }
        return false;
    }

    @Override
    public void close() throws IOException {
        try (lookahead) {
            member.close();
        }
    }
}
