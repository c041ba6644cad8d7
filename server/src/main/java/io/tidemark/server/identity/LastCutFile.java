package io.tidemark.server.identity;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.Epoch;
import io.tidemark.api.proto.EpochHistory;
import io.tidemark.api.proto.ObservedHistory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;

/** The latest cut and epochs that a node has seen. The file fits one disk sector, and is overwritten in place. */
final class LastCutFile {
    private static final int SIZE_BYTES = 512;
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
    private static final int MAX_EPOCH_COUNT = 16;

    private final Path file;
    private final ByteString cursorKey;

    LastCutFile(Path dataDirectory, ByteString cursorKey) {
        this.file = dataDirectory.resolve("last-cut");
        this.cursorKey = cursorKey;
    }

    /** Returns the default instance if the file is absent, damaged or of another cluster. */
    ObservedHistory readHistory() throws IOException {
        byte[] bytes = Arrays.copyOf(Files.exists(file) ? Files.readAllBytes(file) : new byte[0], SIZE_BYTES);
        ByteBuffer content = ByteBuffer.wrap(bytes);
        return content.getLong() == computeChecksum(bytes)
                ? ObservedHistory.parser().parseFrom(bytes, HEADER_BYTES, content.getInt())
                : ObservedHistory.getDefaultInstance();
    }

    void writeHistory(ClusterView view) throws IOException {
        // Read first, so that the history has its epoch.
        long latestTs = view.getLatestCut().getTs();
        List<Epoch> epochs = view.getEpochHistory().getEpochsList();
        byte[] message = ObservedHistory.newBuilder()
                .setLatestTs(latestTs)
                .setHistory(EpochHistory.newBuilder()
                        .addAllEpochs(epochs.subList(Math.max(0, epochs.size() - MAX_EPOCH_COUNT), epochs.size())))
                .build()
                .toByteArray();
        ByteBuffer content = ByteBuffer.allocate(SIZE_BYTES)
                .putLong(0)
                .putInt(message.length)
                .put(message);
        content.putLong(0, computeChecksum(content.array()));
        Files.write(file, content.array(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private long computeChecksum(byte[] bytes) {
        return Hashing.hmacSha256(cursorKey.toByteArray())
                .hashBytes(bytes, Long.BYTES, SIZE_BYTES - Long.BYTES)
                .asLong();
    }
}
