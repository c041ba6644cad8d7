package io.tidemark.server.identity;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.HistoryPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** The cluster's last write that a node has seen. The file is overwritten in place, which needs no free space. */
final class LastWriteFile {
    /** The timestamp, the epoch id, and 8 bytes that only release 0.5.0 used, precede the checksum. */
    private static final int CHECKSUM_OFFSET = 3 * Long.BYTES;

    private static final int SIZE_BYTES = CHECKSUM_OFFSET + Long.BYTES;

    private final Path file;
    private final ByteString cursorKey;

    LastWriteFile(Path dataDirectory, ByteString cursorKey) {
        this.file = dataDirectory.resolve("last-write");
        this.cursorKey = cursorKey;
    }

    /** Returns the default instance if the file is absent, damaged or of another cluster. */
    HistoryPosition readPosition() throws IOException {
        byte[] bytes = Arrays.copyOf(Files.exists(file) ? Files.readAllBytes(file) : new byte[0], SIZE_BYTES);
        ByteBuffer content = ByteBuffer.wrap(bytes);
        return content.getLong(CHECKSUM_OFFSET) == computeChecksum(bytes)
                ? HistoryPosition.newBuilder()
                        .setTs(content.getLong())
                        .setEpochId(content.getLong())
                        .build()
                : HistoryPosition.getDefaultInstance();
    }

    void writePosition(HistoryPosition position) throws IOException {
        ByteBuffer content =
                ByteBuffer.allocate(SIZE_BYTES).putLong(position.getTs()).putLong(position.getEpochId());
        content.putLong(CHECKSUM_OFFSET, computeChecksum(content.array()));
        Files.write(file, content.array(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /** Covers the whole file, with zeros in place of the checksum. */
    private long computeChecksum(byte[] bytes) {
        return Hashing.hmacSha256(cursorKey.toByteArray())
                .newHasher()
                .putBytes(bytes, 0, CHECKSUM_OFFSET)
                .putLong(0)
                .hash()
                .asLong();
    }
}
