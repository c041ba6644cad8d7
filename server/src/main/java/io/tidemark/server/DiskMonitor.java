package io.tidemark.server;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.DiskReport;
import io.tidemark.node.EventLoop;
import io.tidemark.node.NodeConfig;
import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DiskSpace;
import io.tidemark.platform.ReserveFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets a node's {@link DiskLimits}, keeps its reserve file filled, and reports its disks in the heartbeat. */
final class DiskMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
    private static final long CHECK_INTERVAL_MICROS = 100_000;

    /** Applies while the reserve is full, and each disk has {@link #AMPLE_SPACE_BYTES} more than its limit. */
    private static final long RELAXED_CHECK_INTERVAL_MICROS = 1_000_000;

    private static final long AMPLE_SPACE_BYTES = 2L << 30;
    /** What each role must write to keep searches fresh. Only these directories may use reserved space. */
    private static final Map<Role, String> ESSENTIAL_DIRECTORIES = Map.of(
            Role.CONTROLLER, "raft",
            Role.LOG, "raft",
            Role.KEYWORD_READER, "keyword-reader/runs",
            Role.VECTOR_READER, "vector-reader/runs");

    private final RateLimiter warningRate = RateLimiter.create(1.0 / 60);
    private final NodeConfig config;
    private final EventLoop loop = new EventLoop("disk-monitor");
    private final Map<Path, DiskSpace> disksByDirectory = new LinkedHashMap<>();
    private final Set<Path> lowDirectories = new HashSet<>();
    private final @Nullable ReserveFile reserve;
    private volatile List<DiskReport> reports = List.of();

    /** The limits apply from now on. */
    DiskMonitor(NodeConfig config) throws IOException {
        this.config = config;
        Path directory = config.dataDirectory();
        DiskSpace disk = addDisk(directory);
        List<String> essentialNames = config.roles().stream()
                .flatMap(role -> Stream.ofNullable(ESSENTIAL_DIRECTORIES.get(role)))
                .toList();
        reserve = essentialNames.isEmpty() ? null : new ReserveFile(directory.resolve("disk-reserve"), disk);
        for (String name : essentialNames) {
            DiskLimits.registerDirectory(directory.resolve(name), disk, reserve);
        }
    }

    private DiskSpace addDisk(Path directory) throws IOException {
        DiskSpace disk = DiskSpace.forDirectory(directory, config.settings().minFreeDiskBytes());
        DiskLimits.registerDirectory(directory, disk, null);
        disksByDirectory.put(directory, disk);
        return disk;
    }

    void startMonitoring(ControllerClient controller) {
        if (!config.roles().equals(Set.of(Role.BROKER))) {
            // The heartbeat must not wait for a stalled disk, so it sends the result of the latest check.
            controller.addReportContributor(report -> report.addAllDisks(reports));
            loop.submitTask(this::repeatCheck);
        }
    }

    private void repeatCheck() {
        boolean isRelaxed = false;
        try {
            isRelaxed = checkDisks();
        } finally {
            loop.scheduleTask(this::repeatCheck, isRelaxed ? RELAXED_CHECK_INTERVAL_MICROS : CHECK_INTERVAL_MICROS);
        }
    }

    /** Returns true if the reserve is full and each disk has ample space. */
    private boolean checkDisks() {
        boolean hasReserveGrown = false;
        try {
            addObjectStore();
            if (reserve != null) {
                hasReserveGrown = reserve.refillSpace();
                // For the small files that are written without a claim.
                reserve.claimSpace(0);
            }
        } catch (IOException failure) {
            if (warningRate.tryAcquire()) {
                LOG.warn("Cannot maintain the disk reserve; retrying: {}", failure.toString());
            }
        }
        reports = disksByDirectory.entrySet().stream()
                .filter(entry -> entry.getValue().minFreeBytes() > 0)
                .map(entry -> checkDisk(entry.getKey(), entry.getValue()))
                .toList();
        return !hasReserveGrown
                && reports.stream()
                        .allMatch(disk ->
                                !disk.getIsLow() && disk.getFreeBytes() - disk.getMinFreeBytes() > AMPLE_SPACE_BYTES);
    }

    /** A local object store may be created after the node has started. */
    private void addObjectStore() throws IOException {
        Path directory = Path.of(config.objectStore());
        boolean usesStore = !Set.of(Role.CONTROLLER, Role.LOG, Role.BROKER).containsAll(config.roles());
        if (usesStore && disksByDirectory.size() == 1 && Files.isDirectory(directory)) {
            var _ = addDisk(directory.toRealPath());
        }
    }

    private DiskReport checkDisk(Path directory, DiskSpace disk) {
        long freeBytes = Math.min(disk.readFreeBytes(), disk.totalBytes());
        boolean isLow = disk.isLow();
        if (isLow && lowDirectories.add(directory)) {
            LOG.warn(
                    "The disk of {} is low: {} MiB and {} inodes are free, and min_free_disk_mib is {}",
                    directory,
                    freeBytes >> 20,
                    disk.readFreeInodeCount() == Long.MAX_VALUE ? "unlimited" : disk.readFreeInodeCount(),
                    disk.minFreeBytes() >> 20);
        } else if (!isLow && lowDirectories.remove(directory)) {
            LOG.info("The disk of {} has {} MiB free again", directory, freeBytes >> 20);
        }
        return DiskReport.newBuilder()
                .setTotalBytes(disk.totalBytes())
                .setIsObjectStore(!directory.equals(config.dataDirectory()))
                .setFreeBytes(freeBytes)
                .setMinFreeBytes(disk.minFreeBytes())
                .setIsLow(isLow)
                .build();
    }
}
