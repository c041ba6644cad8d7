package io.tidemark.raft;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.platform.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.apache.ratis.io.CorruptedFileException;

/** The format of snapshots and membership files: format version, CRC-32C, payload. */
final class ChecksummedFiles {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 8;

    private ChecksummedFiles() {}

    /** Replaces {@code path} atomically and durably. */
    static void writeFile(Path path, Path temporaryPath, ByteString payload) throws IOException {
        DurableFiles.replaceFile(path, Files.write(temporaryPath, addHeader(payload)));
    }

    static byte[] addHeader(ByteString payload) {
        byte[] header = ByteBuffer.allocate(HEADER_BYTES)
                .putInt(FORMAT_VERSION)
                .putInt(computeChecksum(FORMAT_VERSION, payload))
                .array();
        return ByteString.copyFrom(header).concat(payload).toByteArray();
    }

    static ByteString readFile(Path path) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
        if (content.remaining() < HEADER_BYTES) {
            throw new CorruptedFileException(path.toFile(), "the header is truncated");
        }
        int version = content.getInt();
        int checksum = content.getInt();
        ByteString payload = UnsafeByteOperations.unsafeWrap(content.array(), HEADER_BYTES, content.remaining());
        if (checksum != computeChecksum(version, payload)) {
            throw new CorruptedFileException(path.toFile(), "the checksum does not match");
        }
        if (version != FORMAT_VERSION) {
            throw new IOException(path + " has format version " + version + "; expected " + FORMAT_VERSION);
        }
        return payload;
    }

    /** Covers the version too, so that a corrupt one is not taken for a newer format. */
    private static int computeChecksum(int version, ByteString payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(Ints.toByteArray(version));
        payload.asReadOnlyByteBufferList().forEach(checksum::update);
        return (int) checksum.getValue();
    }
}
