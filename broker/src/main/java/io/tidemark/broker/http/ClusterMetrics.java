package io.tidemark.broker.http;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.cluster.RunningTime;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.GroupStatus;
import io.tidemark.api.proto.IndexMemoryReport;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.ReaderStageTotals;
import io.tidemark.broker.catalog.Futures;
import io.tidemark.broker.status.RaftGroupsResponse;
import io.tidemark.broker.status.StatusResponse;
import io.tidemark.broker.status.StorageStatus;
import io.tidemark.query.Deadline;
import io.tidemark.query.route.ReaderPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Gauges of the controller's status. It is read at a scrape, so a cluster that nobody monitors pays nothing. While the
 * controller is unreachable the gauges are absent rather than out of date.
 */
final class ClusterMetrics {
    private static final int STATUS_TIMEOUT_MS = 1_000;

    private final MeterRegistry registry;
    private final ControllerClient controller;
    private final ReaderPool readers;
    private final Map<String, MultiGauge> gauges = new HashMap<>();
    private final List<Counter> readerCounters = new ArrayList<>();

    ClusterMetrics(MeterRegistry registry, ControllerClient controller, ReaderPool readers) {
        this.registry = registry;
        this.controller = controller;
        this.readers = readers;
    }

    /** Not thread-safe. */
    void refreshGauges() {
        Samples samples = new Samples(new HashMap<>());
        readerCounters.forEach(registry::remove);
        readerCounters.clear();
        try {
            addStatus(samples, Futures.awaitController(controller.getStatus(), Deadline.startNow(STATUS_TIMEOUT_MS)));
            samples.addValue("tidemark.controller.up", 1);
        } catch (TidemarkException e) {
            samples.addValue("tidemark.controller.up", 0);
        }
        for (String name : samples.rowsByName().keySet()) {
            gauges.computeIfAbsent(name, key -> MultiGauge.builder(key).register(registry));
        }
        gauges.forEach((name, gauge) -> gauge.register(samples.rowsByName().getOrDefault(name, List.of()), true));
    }

    private static void addStorage(Samples samples, StorageStatus storage) {
        samples.addValue("tidemark.gc.failing.steps", storage.countGarbageCollectionFailures());
        for (StorageStatus.NodeDisk disk : storage.listDisks()) {
            String[] labels = {"node", disk.nodeName(), "kind", disk.kind()};
            samples.addValue("tidemark.disk.size.bytes", disk.report().getTotalBytes(), labels);
            samples.addValue("tidemark.disk.free.bytes", disk.report().getFreeBytes(), labels);
            samples.addValue("tidemark.disk.low", disk.report().getIsLow() ? 1 : 0, labels);
        }
    }

