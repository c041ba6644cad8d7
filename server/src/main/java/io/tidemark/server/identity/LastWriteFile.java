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
    private static final int SIZE_BYTES = 4 * Long.BYTES;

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
        HistoryPosition position = HistoryPosition.newBuilder()
                .setTs(content.getLong())
                .setEpochId(content.getLong())
                .setRestoreVersion(content.getLong())
                .build();
        return Arrays.equals(bytes, encodePosition(position)) ? position : HistoryPosition.getDefaultInstance();
    }

    void writePosition(HistoryPosition position) throws IOException {
        Files.write(file, encodePosition(position), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private byte[] encodePosition(HistoryPosition position) {
        ByteBuffer content = ByteBuffer.allocate(SIZE_BYTES)
                .putLong(position.getTs())
                .putLong(position.getEpochId())
                .putLong(position.getRestoreVersion());
        long checksum = Hashing.hmacSha256(cursorKey.toByteArray())
                .hashBytes(content.array())
                .asLong();
        return content.putLong(checksum).array();
    }
}
