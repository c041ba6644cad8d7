package io.tidemark.server;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidemark.api.proto.DiskReport;
import io.tidemark.api.proto.MemberReport;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.PartitionBacklog;
import org.jspecify.annotations.Nullable;

/**
 * One node's Prometheus metrics, which need neither a broker nor the controller. Their names differ from the brokers' metrics
 * of the same facts, so that a query over both counts nothing twice. {@code docs/monitoring.md} lists them.
 */
final class NodeMetrics {
    private final PrometheusMeterRegistry processRegistry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    @SuppressWarnings("resource") // The collectors' listeners last as long as the process.
    NodeMetrics() {
        new JvmMemoryMetrics().bindTo(processRegistry);
        new JvmGcMetrics().bindTo(processRegistry);
        new ProcessorMetrics().bindTo(processRegistry);
        new FileDescriptorMetrics().bindTo(processRegistry);
        new UptimeMetrics().bindTo(processRegistry);
    }

    /** @param health null while the node starts */
    String scrapeMetrics(@Nullable NodeHealth health) {
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        try {
            addGauge(registry, "ready", health != null && health.listProblems().isEmpty() ? 1 : 0);
            if (health != null) {
                addHealth(registry, health);
            }
            return registry.scrape() + processRegistry.scrape();
        } finally {
            registry.close();
        }
    }

    private static void addHealth(MeterRegistry registry, NodeHealth health) {
        NodeReport report = health.report();
        addGauge(registry, "cut.age.seconds", health.getCutAgeSeconds());
        for (MemberReport member : report.getRaftMembersList()) {
            String group = member.getMembership().getGroupName();
            addGauge(registry, "raft.live", member.getIsLive() ? 1 : 0, "group", group);
            addGauge(registry, "raft.leader", member.getIsLeader() ? 1 : 0, "group", group);
        }
        for (DiskReport disk : report.getDisksList()) {
            String kind = disk.getIsObjectStore() ? "object_store" : "data";
            addGauge(registry, "disk.free.bytes", (double) disk.getFreeBytes(), "kind", kind);
        }
        if (report.hasIndexMemory()) {
            addGauge(registry, "index.resident.bytes", (double)
                    report.getIndexMemory().getResidentBytes());
            addGauge(registry, "loading.partitions", health.countLoadingPartitions());
            addGauge(registry, "lag.seconds", health.computeLagSeconds());
            addGauge(registry, "delta.rows", (double) report.getBacklogList().stream()
                    .mapToLong(PartitionBacklog::getDeltaRowCount)
                    .sum());
            addGauge(registry, "gc.failing.steps", report.getGarbageCollectionFailuresCount());
        }
        report.getReaderStagesMap().forEach((stage, totals) -> {
            registry.counter("tidemark.node.reader.calls", "stage", stage).increment((double) totals.getCallCount());
            registry.counter("tidemark.node.reader.busy.seconds", "stage", stage)
                    .increment(totals.getBusyNanos() / 1e9);
        });
    }

    private static void addGauge(MeterRegistry registry, String name, double value, String... labels) {
        Gauge.builder("tidemark.node." + name, () -> value).tags(labels).register(registry);
    }
}
