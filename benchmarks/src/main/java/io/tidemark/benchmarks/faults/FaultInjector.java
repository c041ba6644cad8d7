package io.tidemark.benchmarks.faults;

import io.tidemark.benchmarks.cluster.ClusterNode;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.lucene.util.IOUtils;

/** Injects faults into a cluster with the default layout, ends them, and waits for the recovery. */
public final class FaultInjector implements AutoCloseable {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);
    /** How long a node runs after the copy that becomes its old disk. */
    private static final Duration OLD_DISK_AGE = Duration.ofSeconds(3);

    private final ManagedCluster cluster;
    private final ClusterProbe probe;
    private final SplittableRandom random;

    /**
     * @param subject the node that was hit, with the Raft groups that it led
     * @param rejoinTime from the end of the fault until the subject worked again
     */
    public record Recovery(String subject, Duration rejoinTime) {}

    private interface DiskChange {
        void changeDirectory(Path directory) throws IOException;
    }

    public FaultInjector(ManagedCluster cluster, long seed) {
        this.cluster = cluster;
        this.probe = new ClusterProbe(cluster);
        this.random = new SplittableRandom(seed);
    }

    /** Throws {@link IllegalStateException} if a node exits or does not recover. The cluster must be taking writes. */
    public Recovery injectFault(Fault fault) throws IOException, InterruptedException {
        String name = probe.findNode(fault.target());
        String subject = fault.target() == Target.CLUSTER ? "cluster" : describeNode(name);
        Duration outage = fault.kind().getOutage();
        Duration rejoinTime = switch (fault.kind()) {
            case KILL -> restartNode(name, outage, _ -> {});
            case PAUSE, LONG_PAUSE -> pauseNode(name, outage);
            case EMPTY_DISK -> restartNode(name, outage, IOUtils::rm);
            case OLD_DISK -> restoreOldDisk(name, outage);
            case CORRUPT_FILES -> restartNode(name, outage, directory -> DiskDamage.corruptFiles(directory, random));
            case TRUNCATED_FILES -> restartNode(name, outage, directory -> DiskDamage.truncateFiles(directory, random));
            case STORE_OUTAGE -> hideObjectStore(outage);
            case REPLACED_INDEXER -> replaceIndexer(name);
            case RESTART_ALL -> restartAllNodes();
        };
        if (fault.target() == Target.INDEXER) {
            waitForFlush(probe.getLatestTs());
        }
        return new Recovery(subject, rejoinTime);
    }

    private String describeNode(String name) {
        List<String> groups = probe.findLeaders().entrySet().stream()
                .filter(entry -> entry.getValue().equals(name))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        return groups.isEmpty() ? name : name + " leading " + String.join("+", groups);
    }

    private Duration restartNode(String name, Duration outage, DiskChange change)
            throws IOException, InterruptedException {
        cluster.killNode(name);
        change.changeDirectory(Path.of(cluster.getNode(name).dataDirectory()));
        Thread.sleep(outage);
        return measureRejoin(List.of(name), () -> cluster.restartNode(name));
    }

    private Duration pauseNode(String name, Duration outage) throws InterruptedException {
        cluster.pauseNodes(List.of(name));
        Thread.sleep(outage);
        return measureRejoin(List.of(name), () -> cluster.resumeNodes(List.of(name)));
    }

    private Duration restoreOldDisk(String name, Duration outage) throws IOException, InterruptedException {
        Path copy = cluster.getDirectory().resolve("old-disk");
        restartNode(name, outage, directory -> DiskDamage.copyDirectory(directory, copy));
        Thread.sleep(OLD_DISK_AGE);
        return restartNode(name, outage, directory -> {
            IOUtils.rm(directory);
            Files.move(copy, directory);
        });
    }

    private Duration hideObjectStore(Duration outage) throws IOException, InterruptedException {
        Path store = cluster.getDirectory().resolve("objects");
        Path hidden = Files.move(store, store.resolveSibling("hidden-objects"));
        Thread.sleep(outage);
        long minimumTs = probe.getLatestTs();
        Files.move(hidden, store);
        return waitForFlush(minimumTs);
    }

    private Duration replaceIndexer(String name) {
        cluster.pauseNodes(List.of(name));
        String replacement = cluster.addNode("indexer");
        waitForFlush(probe.getLatestTs());
        Duration rejoinTime = measureRejoin(List.of(name), () -> cluster.resumeNodes(List.of(name)));
        waitForFlush(probe.getLatestTs());
        // Later faults expect the default layout.
        cluster.killNode(replacement);
        waitForFlush(probe.getLatestTs());
        return rejoinTime;
    }

    private Duration restartAllNodes() {
        List<String> names = cluster.listNodes().stream()
                .map(ClusterNode::name)
                .filter(cluster::isAlive)
                .toList();
        return measureRejoin(names, () -> {
            names.parallelStream().forEach(cluster::killNode);
            names.forEach(cluster::restartNode);
        });
    }

    private Duration measureRejoin(List<String> names, Runnable repair) {
        long minimumTs = probe.getLatestTs();
        long startNanos = System.nanoTime();
        repair.run();
        for (String name : names) {
            ManagedCluster.waitUntil(
                    "the rejoin of " + name, RECOVERY_TIMEOUT, () -> probe.hasRejoined(name, minimumTs));
        }
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    private Duration waitForFlush(long minimumTs) {
        long startNanos = System.nanoTime();
        ManagedCluster.waitUntil("a flush of every partition", RECOVERY_TIMEOUT, () -> probe.hasFlushed(minimumTs));
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    @Override
    public void close() {
        probe.close();
    }
}
