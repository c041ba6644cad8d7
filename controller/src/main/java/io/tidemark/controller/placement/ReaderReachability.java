package io.tidemark.controller.placement;

import io.tidemark.api.proto.NodeReport;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The readers that the brokers can reach, from the brokers' heartbeats. */
final class ReaderReachability {
    private record BrokerReport(long heartbeatMicros, Set<String> readerNames) {}

    private final Map<String, BrokerReport> reportsByBroker = new HashMap<>();

    /** A broker that reaches fewer than half of the readers is itself cut off, so its report is ignored. */
    void recordHeartbeat(NodeReport report, long nowMicros) {
        String name = report.getNode().getName();
        if (report.getReachableReadersCount() >= Math.max(1, report.getUnreachableReaderCount())) {
            reportsByBroker.put(name, new BrokerReport(nowMicros, Set.copyOf(report.getReachableReadersList())));
        } else {
            reportsByBroker.remove(name);
        }
        reportsByBroker
                .values()
                .removeIf(broker -> nowMicros - broker.heartbeatMicros() > NodeRegistry.ALIVE_TIMEOUT_MICROS);
    }

    /** Returns false if there are reports, and none lists the reader. */
    boolean isReachable(String readerName) {
        return reportsByBroker.isEmpty()
                || reportsByBroker.values().stream()
                        .anyMatch(broker -> broker.readerNames().contains(readerName));
    }
}
