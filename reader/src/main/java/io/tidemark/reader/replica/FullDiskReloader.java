package io.tidemark.reader.replica;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DiskSpace;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica frees its old segments only after it has downloaded their replacements. If the disk cannot hold both, it
 * would keep the old ones for ever, so this closes the replica, and the supervisor loads it again. Confined to the supervisor.
 */
final class FullDiskReloader {
    private static final Logger LOG = LoggerFactory.getLogger(FullDiskReloader.class);
    /** The readers of a partition take turns in cluster time, so that one serves while another reloads. */
    private static final long TURN_MICROS = 20_000_000;

    private static final long START_WINDOW_MICROS = 2_000_000;

    private final ReplicaPeers peers;
    private final ClusterView view;
    private final Path segmentDirectory;
    private final List<IndexComponent<?>> components;

    FullDiskReloader(
            String nodeName,
            Role role,
            ControllerClient controller,
            Path segmentDirectory,
            List<IndexComponent<?>> components) {
        this.peers = new ReplicaPeers(nodeName, role, controller);
        this.view = controller.getView();
        this.segmentDirectory = segmentDirectory;
        this.components = components;
    }

    void reloadIfBlocked(Replica replica) {
        if (replica.isServing()
                && replica.lacksDiskSpace()
                && canStopServing(replica)
                && fitsOnlyAfterReload(replica)) {
            LOG.warn(
                    "Reloading partition {}: the disk cannot hold both its old and its new segments",
                    replica.getPartition());
            replica.retire();
        }
    }

    private boolean canStopServing(Replica replica) {
        List<String> readerNames = peers.listReaderNames(replica);
        long nowTs = view.getLatestCut().getTs();
        return readerNames.size() <= 1
                || (nowTs % TURN_MICROS < START_WINDOW_MICROS
                        && nowTs / TURN_MICROS % readerNames.size() == peers.getOwnIndex(replica)
                        && peers.hasServingPeer(replica, nowTs / TURN_MICROS));
    }

    private boolean fitsOnlyAfterReload(Replica replica) {
        Path directory = segmentDirectory.resolve(Integer.toString(replica.getPartition()));
        Map<Path, SegmentFile> obsoleteFiles = new HashMap<>(replica.getIndex().listFiles());
        long missingBytes = 0;
        for (SegmentInfo segment : replica.selectSegments(view.getManifest(replica.getPartition()))) {
            for (SegmentFile file : SegmentFiles.listRequiredFiles(segment, components)) {
                Path path = directory.resolve(SegmentFiles.getFileName(segment, file));
                obsoleteFiles.remove(path);
                missingBytes += Files.exists(path) ? 0 : file.getSizeBytes();
            }
        }
        long obsoleteBytes = obsoleteFiles.values().stream()
                .mapToLong(SegmentFile::getSizeBytes)
                .sum();
        DiskSpace disk = DiskLimits.getDisk(directory);
        long deficitBytes = missingBytes - disk.readUnreservedBytes();
        return missingBytes > 0 && deficitBytes > 0 && deficitBytes <= obsoleteBytes;
    }
}
