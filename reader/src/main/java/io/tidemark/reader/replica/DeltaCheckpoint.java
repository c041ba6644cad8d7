package io.tidemark.reader.replica;

import com.google.common.hash.Hashing;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Epochs;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * The list of a partition's runs, in a file beside them, so that a restarted reader replays only the log after them. It
 * is a cache and is not fsynced. An old one is still right, because the log never changes, unless the cluster returns to
 * a backup. The checksum therefore covers the epoch of the checkpoint's cut.
 */
final class DeltaCheckpoint {
    static final String FILE_NAME = "checkpoint";
    private static final int FORMAT_VERSION = 2;

    private final int partition;
    private final ClusterView view;
    private final long lossTs;

    /** @param lossTs that of the manifest against which the runs' patches and versions are resolved */
    DeltaCheckpoint(int partition, ClusterView view, long lossTs) {
        this.lossTs = lossTs;
        this.partition = partition;
        this.view = view;
    }

    /** Stores a checksum and a manifest whose segments are the runs and whose version is the view's latest cut. */
    void writeRuns(Path runDirectory, long flushedTs, List<SegmentInfo> runs) throws IOException {
        long ts = view.getLatestCut().getTs();
        byte[] content = PartitionManifest.newBuilder()
                .setPartition(partition)
                .setVersion(ts)
                .setFlushedTs(flushedTs)
                .setLossTs(lossTs)
                .addAllSegments(runs)
                .build()
                .toByteArray();
        // ext4 writes a file out at once when it replaces or truncates another, which would slow every seal.
        Files.deleteIfExists(runDirectory.resolve(FILE_NAME));
        Files.write(
                runDirectory.resolve(FILE_NAME),
                ByteBuffer.allocate(Long.BYTES + content.length)
                        .putLong(computeChecksum(content, ts))
                        .put(content)
                        .array());
    }

    /** Returns runs that continue a manifest with {@code flushedTs}, or throws an exception that says why not. */
    List<SegmentInfo> readRuns(Path runDirectory, long flushedTs) throws IOException {
        Path file = runDirectory.resolve(FILE_NAME);
        byte[] bytes = Files.readAllBytes(file);
        byte[] content = Arrays.copyOfRange(bytes, Math.min(bytes.length, Long.BYTES), bytes.length);
        PartitionManifest checkpoint = PartitionManifest.parseFrom(content);
        if (content.length == 0
                || ByteBuffer.wrap(bytes).getLong() != computeChecksum(content, checkpoint.getVersion())) {
            throw new IOException(
                    file + " is damaged, or belongs to another cluster, history, partition or format version");
        }
        // The runs lack what a newer view had flushed, dropped or expired.
        if (checkpoint.getFlushedTs() > flushedTs
                || checkpoint.getVersion() > view.getLatestCut().getTs()) {
            throw new IOException(file + " is newer than this node's view of the cluster");
        }
        if (checkpoint.getLossTs() != lossTs) {
            throw new IOException(file + " precedes the loss that was applied at " + lossTs);
        }
        return checkpoint.getSegmentsList();
    }

    private long computeChecksum(byte[] content, long ts) {
        return Hashing.hmacSha256(view.getCursorKey().toByteArray())
                .newHasher()
                .putInt(FORMAT_VERSION)
                .putInt(partition)
                .putLong(Epochs.findEpochId(view.getEpochHistory(), ts))
                .putBytes(content)
                .hash()
                .asLong();
    }
}