    private void addStatus(Samples samples, ClusterStatus status) {
        ClusterView view = controller.getView();
        StatusResponse summary = new StatusResponse(status, view, readers);
        samples.addValue("tidemark.segments", status.getSegmentCount());
        addStorage(samples, new StorageStatus(status));
        samples.addValue("tidemark.pins", status.getPinsCount());
        samples.addValue("tidemark.erasure.overdue", status.hasOverdueErasure() ? 1 : 0);
        RunningTime time = RunningTime.fromView(view);
        samples.addValue(
                "tidemark.backup.age.seconds",
                status.getLastBackupTs() == 0
                        ? Double.POSITIVE_INFINITY
                        : time.computeAgeMicros(status.getLastBackupTs(), status.getLatestTs()) / 1e6);
        samples.addValue("tidemark.indexing.paused", view.isIndexingPaused() ? 1 : 0);
        samples.addValue("tidemark.under.replicated.partitions", summary.countUnderReplicatedPartitions());
        RaftGroupsResponse groups = new RaftGroupsResponse(status);
        samples.addValue(
                "tidemark.nodes.without.raft.group",
                groups.listNodesWithoutGroup().size());
        samples.addValue("tidemark.missing.log.shards", groups.countMissingShards());
        for (GroupStatus group : status.getRaftGroupsList()) {
            String name = group.getMembership().getGroupName();
            samples.addValue("tidemark.raft.live.members", group.getLiveAddressesCount(), "group", name);
            samples.addValue(
                    "tidemark.raft.replacing", Memberships.isReplacing(group.getMembership()) ? 1 : 0, "group", name);
        }
        addDamage(samples, view);
        // The horizon of a new cluster is 0.
        long horizonAgeMicros =
                view.getGcHorizonTs() == 0 ? 0 : time.computeAgeMicros(view.getGcHorizonTs(), status.getLatestTs());
        samples.addValue("tidemark.gc.horizon.age.seconds", TimeUnit.MICROSECONDS.toSeconds(horizonAgeMicros));
        for (int partition = 0; partition < view.getPartitionCount(); partition++) {
            samples.addValue(
                    "tidemark.partition.delta.rows",
                    summary.getDeltaRowCount(partition),
                    "partition",
                    Integer.toString(partition));
        }
        for (ClusterStatus.Node node : status.getNodesList()) {
            NodeInfo info = node.getReport().getNode();
            node.getReport()
                    .getReaderStagesMap()
                    .forEach(
                            (stage, totals) -> addReaderStage(Tags.of("node", info.getName(), "stage", stage), totals));
            if (node.getReport().hasIndexMemory()) {
                addIndexMemory(samples, info.getName(), node.getReport().getIndexMemory());
            }
            if (!status.getTopology().getDrainingNodesList().contains(info.getName())) {
                samples.addValue(
                        "tidemark.node.up",
                        node.getIsAlive() ? 1 : 0,
                        "node",
                        info.getName(),
                        "roles",
                        String.join(",", info.getRolesList()));
            }
        }
    }

    private void addReaderStage(Tags tags, ReaderStageTotals totals) {
        addReaderCounter("tidemark.reader.batches", tags, (double) totals.getBatchCount());
        addReaderCounter("tidemark.reader.calls", tags, (double) totals.getCallCount());
        addReaderCounter("tidemark.reader.wait.seconds", tags, totals.getWaitNanos() / 1e9);
        addReaderCounter("tidemark.reader.busy.seconds", tags, totals.getBusyNanos() / 1e9);
    }

    private void addIndexMemory(Samples samples, String nodeName, IndexMemoryReport memory) {
        samples.addValue("tidemark.index.budget.bytes", memory.getBudgetBytes(), "node", nodeName);
        samples.addValue("tidemark.index.resident.bytes", memory.getResidentBytes(), "node", nodeName);
        addReaderCounter("tidemark.index.loaded.bytes", Tags.of("node", nodeName), (double) memory.getLoadedBytes());
        addReaderCounter("tidemark.index.evicted.bytes", Tags.of("node", nodeName), (double) memory.getEvictedBytes());
    }

    private void addReaderCounter(String name, Tags tags, double total) {
        readerCounters.add(registry.counter(name, tags));
        readerCounters.getLast().increment(total);
    }

    private static void addDamage(Samples samples, ClusterView view) {
        List<DamagedSegment> segments = DamagedSegment.listSegments(view);
        samples.addValue(
                "tidemark.damaged.objects",
                segments.stream()
                        .mapToLong(segment -> segment.damage().getObjectsCount())
                        .sum());
        samples.addValue(
                "tidemark.lost.segments",
                segments.stream().filter(DamagedSegment::isLost).count());
        samples.addValue(
                "tidemark.damaged.objects.detected",
                IntStream.range(0, view.getPartitionCount())
                        .mapToLong(partition -> view.getManifest(partition).getDetectedDamageCount())
                        .sum());
    }

    private record Samples(Map<String, List<MultiGauge.Row<?>>> rowsByName) {
        void addValue(String name, Number value, String... labels) {
            rowsByName.computeIfAbsent(name, key -> new ArrayList<>()).add(MultiGauge.Row.of(Tags.of(labels), value));
        }
    }
}
