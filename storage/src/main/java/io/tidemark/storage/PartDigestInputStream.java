package io.tidemark.storage;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** Computes the MD5 of each part of an upload while its content is read. Every S3 server verifies Content-MD5. */
@SuppressWarnings("deprecation")
final class PartDigestInputStream extends InputStream {
    private final InputStream content;
    private final long partBytes;
    private final List<HashCode> digests = new ArrayList<>();
    private Hasher hasher = Hashing.md5().newHasher();
    private long hashedBytes;

    PartDigestInputStream(InputStream content, long partBytes) {
        this.content = content;
        this.partBytes = partBytes;
    }

    @Override
    public int read() throws IOException {
        byte[] bytes = readNBytes(1);
        return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        int count = content.read(bytes, offset, (int) Math.min(length, partBytes - hashedBytes % partBytes));
        if (count > 0) {
            if (hashedBytes > 0 && hashedBytes % partBytes == 0) {
                digests.add(hasher.hash());
                hasher = Hashing.md5().newHasher();
            }
            hasher.putBytes(bytes, offset, count);
            hashedBytes += count;
        }
        return count;
    }

    /** Reads the rest of the content, and returns the digest of each part; an empty content has one part. */
    List<HashCode> finishDigests() throws IOException {
        transferTo(OutputStream.nullOutputStream());
        digests.add(hasher.hash());
        return digests;
    }

    @Override
    public void close() throws IOException {
        content.close();
    }
}
